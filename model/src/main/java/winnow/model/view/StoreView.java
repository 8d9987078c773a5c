package winnow.model.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;

/** One store partition's objects that are not reclaimed, without their bodies. */
public interface StoreView extends View<StoreView.Header> {
  /** An object, with its references as written. */
  record Header(long id, long version, int size, int bodyChecksum, long[] refs) implements Item {
    /** As the index holds them. */
    public long[] referents() {
      return ReferenceDiff.referents(id, refs);
    }
  }

  /** What one commit's write did to the graph. */
  record Edit(long tid, long id, boolean creates, int size, ReferenceDiff diff) {}

  /** A place among the edits, which are in the order of ids and then of TIDs. */
  record Place(long id, long afterTid) {
    public static final Place START = new Place(0, 0);
    public static final Place END = new Place(-1, 0);
  }

  /** Consecutive edits, perhaps none, and where the next ones begin. */
  record Edits(List<Edit> edits, Place next) {}

  /** The same objects as they were at an earlier TID, which may not be below the floor. */
  StoreView asOf(long tid);

  /**
   * Some of the writes after {@code base}, which may not be below the floor. It looks at up to
   * {@code limit} objects and versions.
   */
  Edits edits(long base, Place from, int limit);

  /** Visits the references of those of {@code ids} that exist, and returns those. */
  default IdSet follow(IdSet ids, LongConsumer reference) {
    LongArrayList found = new LongArrayList();
    read(
        ids,
        header -> {
          found.add(header.id());
          for (long ref : header.refs()) {
            reference.accept(ref);
          }
        });
    return found.size() == ids.size() ? ids : IdSet.of(found.toLongArray());
  }

  /** Visits those of {@code ids} that exist and are not reclaimed, ascending. */
  void read(IdSet ids, Consumer<Header> visitor);
}
