package winnow.collector.explain;

import java.util.List;
import winnow.collector.index.trash.Mark;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.model.message.StoreCalls;

/** What an explanation or a preview asks the index partitions. */
final class Questions {

  private Questions() {}

  @RequestId(0x1e287d1ec77b7faaL)
  record Describe(int partition, long need, IdSet ids) implements Request<Described> {}

  record Described(List<Facts> rows, long position) {}

  /** An index row, with the first page of its references each way. */
  record Facts(
      long id,
      StoreCalls.State state,
      int size,
      long used,
      Mark mark,
      long lead,
      long[] referrers,
      long[] referents) {

    boolean isPresent() {
      return state == StoreCalls.State.PRESENT;
    }
  }

  /** A later page of an object's referrers ({@code up}) or referents. */
  @RequestId(0xf269c59724158e1dL)
  record More(int partition, long need, long id, boolean up, long from) implements Request<Ids> {}

  record Ids(long[] ids) {}

  /** Asks for the way up from objects that may be reclaimed, and even purged. */
  @RequestId(0xb295b1fc37505b30L)
  record Recall(int partition, long need, IdSet ids) implements Request<Recalled> {}

  record Recalled(List<Link> links) {}

  /** {@code parent} is negative if the object had no referrer. */
  record Link(long id, long lost, long parent) {}
}
