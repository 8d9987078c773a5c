package winnow.store;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.log.Commit;
import winnow.model.log.Keeping;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;

/** A log that a test writes by hand, and what a store that has applied it must hold. */
final class ScriptedLog {
  static final long GRACE_MS = 3_000;

  /** One state of an object. */
  record Version(long tid, long[] refs, byte[] body) {}

  /** Exactly one of the last four is set. */
  record Step(
      long tid, StoreKind.Writes writes, Notice.Tick tick, IdSet reclaims, SweepRecord sweep) {}

  final List<Step> steps = new ArrayList<>();
  final NavigableMap<Long, NavigableMap<Long, Version>> objects = new TreeMap<>();
  final IdSet reclaimed = new IdSet();
  private final NavigableMap<Long, Long> lastCommitByClock = new TreeMap<>(Map.of(0L, 0L));
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, IdSet> sets = new TreeMap<>();
  private Notice.Tick time = Notice.Tick.START;
  private long lastCommit;
  private long highestFloor = Long.MAX_VALUE;
  private Keeping keeping = Keeping.NOTHING;

  long position() {
    return steps.size();
  }

  long oldestSnapshot() {
    return time.oldestSnapshot();
  }

  /** Adds to the next commit. */
  ScriptedLog write(long id, byte[] body, long... refs) {
    var versions = objects.computeIfAbsent(id, _ -> new TreeMap<>());
    writes.add(
        versions.isEmpty()
            ? Write.creating(id, refs, body)
            : Write.replacing(id, newest(id).refs(), refs, body));
    versions.put(position() + 1, new Version(position() + 1, refs, body));
    return this;
  }

  /** Adds an edit to the next commit. The list must lack the added ids, and have the dropped. */
  ScriptedLog edit(long id, long[] added, long[] dropped) {
    Version before = newest(id);
    long[] refs =
        LongStream.concat(LongStream.of(before.refs()), LongStream.of(added))
            .filter(ref -> !Longs.contains(dropped, ref))
            .toArray();
    writes.add(Write.editing(id, dropped, added, before.body()));
    objects.get(id).put(position() + 1, new Version(position() + 1, refs, before.body()));
    return this;
  }

  long commit() {
    lastCommit = position() + 1;
    boolean isPlain = !new Commit(new RequestKey(0, 0, 0), writes).dropsAReference();
    steps.add(
        new Step(lastCommit, new StoreKind.Writes(List.copyOf(writes), isPlain), null, null, null));
    writes.clear();
    return lastCommit;
  }

  void holdFloor() {
    holdAt(time.floor());
  }

  void holdAt(long tid) {
    highestFloor = tid;
  }

  /** With 0, the pruning floor follows the window again. */
  void keepDetachesAfter(long tid) {
    keeping = new Keeping(tid, 0, 0);
  }

  void tick(long clockMs) {
    lastCommitByClock.put(clockMs, lastCommit);
    long floor = lastCommitByClock.floorEntry(Math.max(0, clockMs - GRACE_MS)).getValue();
    floor = Math.min(floor, highestFloor);
    time = new Notice.Tick(clockMs, floor, floor, 0).with(keeping);
    steps.add(new Step(position() + 1, null, time, null, null));
  }

  /** Reclaims those of the ids that exist and were not written inside the window. */
  void reclaim(LongStream ids) {
    IdSet dying =
        IdSet.of(
            ids.filter(id -> objects.containsKey(id) && newest(id).tid() <= time.floor())
                .toArray());
    dying.forEach(objects::remove);
    reclaimed.addAll(dying);
    steps.add(new Step(position() + 1, null, null, dying, null));
  }

  /** Condemns those of the ids that exist and are in no other set. Returns the closed set. */
  long condemn(LongStream ids, long dueInMs) {
    long sweep = position() + 1;
    IdSet members = IdSet.of(ids.filter(objects::containsKey).toArray());
    sets.values().forEach(members::removeAll);
    sets.put(sweep, members);
    add(new SweepRecord.Condemn(sweep, members.copy(), sweep));
    add(
        new SweepRecord.Close(
            sweep,
            sweep,
            members.size(),
            time.clockMs() + dueInMs,
            new int[] {0},
            SweepRecord.Handover.NONE));
    return sweep;
  }

  List<Long> openSets() {
    return List.copyOf(sets.keySet());
  }

  void spare(long sweep, LongStream ids) {
    IdSet spared = IdSet.of(ids.toArray());
    sets.get(sweep).removeAll(spared);
    add(new SweepRecord.Spare(sweep, spared));
  }

  void abandon(long sweep) {
    sets.remove(sweep);
    add(new SweepRecord.End(sweep, new int[] {0}));
  }

  /** It first spares the members that were written inside the window, or are gone. */
  void execute(long sweep) {
    spare(
        sweep,
        LongStream.of(sets.get(sweep).toArray())
            .filter(id -> !objects.containsKey(id) || newest(id).tid() > time.floor()));
    IdSet dying = sets.remove(sweep);
    dying.forEach(objects::remove);
    reclaimed.addAll(dying);
    var execute = new SweepRecord.Execute(sweep, dying.size(), 0, new int[] {0});
    steps.add(new Step(position() + 1, null, null, dying, execute));
  }

  private void add(SweepRecord record) {
    steps.add(new Step(position() + 1, null, null, null, record));
  }

  Version newest(long id) {
    return objects.get(id).lastEntry().getValue();
  }

  /** Those of at least this size that no object has as its newest. */
  List<byte[]> deadBodies(int leastBytes) {
    return steps.stream()
        .filter(step -> step.writes() != null)
        .flatMap(
            step ->
                step.writes().writes().stream()
                    .filter(
                        it -> !objects.containsKey(it.id()) || newest(it.id()).tid() != step.tid()))
        .map(Write::body)
        .filter(body -> body.length >= leastBytes)
        .toList();
  }

  long liveBytes() {
    return objects.keySet().stream().mapToLong(id -> newest(id).body().length).sum();
  }

  StoreCalls.Stored expected(long id, long at) {
    var version = objects.getOrDefault(id, new TreeMap<>()).floorEntry(at);
    if (version == null) {
      var state = reclaimed.contains(id) ? StoreCalls.State.RECLAIMED : StoreCalls.State.ABSENT;
      return new StoreCalls.Stored(id, state, 0, new long[0], new byte[0]);
    }
    Version found = version.getValue();
    return new StoreCalls.Stored(
        id, StoreCalls.State.PRESENT, found.tid(), found.refs(), found.body());
  }
}
