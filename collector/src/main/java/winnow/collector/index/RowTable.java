package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** The rows of one partition, one stored value for each object. Changes gather until a flush. */
final class RowTable {
  private static final char KIND = 'o';
  private static final int MOST_CHANGED = 16_384;

  private final Rows stored;
  private final Long2ObjectLinkedOpenHashMap<Optional<Row>> changed =
      new Long2ObjectLinkedOpenHashMap<>();

  RowTable(Rows stored) {
    this.stored = stored;
  }

  /** Up to {@code limit} flushed rows, ascending from {@code from}. */
  static List<Row> scan(KeyValueReader stored, long from, int limit) {
    List<Row> rows = new ArrayList<>();
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(KIND, from), Keys.after(KIND))) {
      while (rows.size() < limit && scan.next()) {
        rows.add(Row.decode(Keys.number(scan.key(), 0), new Decoder(scan.value()), 0));
      }
    }
    return rows;
  }

  @Nullable Row get(long id) {
    Optional<Row> cached = changed.get(id);
    if (cached != null) {
      return cached.orElse(null);
    }
    byte[] value = stored.get(Keys.of(KIND, id));
    return value == null ? null : Row.decode(id, new Decoder(value), 0);
  }

  void put(Row row) {
    change(row.id(), Optional.of(row));
  }

  void remove(long id) {
    change(id, Optional.empty());
  }

  void flush() {
    changed.forEach(
        (id, row) ->
            row.ifPresentOrElse(
                present -> stored.put(Keys.of(KIND, id), present.encode(0)),
                () -> stored.delete(Keys.of(KIND, id))));
    changed.clear();
  }

  private void change(long id, Optional<Row> row) {
    changed.put(id, row);
    if (changed.size() >= MOST_CHANGED) {
      flush();
    }
  }
}
