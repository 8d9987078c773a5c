package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import winnow.model.Rank;

/**
 * Decides objects whose way up is long, from what lies below them.
 *
 * <p>Take a document that is left hanging from the end of a list of a million links. Only what
 * rests on the document is in doubt, so the list's last link is alive, and need not be climbed. The
 * document then moves up in rank, and the list keeps its own.
 */
final class WayDown {
  private final GraphAt graph;
  private final LongSet doubtful = new LongLinkedOpenHashSet();

  private WayDown(GraphAt graph) {
    this.graph = graph;
  }

  /**
   * In a fiber: gives supports to the living among and below the objects, and returns the others.
   * Every other unmarked object must have its support.
   */
  static LongList decide(GraphAt graph, LongList unseated) {
    WayDown way = new WayDown(graph);
    way.gather(unseated);
    way.rescue();
    return new LongArrayList(way.doubtful);
  }

  private void gather(LongList unseated) {
    for (LongList front = unseated; !front.isEmpty(); ) {
      front.removeIf(id -> !doubtful.add(id));
      front = graph.restingOn(front);
      front.removeIf(id -> graph.isMarked(id) || doubtful.contains(id));
      graph.fetchReferrersOf(front);
      front.removeIf(this::movesToAnotherSupport);
    }
  }

  /** If that one comes into doubt later, the object follows it there. */
  private boolean movesToAnotherSupport(long id) {
    Rank rank = graph.of(id).rank();
    WayUp way = new WayUp(graph, id, rank, above -> !isOutside(above));
    boolean found = graph.row(id).allReferrers() && way.climb(1) == WayUp.Result.FOUND;
    if (found) {
      way.lowerPath();
    }
    return found;
  }

  private void rescue() {
    LongList all = new LongArrayList(doubtful);
    graph.fetchReferrersOf(all);
    for (long id : all.toLongArray()) {
      WayUp way = new WayUp(graph, id, Rank.TOP, above -> !isOutside(above));
      if (doubtful.contains(id) && way.climb(Integer.MAX_VALUE) == WayUp.Result.FOUND) {
        hang(id, way.top());
        rescueBelow(id);
      }
    }
  }

  private void rescueBelow(long top) {
    for (LongList front = LongList.of(top); !front.isEmpty() && !doubtful.isEmpty(); ) {
      LongList pairs = graph.referencesFrom(front);
      front = new LongArrayList();
      for (int i = 0; i < pairs.size(); i += 2) {
        if (doubtful.contains(pairs.getLong(i + 1))) {
          hang(pairs.getLong(i + 1), pairs.getLong(i));
          front.add(pairs.getLong(i + 1));
        }
      }
    }
  }

  private void hang(long id, long support) {
    Rank above = graph.of(support).rank();
    Rank own = graph.of(id).rank();
    graph.seat(id, above.isBelow(own) ? own : above.plus(Rank.GAP), support);
    doubtful.remove(id);
  }

  private boolean isOutside(long id) {
    return !graph.isMarked(id) && !doubtful.contains(id);
  }
}
