package winnow.database.store;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.Keys;

/** The partition's running figures, saved with its rows. */
final class Totals {
  private static final int FORMAT = 2;
  private static final byte[] KEY = Keys.of(Kinds.TOTALS);

  /** The address after the last body. */
  long end;

  /** Objects that are not purged. */
  long objects;

  /** The bytes of all bodies that a header or an old version points to. */
  long liveBytes;

  /** The bytes of the pages that regions use. */
  long fileBytes;

  /** Headers replaced or removed since the rows were last compacted. */
  long churn;

  /** The id that the scrub checks next. */
  long scrubFrom;

  /** The TID at which the import that is under way began, or 0. */
  long loading;

  private final Rows rows;
  private final List<LongAdder> gauges;
  private final long[] shown = new long[3];
  private byte[] written = {};

  Totals(Rows rows, Counters counters) {
    this.rows = rows;
    this.gauges =
        Stream.of("store_objects", "store_live_bytes", "store_file_bytes")
            .map(counters::get)
            .toList();
    byte[] row = rows.get(KEY);
    if (row != null) {
      Decoder in = new Decoder(row).requireFormat(FORMAT, "this store");
      end = in.number();
      objects = in.number();
      liveBytes = in.number();
      fileBytes = in.number();
      churn = in.number();
      scrubFrom = in.number();
      loading = in.number();
    }
    show(objects, liveBytes, fileBytes);
  }

  void flush() {
    Encoder out = new Encoder().number(FORMAT).number(end).number(objects).number(liveBytes);
    byte[] row = out.number(fileBytes).number(churn).number(scrubFrom).number(loading).toArray();
    if (!Arrays.equals(row, written)) {
      rows.put(KEY, row);
      written = row;
      show(objects, liveBytes, fileBytes);
    }
  }

  /** Takes this copy out of the node's figures. */
  void close() {
    show(0, 0, 0);
  }

  private void show(long... values) {
    for (int i = 0; i < values.length; i++) {
      gauges.get(i).add(values[i] - shown[i]);
      shown[i] = values[i];
    }
  }
}
