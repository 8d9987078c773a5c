package winnow.collector.index;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.world.World;

/** Rows that go straight to a simulated table, and count what is asked of them. */
public final class Unbuffered implements Rows {
  final KeyValues table = new World(1).host("a").disk().openKeyValues("rows");
  public long gets;
  public long scans;
  public long writes;
  long bytesPut;

  /** Each stored key of the kinds from {@code first} to {@code last} counts one. */
  public int keys(char first, char last) {
    int keys = 0;
    try (KeyValueReader.Scan scan =
        table.scan(new byte[] {(byte) first}, new byte[] {(byte) (last + 1)})) {
      while (scan.next()) {
        keys++;
      }
    }
    return keys;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    gets++;
    return table.get(key);
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    scans++;
    return table.scan(from, to);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    writes++;
    bytesPut += value.length;
    table.write(List.of(new KeyValues.Change(key, value)));
  }

  @Override
  public void delete(byte[] key) {
    writes++;
    table.write(List.of(new KeyValues.Change(key, null)));
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    table.compact(from, to);
  }
}
