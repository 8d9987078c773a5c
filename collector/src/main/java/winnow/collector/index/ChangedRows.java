package winnow.collector.index;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.block.PackedRows;
import winnow.collector.index.block.RowPacker;
import winnow.model.codec.Decoder;

/**
 * The rows of a {@link Block} that have changed since it was saved, by ascending id. They are
 * encoded, in three arrays: as objects they would take five times the memory, and the JVM's
 * collector would copy each of them again and again until the save.
 */
final class ChangedRows {
  // For each row. An empty body marks a removed one.
  private static final int USED = 0;
  private static final int START_AND_LENGTH = 1;
  private static final int FIELDS = 2;

  private long[] ids = LongArrays.EMPTY_ARRAY;
  private long[] fields = LongArrays.EMPTY_ARRAY;
  private byte[] bodies = ByteArrays.EMPTY_ARRAY;
  private int count;
  private int bodiesEnd;

  int count() {
    return count;
  }

  /** The memory that it takes. */
  int bytes() {
    return Long.BYTES * (ids.length + fields.length) + bodies.length;
  }

  /** The row's place, or a negative number if it has not changed. */
  int placeOf(long id) {
    return count == 0 || id > ids[count - 1] ? -count - 1 : Arrays.binarySearch(ids, 0, count, id);
  }

  /** Null if it is removed. */
  @Nullable Row row(int place) {
    if (length(place) == 0) {
      return null;
    }
    Decoder in = new Decoder(bodies);
    in.skip(start(place));
    return Row.decode(ids[place], fields[FIELDS * place + USED], in);
  }

  void forEachId(LongConsumer visitor) {
    Arrays.stream(ids, 0, count).forEach(visitor);
  }

  /** Null removes the row. */
  void set(long id, @Nullable Row row) {
    int place = placeOf(id);
    if (place < 0) {
      place = -place - 1;
      insert(place, id);
    }
    byte[] body = row == null ? ByteArrays.EMPTY_ARRAY : row.encode();
    int start = body.length <= length(place) ? start(place) : reserve(body.length);
    System.arraycopy(body, 0, bodies, start, body.length);
    fields[FIELDS * place + USED] = row == null ? 0 : row.used();
    locate(place, start, body.length);
  }

  PackedRows packed() {
    RowPacker packer = new RowPacker(bodiesEnd + 4 * count);
    for (int place = 0; place < count; place++) {
      packer.add(ids[place], fields[FIELDS * place + USED], bodies, start(place), length(place));
    }
    return new PackedRows(packer.toBytes());
  }

  private void insert(int place, long id) {
    if (count == ids.length) {
      ids = Arrays.copyOf(ids, Math.max(2, 2 * count));
      fields = Arrays.copyOf(fields, FIELDS * ids.length);
    }
    int later = count++ - place;
    System.arraycopy(ids, place, ids, place + 1, later);
    System.arraycopy(fields, FIELDS * place, fields, FIELDS * (place + 1), FIELDS * later);
    ids[place] = id;
    locate(place, 0, 0);
  }

  /** When the bodies are full, it leaves out those that longer ones have replaced. */
  private int reserve(int length) {
    if (bodiesEnd + length > bodies.length) {
      int needed = length;
      for (int place = 0; place < count; place++) {
        needed += length(place);
      }
      byte[] larger = new byte[2 * needed];
      bodiesEnd = 0;
      for (int place = 0; place < count; place++) {
        System.arraycopy(bodies, start(place), larger, bodiesEnd, length(place));
        locate(place, bodiesEnd, length(place));
        bodiesEnd += length(place);
      }
      bodies = larger;
    }
    bodiesEnd += length;
    return bodiesEnd - length;
  }

  private void locate(int place, int start, int length) {
    fields[FIELDS * place + START_AND_LENGTH] = (long) start << Integer.SIZE | length;
  }

  private int start(int place) {
    return (int) (fields[FIELDS * place + START_AND_LENGTH] >>> Integer.SIZE);
  }

  private int length(int place) {
    return (int) fields[FIELDS * place + START_AND_LENGTH];
  }
}
