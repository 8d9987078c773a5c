package winnow.runtime;

import org.jspecify.annotations.Nullable;

/** A read that may not wait would have had to wait for the disk. See {@link KeyValues#inMemory}. */
public final class NotInMemory extends RuntimeException {
  /** A scan is taken to need so many times the rows that it has passed. */
  private static final int SCAN_GROWTH = 8;

  private static final int MOST_SCANNED_BYTES = 1 << 20;

  private final byte[] key;
  private final byte[] end;
  private final long rows;

  /** For a look-up. */
  public NotInMemory(byte[] key) {
    this(key, new byte[0], 0);
  }

  /** For a scan from {@code key} to {@code end} that has passed so many rows. */
  public NotInMemory(byte[] key, byte[] end, long rowsPassed) {
    super(null, null, false, false);
    this.key = key;
    this.end = end;
    rows = 1 + SCAN_GROWTH * rowsPassed;
  }

  public byte[] key() {
    return key;
  }

  public boolean isOfAScan() {
    return end.length > 0;
  }

  /** Reads what was missed, which blocks. Returns a look-up's row, and null for a scan. */
  public byte @Nullable [] readFrom(KeyValueReader table) {
    if (!isOfAScan()) {
      return table.get(key);
    }
    try (KeyValueReader.Scan scan = table.scan(key, end)) {
      for (long left = rows, bytes = 0;
          left > 0 && bytes < MOST_SCANNED_BYTES && scan.next();
          left--) {
        bytes += scan.value().length;
      }
    }
    return null;
  }
}
