package winnow.transfer;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.BiConsumer;
import winnow.model.IdSet;

/**
 * Narrows the orphans of a salvage to those from which no reference leads to a missing object.
 *
 * <p>A partition that is ahead may have reclaimed its share of a sweep, while one that is behind
 * still has the rest. An object is never reclaimed before one that refers to it, so whatever leads
 * to a reclaimed object was reclaimed too, and no orphan inside its window is taken out.
 */
final class WholeOrphans {
  /** Hands over each object's references, or throws. An object that it leaves out is missing. */
  interface References {
    void read(IdSet ids, BiConsumer<Long, long[]> receiver);
  }

  /** References that are kept in memory at once. With more, it may take more passes. */
  private static final int MOST_REFERENCES = 1 << 20;

  private final IdSet reached;
  private final IdSet orphans;
  private final Long2ObjectMap<LongArrayList> referrers = new Long2ObjectOpenHashMap<>();
  private int references;

  private WholeOrphans(IdSet reached, IdSet orphans) {
    this.reached = reached;
    this.orphans = orphans;
  }

  /** Takes the others out of {@code orphans}. {@code reached} are all that the root reaches. */
  static void keepIn(IdSet orphans, IdSet reached, References source) {
    long before;
    do {
      before = orphans.size();
      WholeOrphans pass = new WholeOrphans(reached, orphans);
      IdSet unread = orphans.copy();
      source.read(
          orphans.copy(),
          (id, refs) -> {
            unread.remove(id);
            pass.visit(id, refs);
          });
      unread.forEach(pass::takeOut);
    } while (orphans.size() < before);
  }

  private void visit(long id, long[] refs) {
    if (references >= MOST_REFERENCES) {
      referrers.clear();
      references = 0;
    }
    for (long ref : refs) {
      if (orphans.contains(ref)) {
        referrers.computeIfAbsent(ref, _ -> new LongArrayList(1)).add(id);
        references++;
      } else if (!reached.contains(ref)) {
        takeOut(id);
        return;
      }
    }
  }

  /** With all that are known to lead to it. */
  private void takeOut(long id) {
    for (LongArrayList pending = LongArrayList.of(id); !pending.isEmpty(); ) {
      long next = pending.popLong();
      if (orphans.remove(next)) {
        pending.addAll(referrers.getOrDefault(next, LongArrayList.of()));
      }
    }
  }
}
