package winnow.simulator.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.world.JudgeOracle;

/**
 * The queue of candidates that the log implies, and the rule that it must lead to every orphan:
 * each is reachable from a queued candidate, or from a dead object's unreleased reference.
 */
final class Coverage {
  private static final long NOT_DUE = Long.MAX_VALUE;

  /** The candidates of one partition that share an entry fall due in the same tick. */
  private record Entry(long due, long queuedAt) {}

  private record Candidate(Entry entry, long id, long fellDueAt) {}

  private final Graph graph;
  private final Ranks ranks;
  private final JudgeOracle verdicts;
  private final int tickEntries;
  private final List<Candidate> queue = new ArrayList<>();
  private final List<Life> unreleased = new ArrayList<>();

  /** The marker of the rebuild that is under way, or 0. */
  private long rebuilding;

  private long floor;

  Coverage(Graph graph, Ranks ranks, JudgeOracle verdicts, int tickEntries) {
    this.verdicts = verdicts;
    this.ranks = ranks;
    this.tickEntries = tickEntries;
    this.graph = graph;
  }

  /** The index knows that a candidate waits already only if it does so under its last use. */
  void queue(long id, long due, long tid) {
    boolean waits = due > horizon();
    if (id != Ids.ROOT
        && !graph.get(id).isReclaimed()
        && !(waits
            && due == graph.get(id).lastUse()
            && queue.stream().anyMatch(other -> other.id() == id && other.entry().due() == due))) {
      queue.add(new Candidate(new Entry(due, tid), id, waits ? NOT_DUE : tid));
    }
  }

  /** In each partition, only so many of the entries that the floor has reached fall due at once. */
  void tick(long tid, long newFloor, int partitions) {
    floor = newFloor;
    for (int partition = 0; partition < partitions; partition++) {
      int own = partition;
      Predicate<Candidate> ready =
          candidate ->
              candidate.fellDueAt() == NOT_DUE
                  && candidate.entry().due() <= horizon()
                  && Ids.partition(candidate.id(), partitions) == own;
      List<Entry> moved =
          queue.stream()
              .filter(ready)
              .map(Candidate::entry)
              .distinct()
              .sorted(Comparator.comparingLong(Entry::due).thenComparingLong(Entry::queuedAt))
              .limit(tickEntries)
              .toList();
      queue.replaceAll(
          candidate ->
              ready.test(candidate) && moved.contains(candidate.entry())
                  ? new Candidate(candidate.entry(), candidate.id(), tid)
                  : candidate);
    }
  }

  /** A new index starts with no candidates and no dead rows. The rule is off until it is seeded. */
  void rebuild(long marker, long base, LongPredicate isRebuilt, boolean keepsWindows) {
    rebuilding = marker;
    queue.removeIf(candidate -> isRebuilt.test(candidate.id()));
    // The partitions that are kept must still release the dead referrers of their own objects.
    unreleased.stream()
        .filter(dead -> isRebuilt.test(dead.id()))
        .forEach(dead -> dead.unreleased.removeIf(isRebuilt::test));
    for (Life life : graph.present()) {
      if (isRebuilt.test(life.id())) {
        life.rebuiltAt = keepsWindows ? Math.max(life.rebuiltAt, base) : base;
      }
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

  void settle(CollectorRecord.Cursor cursor, int partitions) {
    queue.removeIf(
        candidate ->
            Ids.partition(candidate.id(), partitions) == cursor.partition()
                && candidate.fellDueAt() > cursor.after()
                && candidate.fellDueAt() <= cursor.position());
  }

  /** Whether the collector has nothing left to do until the floor passes this TID. */
  boolean isIdleThrough(long dueBy) {
    return starts(dueBy).stream().allMatch(id -> id == Ids.ROOT || graph.get(id).isReclaimed());
  }

  void check(long tid) {
    ranks.check(tid, starts(tid));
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
        .filter(candidate -> candidate.entry().due() <= dueBy)
        .forEach(candidate -> starts.add(candidate.id()));
    unreleased.forEach(dead -> starts.addAll(dead.unreleased));
    return starts;
  }

  private long horizon() {
    return Math.min(floor, verdicts.judged().through());
  }
}
