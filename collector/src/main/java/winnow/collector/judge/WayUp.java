package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.collector.search.Slots;
import winnow.model.Ids;
import winnow.model.Rank;

/**
 * A climb from one object, until it meets one that ranks so much lower that the path fits in
 * between. It follows one referrer of each object, and tries more only when those have run out.
 */
final class WayUp {
  /** How a climb ended. */
  enum Result {
    FOUND,
    RAN_OUT,
    GAVE_UP
  }

  private static final int FIRST_PAGE = 16;
  private static final int LARGEST_PAGE = 4_096;

  /** An object that the climb has come to, with the referrers that it has yet to try. */
  private final class Step {
    final long id;
    final @Nullable Step below;
    final int distance;
    final LongArrayList untried = new LongArrayList(2);
    int tried;

    /** A wide row is read from its lost support onward, where the living are likeliest. */
    long pageFrom = -1;

    long wrapAt;
    int pageSize = FIRST_PAGE;

    Step(long id, @Nullable Step below) {
      this.id = id;
      this.below = below;
      distance = below == null ? 0 : below.distance + 1;
    }

    void listReferrers() {
      DatedRow row = graph.row(id);
      long support = graph.of(id).support();
      if (graph.isPinned(id)) {
        untried.add(Ids.ROOT);
      }
      if (graph.isHeld(id)) {
        untried.add(support);
      }
      untried.addElements(untried.size(), graph.newReferrers(row));
      if (row.allReferrers()) {
        untried.addElements(untried.size(), graph.referrers(row));
      } else {
        pageFrom = support == Hints.ABSENT ? 0 : support;
        wrapAt = pageFrom;
      }
    }

    /** Returns {@link Hints#ABSENT} after the last. */
    long nextReferrer() {
      while (true) {
        while (tried < untried.size()) {
          long referrer = untried.getLong(tried++);
          if (!visited.containsKey(referrer)) {
            return referrer;
          }
        }
        if (pageFrom < 0) {
          return Hints.ABSENT;
        }
        readPage();
      }
    }

    private void readPage() {
      PastLinks.Page page = graph.page(id, true, pageFrom, pageSize);
      untried.addElements(untried.size(), page.ids());
      pageSize = Math.min(4 * pageSize, LARGEST_PAGE);
      if (page.ids().length == 0 && pageFrom >= wrapAt && wrapAt > 0) {
        // It has come to those that later commits added, of which a backlog may have millions.
        pageFrom = 0;
        wrapAt = 0;
      } else if (pageFrom < wrapAt) {
        pageFrom = page.next() < wrapAt ? page.next() : -1;
      } else {
        pageFrom = page.next() < 0 && wrapAt > 0 ? 0 : page.next();
      }
    }
  }

  private final GraphAt graph;
  private final LongPredicate ignored;
  private final Step start;
  private final Rank ceiling;
  private final Long2ObjectLinkedOpenHashMap<Step> visited = new Long2ObjectLinkedOpenHashMap<>(4);
  private LongPredicate mayGoOn = _ -> true;
  private @Nullable Step top;

  /**
   * @param ceiling the climb ends below this rank. {@link Rank#BOTTOM} leaves only the root
   * @param ignored referrers that do not count. It is asked once their rows are there
   */
  WayUp(GraphAt graph, long id, Rank ceiling, LongPredicate ignored) {
    this.graph = graph;
    this.ignored = ignored;
    this.ceiling = ceiling;
    start = new Step(id, null);
    visited.put(id, start);
  }

  /** Has it give up at the first object on its way that fails the test. */
  void goOnOnlyFrom(LongPredicate test) {
    mayGoOn = test;
  }

  /** In a fiber. It gives up rather than go on from an object that lies so far above the start. */
  Result climb(int mostLevels) {
    List<Step> unfinished = new ArrayList<>();
    List<Step> front = new ArrayList<>(List.of(start));
    boolean cutShort = false;
    for (int width = 2; top == null && !(front.isEmpty() && unfinished.isEmpty()); ) {
      if (front.removeIf(step -> step.distance >= mostLevels)) {
        cutShort = true;
      }

      front.forEach(Step::listReferrers);
      List<Step> asked = take(front, 1, unfinished);
      if (asked.isEmpty()) {
        List<Step> all = unfinished;
        unfinished = new ArrayList<>();
        asked = take(all, width, unfinished);
        width = Math.min(2 * width, LARGEST_PAGE);
      }
      front = visit(asked);
      if (top == null && !front.stream().allMatch(step -> mayGoOn.test(step.id))) {
        return Result.GAVE_UP;
      }
    }
    return top != null ? Result.FOUND : cutShort ? Result.GAVE_UP : Result.RAN_OUT;
  }

  /** After a climb that found a path: where that begins. */
  long top() {
    return Objects.requireNonNull(top).id;
  }

  /** After a climb that found no path: the object and all that lies above it. */
  LongList visited() {
    return new LongArrayList(visited.keySet());
  }

  /** After a climb that found a path: gives the object a support, and lowers what lies between. */
  void lowerPath() {
    Step above = Objects.requireNonNull(top);
    Slots slots = Slots.above(graph.of(above.id).rank(), ceiling);
    int depth = 0;
    for (Step step = above.below; step != null; above = step, step = step.below) {
      Rank own = graph.of(step.id).rank();
      Rank rank = step == start ? own : slots.at(++depth);
      if (step == start || rank.isBelow(own)) {
        graph.seat(step.id, rank, above.id);
      }
    }
  }

  private List<Step> take(List<Step> steps, int most, List<Step> unfinished) {
    List<Step> asked = new ArrayList<>();
    for (Step step : steps) {
      int taken = 0;
      for (long id; taken < most && (id = step.nextReferrer()) != Hints.ABSENT; taken++) {
        asked.add(new Step(id, step));
      }
      if (taken == most) {
        unfinished.add(step);
      }
    }
    return asked;
  }

  private List<Step> visit(List<Step> asked) {
    LongList ids = new LongArrayList(asked.size());
    asked.forEach(step -> ids.add(step.id));
    graph.stepTo(ids, true);
    List<Step> front = new ArrayList<>();
    for (Step step : asked) {
      if (!visited.containsKey(step.id) && !ignored.test(step.id)) {
        visited.put(step.id, step);
        if (step.id == Ids.ROOT
            || Slots.fit(step.distance - 1, graph.of(step.id).rank(), ceiling)) {
          top = step;
          break;
        }
        front.add(step);
      }
    }
    return front;
  }
}
