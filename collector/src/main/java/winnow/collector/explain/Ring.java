package winnow.collector.explain;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** The newest records of one kind in a replica's rows, up to a number of bytes. */
final class Ring<T> {
  private static final int RECORD_OVERHEAD = 16;
  private static final int RECORDS_A_TURN = 512;

  private final Replica replica;
  private final char kind;
  private final Codec<T> codec;
  private final long mostBytes;
  private final ArrayDeque<Integer> sizes = new ArrayDeque<>();
  private long oldest;
  private long bytes;

  Ring(Replica replica, char kind, Class<T> type, long mostBytes) {
    this.replica = replica;
    this.kind = kind;
    this.codec = Codec.of(type);
    this.mostBytes = mostBytes;
    try (KeyValueReader.Scan scan = replica.rows().scan(Keys.of(kind), Keys.after(kind))) {
      while (scan.next()) {
        oldest = Keys.number(scan.key(), 0) - sizes.size();
        count(scan.value());
      }
    }
  }

  void add(T record) {
    byte[] value = codec.encode(record);
    replica.rows().put(Keys.of(kind, oldest + sizes.size()), value);
    count(value);
    while (bytes > mostBytes && sizes.size() > 1) {
      replica.rows().delete(Keys.of(kind, oldest++));
      bytes -= sizes.remove();
    }
  }

  /** In a fiber: visits the records, oldest first. */
  void forEach(Consumer<T> visitor) {
    long end = oldest + sizes.size();
    for (long from = oldest; from < end; from += RECORDS_A_TURN) {
      try (KeyValueReader.Scan scan =
          replica.rows().scan(Keys.of(kind, from), Keys.of(kind, from + RECORDS_A_TURN))) {
        while (scan.next()) {
          visitor.accept(codec.decode(scan.value()));
        }
      }
      replica.loop().giveWay();
    }
  }

  private void count(byte[] value) {
    sizes.add(value.length + RECORD_OVERHEAD);
    bytes += value.length + RECORD_OVERHEAD;
  }
}
