package winnow.ledger.leader.commit;

import com.google.common.collect.EvictingQueue;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import winnow.gate.OpenSet;
import winnow.ledger.CommitCalls;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.RefusedLinks;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;

/** Logs the {@link RefusedLinks}, and tells the gate which of a set's members they keep. */
final class RefusedLinkKeeper {
  private static final int MOST_SWEEPS = 256;

  private final Sequencer sequencer;
  private final LedgerState state;

  /** The ids of the records that the state may not show yet, by their TIDs. */
  private final Map<Long, IdSet> appended = new TreeMap<>();

  private final Queue<Long> sparedSweeps = EvictingQueue.create(MOST_SWEEPS);

  /**
   * The window's clock when the disks last lacked room. Under an earlier leader they may have, to
   * its end.
   */
  private long fullAtMs;

  /** When the latest run of refusals with unseen links began, and when the last of them came. */
  private long runBeganMs = Long.MIN_VALUE;

  private long runEndedMs = Long.MIN_VALUE;

  RefusedLinkKeeper(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
    fullAtMs = nowMs();
  }

  /** A disk that is not full may still be too small for what was refused. */
  void observe(DiskRoom disks) {
    followRun();
    boolean lacksRoom =
        disks.hasFullNode()
            || state.refusedLinks().groups().stream()
                .filter(group -> nowMs() <= group.atMs() + RefusedLinks.WAITS_MS)
                .anyMatch(it -> !disks.hasRoomToGrow(roomFor(it)));
    if (lacksRoom) {
      fullAtMs = nowMs();
    }
  }

  private static long roomFor(RefusedLinks.Group group) {
    return group.neededBytes() == 0 ? DiskRoom.LARGEST_TRANSACTION_BYTES : group.neededBytes();
  }

  /**
   * In a fiber. It returns only once the log keeps all that the request links or knows for orphans.
   * Quick repeats are logged only once.
   */
  void keep(CommitCalls.KeepLinked request) {
    IdSet ids = request.orphans().copy();
    ids.addAll(request.unsure());
    if (bytesKept() + request.written().bytes() <= RefusedLinks.MOST_BYTES_WITH_WRITTEN) {
      ids.addAll(request.written());
    }
    if (ids.isEmpty() && !request.unseen()) {
      return;
    }
    var refusal = new LedgerRecord.LinksRefused(ids, request.unseen(), toSend(request.bytes()));
    if (!state.refusedLinks().hasSince(nowMs() - Heartbeat.INTERVAL_MS, refusal)) {
      Sequencer.Appended record = sequencer.append(refusal);
      appended.put(record.tid(), ids);
      record.durable().whenDone(() -> appended.remove(record.tid()));
      record.await();
    }
  }

  private long bytesKept() {
    return state.refusedLinks().bytes() + appended.values().stream().mapToLong(IdSet::bytes).sum();
  }

  /** In a fiber. {@code bytes} are those of its transaction so far. */
  void keepForAPart(long bytes) {
    keep(new CommitCalls.KeepLinked(new IdSet(), new IdSet(), true, bytes, new IdSet()));
  }

  /** The answer to a commit that has found no room. */
  CommitCalls.Verdict refusalOf(CommitCalls.Propose proposal, String reason) {
    return new CommitCalls.NoRoomToLink(reason, toSend(DiskRoom.mostBytes(proposal)));
  }

  private long toSend(long neededBytes) {
    return state.topology().clusterVersion() >= 7 ? neededBytes : 0;
  }

  /** No window may end that was still open at this reading of the window's clock. */
  long unseenSinceMs() {
    return lasting()
        .mapToLong(group -> group.windowsOpenAtMs(state.clock().certainMs(), fullAtMs))
        .min()
        .orElse(RefusedLinks.NEVER);
  }

  IdSet keptAmong(OpenSet set) {
    IdSet kept = new IdSet();
    appended.values().forEach(ids -> kept.addAll(set.membersAmong(ids)));
    lasting()
        .forEach(it -> kept.addAll(set.membersAmong(it.keepsAll() ? set.condemned() : it.ids())));
    if (keepsDueOrphans()) {
      kept.addAll(set.membersAmong(set.condemned()));
    }
    if (!kept.isEmpty()) {
      sparedSweeps.add(set.sweep());
    }
    return kept;
  }

  /**
   * The floor cannot go back for orphans that are due already, as after a pause. They wait only at
   * the start of a run, so that they have at least as long to go before the next.
   */
  private boolean keepsDueOrphans() {
    followRun();
    return nowMs() < runBeganMs + RefusedLinks.WAITS_MS
        && lasting().anyMatch(group -> group.unseenAtMs() != RefusedLinks.NEVER);
  }

  private void followRun() {
    for (RefusedLinks.Group group : state.refusedLinks().groups()) {
      if (group.unseenAtMs() != RefusedLinks.NEVER) {
        if (group.unseenAtMs() > runEndedMs + 2 * RefusedLinks.WAITS_MS) {
          runBeganMs = group.unseenAtMs();
        }
        runEndedMs = Math.max(runEndedMs, group.atMs());
      }
    }
  }

  /** Whether that sweep would find the same members kept again. */
  boolean keptFrom(long sweep) {
    return sparedSweeps.contains(sweep) && lasting().findAny().isPresent();
  }

  private Stream<RefusedLinks.Group> lasting() {
    return state.refusedLinks().groups().stream()
        .filter(
            group -> group.lastsAt(state.clock().certainMs(), fullAtMs, state.clock().graceMs()));
  }

  private long nowMs() {
    return state.clock().time().windowClockMs();
  }
}
