package winnow.ledger.leader.commit;

import com.google.common.collect.EvictingQueue;
import java.util.List;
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
   * The window's clock when a disk was last full. An earlier leader's may have been, to its end.
   */
  private long fullAtMs;

  private long unseenLoggedAtMs = RefusedLinks.NEVER;

  RefusedLinkKeeper(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
    fullAtMs = nowMs();
  }

  void observe(boolean isFull) {
    if (isFull) {
      fullAtMs = nowMs();
    }
  }

  /** In a fiber. Quick repeats are logged only once. */
  void keep(CommitCalls.KeepLinked request) {
    IdSet ids = request.orphans().copy();
    if (state.refusedLinks().bytes() + request.unsure().bytes() < RefusedLinks.MOST_BYTES / 2) {
      ids.addAll(request.unsure());
    }
    List<RefusedLinks.Group> groups = state.refusedLinks().groups();
    if (!groups.isEmpty() && nowMs() - groups.getLast().atMs() < Heartbeat.INTERVAL_MS) {
      ids.removeAll(groups.getLast().ids());
    }
    observe(request.unseen());
    boolean unseen = request.unseen() && nowMs() != unseenLoggedAtMs;
    if (unseen) {
      unseenLoggedAtMs = nowMs();
    }
    if (unseen || !ids.isEmpty()) {
      Sequencer.Appended record = sequencer.append(new LedgerRecord.LinksRefused(ids, unseen));
      appended.put(record.tid(), ids);
      record.durable().whenDone(() -> appended.remove(record.tid()));
      record.await();
    }
  }

  /** In a fiber. */
  void keepForAPart() {
    keep(new CommitCalls.KeepLinked(new IdSet(), new IdSet(), true));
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
    if (!kept.isEmpty()) {
      sparedSweeps.add(set.sweep());
    }
    return kept;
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
