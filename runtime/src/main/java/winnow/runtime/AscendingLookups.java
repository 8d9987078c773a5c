package winnow.runtime;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Looks up ascending keys by one scan, for as long as few other rows lie between them. That is
 * cheaper than a look-up for each, and leaves the cache of rows to others. As with any scan, close
 * it before the next change or wait.
 */
public final class AscendingLookups implements AutoCloseable {
  /** So few keys are not worth a scan. */
  private static final int LOOKUPS_BEFORE_A_SCAN = 4;

  /** A look-up costs about as much as passing so many rows. */
  private static final int ROWS_A_LOOKUP = 8;

  private final KeyValueReader rows;
  private final char kind;
  private KeyValueReader.@Nullable Scan scan;

  /** The key that the scan is on, or null at its end. */
  private byte @Nullable [] reached;

  private long lookups;
  private long passed;
  private boolean tooFarApart;

  public AscendingLookups(KeyValueReader rows, char kind) {
    this.rows = rows;
    this.kind = kind;
  }

  /** The row with this number, which may not be below the last one that was asked for. */
  public byte @Nullable [] get(long number) {
    byte[] key = Keys.of(kind, number);
    if (++lookups <= LOOKUPS_BEFORE_A_SCAN || tooFarApart) {
      return rows.get(key);
    }
    if (scan == null) {
      scan = rows.scan(key, Keys.after(kind));
      advance(scan);
    }
    while (reached != null && Arrays.compareUnsigned(reached, key) < 0) {
      if (++passed > lookups * ROWS_A_LOOKUP) {
        tooFarApart = true;
        return rows.get(key);
      }
      advance(scan);
    }
    return Arrays.equals(reached, key) ? scan.value() : null;
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
    }
  }

  private void advance(KeyValueReader.Scan open) {
    reached = open.next() ? open.key() : null;
  }
}
