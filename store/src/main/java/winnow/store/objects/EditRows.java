package winnow.store.objects;

import java.util.ArrayList;
import java.util.List;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;
import winnow.store.Totals;
import winnow.store.objects.OldList.Change;

/** The edits that a wide list has had since it was last written whole. Each has a row. */
record EditRows(List<Change> changes) {
  /** {@code width} is the number of references after it. */
  record Row(int width, Change change) {}

  private static final Codec<Row> CODEC = Codec.of(Row.class);

  static EditRows read(KeyValueReader rows, long id) {
    return new EditRows(values(rows, id).stream().map(row -> CODEC.decode(row).change()).toList());
  }

  static int width(KeyValueReader rows, long id) {
    return CODEC.decode(values(rows, id).getLast()).width();
  }

  /** An object's edits are numbered from 0. */
  static void add(Rows rows, long id, int number, Change change, int width) {
    rows.put(key(id, number), CODEC.encode(new Row(width, change)));
  }

  /** Returns about how many bytes they took. */
  static long remove(Rows rows, long id) {
    int count = values(rows, id).size();
    for (int number = 0; number < count; number++) {
      rows.delete(key(id, number));
    }
    return (long) count * Totals.HEADER_BYTES;
  }

  long[] applyTo(long[] refs) {
    return Change.applyAll(refs, changes);
  }

  private static List<byte[]> values(KeyValueReader rows, long id) {
    List<byte[]> values = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(key(id, 0), key(id, Integer.MAX_VALUE))) {
      while (scan.next()) {
        values.add(scan.value());
      }
    }
    if (values.isEmpty()) {
      throw new Damaged("the edits of object " + id + " are missing");
    }
    return values;
  }

  private static byte[] key(long id, int number) {
    return Keys.of(Kinds.EDITS, id, number);
  }
}
