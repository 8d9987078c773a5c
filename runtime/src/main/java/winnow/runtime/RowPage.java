package winnow.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive rows of a table, on their way to a copy of it.
 *
 * @param next the key that the next page starts from; empty after the last page
 */
public record RowPage(List<Row> rows, byte[] next) {

  private static final int ROW_OVERHEAD_BYTES = 32;

  public record Row(byte[] key, byte[] value) {}

  /** Blocks. About {@code maxBytes} of rows. An empty {@code from} is the table's start. */
  public static RowPage read(KeyValueReader table, byte[] from, int maxBytes) {
    return read(table, from, pastAllKeys(), maxBytes);
  }

  public static byte[] pastAllKeys() {
    return new byte[] {(byte) 0xFF};
  }

  /** The same, below the key {@code to}. */
  public static RowPage read(KeyValueReader table, byte[] from, byte[] to, int maxBytes) {
    List<Row> rows = new ArrayList<>();
    try (KeyValueReader.Scan scan = table.scan(from, to)) {
      for (long bytes = 0; scan.next(); ) {
        if (bytes >= maxBytes) {
          return new RowPage(rows, scan.key());
        }
        Row row = new Row(scan.key(), scan.value());
        rows.add(row);
        bytes += row.key().length + row.value().length + ROW_OVERHEAD_BYTES;
      }
    }
    return new RowPage(rows, new byte[0]);
  }

  public long bytes() {
    return rows.stream().mapToLong(row -> row.key().length + row.value().length).sum();
  }

  public Optional<byte[]> get(byte[] key) {
    return rows.stream().filter(row -> Arrays.equals(row.key(), key)).map(Row::value).findAny();
  }

  /** The rows to write now. The one that marks a copy as whole must be written last of all. */
  public List<KeyValues.Change> changesExcept(byte[] wholeMark) {
    return rows.stream()
        .filter(row -> !Arrays.equals(row.key(), wholeMark))
        .map(row -> new KeyValues.Change(row.key(), row.value()))
        .toList();
  }
}
