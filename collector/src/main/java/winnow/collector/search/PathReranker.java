package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;

/**
 * Lowers a path from where a climb ended to where it began. A flood holds only bitmaps and does not
 * know its path, so this goes back down within what it visited.
 *
 * <p>It remembers a bounded number of objects. When there are more, it lowers all of those, whether
 * or not they lie on the path, and goes on below them.
 */
final class PathReranker {
  private record Placed(long id, long support, long depth) {}

  private final SearchContext context;
  private final Lowering lowering;
  private final Slots slots;
  private final IdSet unplaced;
  private final long target;
  private final Long2ObjectLinkedOpenHashMap<Placed> placed = new Long2ObjectLinkedOpenHashMap<>();

  /** No object that has been lowered and forgotten lies deeper. */
  private long forgottenDepth;

  private @Nullable Placed arrival;

  /** The slots must be as many as the visited. */
  PathReranker(SearchContext context, Slots slots, IdSet visited, SearchCalls.Sketch target) {
    this.context = context;
    this.slots = slots;
    this.target = target.id();
    lowering = new Lowering(context);
    lowering.standsFor(target.due());
    unplaced = visited.copy();
  }

  /** Has the top lowered too. */
  void include(long top, long support) {
    unplaced.add(top);
    place(top, support);
  }

  /** In a fiber. Returns false if the path has been cut meanwhile. */
  boolean lowerFrom(long top) {
    unplaced.remove(top);
    PartitionedWalk flood = new PartitionedWalk(context, SearchCalls.Along.PATHS);
    flood.fence(unplaced);
    if (arrival == null) {
      flood.run(IdSet.of(top), this::onward);
    }
    Placed last = arrival;
    if (last == null) {
      return false;
    }
    ArrayDeque<Placed> path = new ArrayDeque<>();
    // The target too, so that the index checks its support: a dead row lists released references.
    for (Placed at = last; at != null; at = placed.get(at.support())) {
      path.addFirst(at);
    }

    lower(path);
    return true;
  }

  private @Nullable IdSet onward(SearchCalls.Followed reply) {
    lowering.standsFor(reply.due());
    IdSet next = new IdSet();
    long[] pairs = reply.pairs();
    for (int i = 0; i < pairs.length && arrival == null; i += 2) {
      long parent = pairs[i + 1];
      long[] children =
          pairs[i] == parent
              ? new Descent(context).referentsOf(IdSet.of(parent)).and(unplaced).toArray()
              : new long[] {pairs[i]};
      for (long child : children) {
        if (arrival == null && place(child, parent)) {
          next.add(child);
        }
      }
    }
    return arrival == null ? next : null;
  }

  private boolean place(long id, long support) {
    if (!unplaced.remove(id)) {
      return false;
    }
    if (placed.size() >= context.limits().searching().pathIds()) {
      placed.values().forEach(each -> forgottenDepth = Math.max(forgottenDepth, each.depth()));
      lowering.standsFor(0); // Some of their rows have not been read yet.
      lower(placed.values());
      placed.clear();
    }
    Placed above = placed.get(support);
    var here = new Placed(id, support, 1 + (above == null ? forgottenDepth : above.depth()));
    if (id == target) {
      arrival = here;
    } else {
      placed.put(id, here);
    }
    return true;
  }

  private void lower(Iterable<Placed> objects) {
    objects.forEach(each -> lowering.lower(each.id(), slots.at(each.depth()), each.support()));
    lowering.send();
  }
}
