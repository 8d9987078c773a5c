package winnow.database.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;

/** A log that a test writes by hand, and what a store that has applied it must hold. */
final class ScriptedLog {
  static final long GRACE_MS = 3_000;

  /** One state of an object. */
  record Version(long tid, long[] refs, byte[] body) {}

  /** Exactly one of the last three is set. */
  record Step(long tid, StoreKind.Writes writes, Notice.Tick tick, IdSet reclaims) {}

  final List<Step> steps = new ArrayList<>();
  final NavigableMap<Long, NavigableMap<Long, Version>> objects = new TreeMap<>();
  final IdSet reclaimed = new IdSet();
  private final NavigableMap<Long, Long> lastCommitByClock = new TreeMap<>(Map.of(0L, 0L));
  private final List<Write> writes = new ArrayList<>();
  private Notice.Tick time = Notice.Tick.START;
  private long lastCommit;
  private boolean held;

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

  long commit() {
    lastCommit = position() + 1;
    steps.add(new Step(lastCommit, new StoreKind.Writes(List.copyOf(writes)), null, null));
    writes.clear();
    return lastCommit;
  }

  void holdFloor() {
    held = true;
  }

  void tick(long clockMs) {
    lastCommitByClock.put(clockMs, lastCommit);
    long floor = lastCommitByClock.floorEntry(Math.max(0, clockMs - GRACE_MS)).getValue();
    floor = held ? time.floor() : floor;
    time = new Notice.Tick(clockMs, floor, floor, 0);
    steps.add(new Step(position() + 1, null, time, null));
  }

  /** Reclaims those of the ids that exist and were not written inside the window. */
  void reclaim(LongStream ids) {
    IdSet dying =
        IdSet.of(
            ids.filter(id -> objects.containsKey(id) && newest(id).tid() <= time.floor())
                .toArray());
    dying.forEach(objects::remove);
    reclaimed.addAll(dying);
    steps.add(new Step(position() + 1, null, null, dying));
  }

  Version newest(long id) {
    return objects.get(id).lastEntry().getValue();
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
