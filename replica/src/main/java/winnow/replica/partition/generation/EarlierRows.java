package winnow.replica.partition.generation;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.replica.partition.rows.MergedScan;
import winnow.replica.partition.rows.Overlay;
import winnow.runtime.KeyValueReader;

/** A {@link RevertibleTable} as it was before it began to catch up. It can only be read. */
public record EarlierRows(KeyValueReader table) implements KeyValueReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] earlierKey = RevertibleTable.earlierKey(key);
    byte[] saved = table.get(earlierKey);
    return saved == null ? table.get(key) : RevertibleTable.restoring(earlierKey, saved).value();
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    Scan saved = table.scan(RevertibleTable.earlierKey(from), RevertibleTable.earlierKey(to));
    Iterator<Map.Entry<byte[], byte[]>> changes =
        new AbstractIterator<>() {
          @Override
          protected Map.@Nullable Entry<byte[], byte[]> computeNext() {
            return saved.next()
                ? Overlay.entry(RevertibleTable.restoring(saved.key(), saved.value()))
                : endOfData();
          }
        };
    return new MergedScan(table.scan(from, to), changes, saved::close);
  }
}
