package winnow.simulator.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;

/**
 * The queue of candidates that the log implies, and the rule that it must lead to every orphan:
 * each is reachable from a queued candidate, or from a dead object's unreleased reference.
 */
final class Coverage {
  private record Candidate(long due, long queuedAt, long id) {}

  private final Graph graph;
  private final List<Candidate> queue = new ArrayList<>();
  private final List<Life> unreleased = new ArrayList<>();

  /** The marker of the rebuild that is under way, or 0. */
  private long rebuilding;

  Coverage(Graph graph) {
    this.graph = graph;
  }

  void queue(long id, long due, long tid) {
    if (id != Ids.ROOT && !graph.get(id).isReclaimed()) {
      queue.add(new Candidate(due, tid, id));
    }
  }

  /** A new index starts with no candidates and no dead rows. The rule is off until it is seeded. */
  void rebuild(long marker) {
    rebuilding = marker;
    queue.clear();
    unreleased.clear();
    for (Life life : graph.present()) {
      life.usedAt = marker;
      life.rebuiltAt = marker;
    }
  }

  void rebuilt(long marker, long tid) {
    if (marker == rebuilding) {
      rebuilding = 0;
      check(tid);
    }
  }

  boolean isRebuilding() {
    return rebuilding != 0;
  }

  void reclaimed(Set<Long> ids) {
    ids.forEach(id -> unreleased.add(graph.get(id)));
  }

  void release(long tid, long survivor, long referrer) {
    if (!graph.get(referrer).isReclaimed()) {
      throw new Violation(
          Violation.Kind.BROKEN_LOG, tid + " releases a reference of the living " + referrer);
    }
    graph.get(referrer).unreleased.remove(survivor);
    queue(survivor, 0, tid);
  }

  /** {@code floor} is the floor at the cursor's position. */
  void settle(CollectorRecord.Cursor cursor, long floor, int partitions) {
    queue.removeIf(
        candidate ->
            Ids.partition(candidate.id(), partitions) == cursor.partition()
                && candidate.queuedAt() <= cursor.position()
                && candidate.due() <= floor);
  }

  /** Whether the collector has nothing left to do until the floor passes this TID. */
  boolean isIdleThrough(long floor) {
    return starts(floor).stream().allMatch(id -> id == Ids.ROOT || graph.get(id).isReclaimed());
  }

  void check(long tid) {
    List<Life> orphans = isRebuilding() ? List.of() : graph.orphans();
    Set<Long> covered = orphans.isEmpty() ? Set.of() : graph.reach(starts(tid));
    for (Life orphan : orphans) {
      if (!covered.contains(orphan.id())) {
        throw new Violation(
            Violation.Kind.COVERAGE,
            "after " + tid + " no candidate leads to the orphan " + orphan.id());
      }
    }
  }

  private List<Long> starts(long dueBy) {
    unreleased.removeIf(dead -> dead.unreleased.isEmpty());
    List<Long> starts = new ArrayList<>();
    queue.stream()
        .filter(candidate -> candidate.due() <= dueBy)
        .forEach(candidate -> starts.add(candidate.id()));
    unreleased.forEach(dead -> starts.addAll(dead.unreleased));
    return starts;
  }
}
