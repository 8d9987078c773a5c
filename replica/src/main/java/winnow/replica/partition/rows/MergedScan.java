package winnow.replica.partition.rows;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValueReader;

/** A scan with one layer of changes on top. */
public final class MergedScan implements KeyValueReader.Scan {
  private final KeyValueReader.Scan below;
  private final Runnable onClose;
  private final Iterator<Map.Entry<byte[], byte[]>> changes;
  private Map.@Nullable Entry<byte[], byte[]> change;
  private byte @Nullable [] belowKey;
  private boolean belowUsed = true;
  private byte[] key = {};

  /** Null when the row comes from below. */
  private byte @Nullable [] changedValue;

  public MergedScan(
      KeyValueReader.Scan below, Iterator<Map.Entry<byte[], byte[]>> changes, Runnable onClose) {
    this.onClose = onClose;
    this.below = below;
    this.changes = changes;
    this.change = changes.hasNext() ? changes.next() : null;
  }

  @Override
  public boolean next() {
    while (true) {
      if (belowUsed) {
        belowKey = below.next() ? below.key() : null;
        belowUsed = false;
      }
      if (belowKey != null
          && (change == null || Arrays.compareUnsigned(belowKey, change.getKey()) < 0)) {
        key = belowKey;
        changedValue = null;
        belowUsed = true;
        return true;
      }
      if (change == null) {
        return false;
      }
      key = change.getKey();
      changedValue = change.getValue();
      belowUsed = Arrays.equals(belowKey, key);
      change = changes.hasNext() ? changes.next() : null;
      if (!Overlay.isRemoved(changedValue)) {
        return true;
      }
    }
  }

  @Override
  public byte[] key() {
    return key;
  }

  @Override
  public byte[] value() {
    return changedValue == null ? below.value() : changedValue;
  }

  @Override
  public void close() {
    below.close();
    onClose.run();
  }
}
