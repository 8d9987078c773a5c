package winnow.gateway.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.gateway.GatewayTuning;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.ReadResult;
import winnow.model.message.StoreCalls.Stored;

/**
 * Reads one partition's objects a piece at a time, so that no store holds a large answer whole.
 * Only an object that is alone in its piece may be larger than {@link GatewayTuning#pieceBytes}.
 */
final class ChunkedRead {

  /** One question to a copy of the partition. */
  interface Store {
    ReadResult read(long[] ids, long maxBytes);
  }

  private ChunkedRead() {}

  /** In a fiber: the answer that a store would give if it were asked for them all at once. */
  static ReadResult read(Store store, long[] ids, long maxBytes, long pieceBytes) {
    List<Stored> objects = new ArrayList<>(ids.length);
    long left = maxBytes;
    int step = ids.length;
    while (objects.size() < ids.length) {
      int from = objects.size();
      int count = Math.min(step, ids.length - from);
      long allowed = count == 1 ? left : Math.min(left, pieceBytes);
      ReadResult result = store.read(Arrays.copyOfRange(ids, from, from + count), allowed);
      if (result instanceof StoreCalls.Found found) {
        objects.addAll(found.objects());
        long bytes = bytesIn(found);
        left -= bytes;
        step = bytes <= pieceBytes / 2 ? 2 * count : count;
      } else if (result instanceof StoreCalls.TooLarge && allowed < left) {
        step = count / 2;
      } else {
        return result;
      }
    }
    return new StoreCalls.Found(objects);
  }

  static long bytesIn(StoreCalls.Found found) {
    long bytes = 0;
    for (Stored object : found.objects()) {
      bytes += Write.bytes(object.refs(), object.body().length);
    }
    return bytes;
  }
}
