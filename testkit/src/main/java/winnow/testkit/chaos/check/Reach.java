package winnow.testkit.chaos.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Paths from the root whose references were all in place from one TID through another. */
final class Reach {
  private final long from;
  private final long through;
  private final boolean atOnce;
  private final Map<Life, List<Life>> paths = new HashMap<>();
  private final Set<Life> unreached = new HashSet<>();

  Reach(long from, long through) {
    this(from, through, true);
  }

  private Reach(long from, long through, boolean atOnce) {
    this.from = from;
    this.through = through;
    this.atOnce = atOnce;
  }

  /** Whether the root reaches the object by references that each stood at some TID of the span. */
  static boolean possibly(Life life, long from, long through) {
    return !new Reach(from, through, false).path(life).isEmpty();
  }

  /** Whether the root reached the object at every TID of the span, by whatever path. */
  static boolean always(Life life, long from, long through) {
    for (long tid = from; tid <= through; ) {
      List<Life> path = new Reach(tid, tid).path(life);
      if (path.isEmpty()) {
        return false;
      }
      long at = tid;
      tid = path.stream().mapToLong(step -> step.writtenAfter(at)).min().orElseThrow();
    }
    return true;
  }

  /** Whether the root reached the object at some TID of the span. */
  static boolean ever(Life start, long from, long through) {
    record Step(Life life, Range<Long> tids) {}
    // For each object above, the TIDs at which it reached the start.
    Map<Life, RangeSet<Long>> seen = new HashMap<>();
    var queue = new ArrayDeque<>(List.of(new Step(start, Range.closedOpen(from, through + 1))));
    while (!queue.isEmpty()) {
      Step step = queue.remove();
      if (step.life.id == 0) {
        return true;
      }
      long first = step.tids.lowerEndpoint();
      long last = step.tids.upperEndpoint() - 1;
      for (var link = step.life.referrers; link != null; link = link.earlier()) {
        Life source = link.source();
        RangeSet<Long> known = seen.computeIfAbsent(source, _ -> TreeRangeSet.create());
        for (Life.Version version : source.during(first, last)) {
          Range<Long> tids =
              Range.closedOpen(version.tid(), source.writtenAfter(version.tid()))
                  .intersection(step.tids);
          if (version.refersTo(step.life.id) && !known.encloses(tids)) {
            known.add(tids);
            queue.add(new Step(source, tids));
          }
        }
      }
    }
    return false;
  }

  long from() {
    return from;
  }

  /** From the root down to the object. Empty if there is none. */
  List<Life> path(Life life) {
    return unreached.contains(life) ? List.of() : paths.computeIfAbsent(life, this::climb);
  }

  private List<Life> climb(Life start) {
    Map<Life, Life> below = new HashMap<>(Map.of(start, start));
    for (var queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
      Life life = queue.remove();
      if (life.id == 0) {
        return Stream.concat(
                Stream.iterate(life, step -> step != start, below::get), Stream.of(start))
            .toList();
      }
      for (var link = life.referrers; link != null; link = link.earlier()) {
        Life source = link.source();
        if (!below.containsKey(source) && !unreached.contains(source) && holds(source, life)) {
          below.put(source, life);
          queue.add(source);
        }
      }
    }
    unreached.addAll(below.keySet());
    return List.of();
  }

  private boolean holds(Life source, Life target) {
    Stream<Life.Version> versions = source.during(from, through).stream();
    return atOnce
        ? source.created() <= from && versions.allMatch(version -> version.refersTo(target.id))
        : versions.anyMatch(version -> version.refersTo(target.id));
  }
}
