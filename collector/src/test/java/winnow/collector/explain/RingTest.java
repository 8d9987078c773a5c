package winnow.collector.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.world.World;

class RingTest {
  private static final int MOST_BYTES = 1_000;

  record Note(long number, byte[] text) {}

  private final KeyValues table = new World(1).host("node").disk().openKeyValues("rows");

  @Test
  void aRingKeepsItsNewestRecordsWithinItsBoundAcrossRestarts() {
    for (int life = 0; life < 3; life++) {
      Ring<Note> ring = new Ring<>(replica(), 'h', Note.class, MOST_BYTES);
      for (int i = 0; i < 100; i++) {
        ring.add(new Note(100L * life + i, new byte[50]));
      }
    }

    List<Long> kept = new ArrayList<>();
    long bytes = 0;
    try (KeyValueReader.Scan scan = table.scan(Keys.of('a'), Keys.after('z'))) {
      while (scan.next()) {
        kept.add(Codec.of(Note.class).decode(scan.value()).number());
        bytes += scan.key().length + scan.value().length;
      }
    }
    assertThat(bytes).isBetween(MOST_BYTES / 2L, (long) MOST_BYTES);
    assertThat(kept).isSorted().endsWith(298L, 299L);
  }

  /** A replica that has rows and nothing else. */
  private Replica replica() {
    Rows rows =
        new Rows() {
          @Override
          public byte[] get(byte[] key) {
            return table.get(key);
          }

          @Override
          public Scan scan(byte[] from, byte[] to) {
            return table.scan(from, to);
          }

          @Override
          public void put(byte[] key, byte[] value) {
            table.write(List.of(new KeyValues.Change(key, value)));
          }

          @Override
          public void delete(byte[] key) {
            put(key, null);
          }

          @Override
          public void compact(byte[] from, byte[] to) {
            table.compact(from, to);
          }
        };
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (_, _, _) -> rows);
  }
}
