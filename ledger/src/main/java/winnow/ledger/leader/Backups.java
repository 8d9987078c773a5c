package winnow.ledger.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import winnow.ledger.BackupCalls;
import winnow.ledger.BackupCalls.Link;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Request;
import winnow.model.message.Safeguards;
import winnow.model.message.Status;

/**
 * What the leader does for continuous backups: it remembers the newest reclaimed sets until its
 * term ends, and logs how far each backup has got. Neither holds anything back.
 */
final class Backups {
  private static final long MOST_BYTES = 16 << 20;
  private static final long BYTES_A_SET = 256;

  /** {@code before} counts all objects that were reclaimed earlier. */
  private record Executed(long before, long tid, IdSet ids, long bytes) {}

  private final Sequencer sequencer;
  private final LedgerState state;
  private final ArrayDeque<Executed> executed = new ArrayDeque<>();
  private long bytes;
  private boolean asked;

  /** Includes what is only appended. */
  private long reclaimed;

  Backups(Sequencer sequencer, LedgerState state) {
    this.sequencer = sequencer;
    this.state = state;
    reclaimed = state.totals().objectsReclaimed();
  }

  /** To be called as soon as the Execute is appended. The set must not change afterwards. */
  void reclaimed(IdSet ids) {
    if (asked) {
      executed.add(new Executed(reclaimed, sequencer.newest(), ids, BYTES_A_SET + ids.bytes()));
      bytes += executed.getLast().bytes();
      while (bytes > MOST_BYTES) {
        bytes -= executed.remove().bytes();
      }
    }
    reclaimed += ids.size();
  }

  /** In a fiber. It covers every Execute that a store can have shown before the question. */
  BackupCalls.News news(BackupCalls.GetNews request) {
    asked = true;
    BackupCalls.Place since = request.since();
    IdSet ids = new IdSet();
    List<BackupCalls.Swept> sweeps = new ArrayList<>();
    long knownAfter = reclaimed;
    for (Executed set : executed.reversed()) {
      if (set.before() < since.reclaimed()) {
        break;
      }
      ids.addAll(set.ids());
      sweeps.add(new BackupCalls.Swept(set.tid(), set.ids()));
      knownAfter = set.before();
    }
    long inAll = reclaimed;
    sequencer.confirm();
    Link link =
        !isInHistory(since.position())
            ? Link.BROKEN
            : knownAfter == since.reclaimed() ? Link.WHOLE : Link.FORGOTTEN;
    LedgerState.Import load = state.lastImport();
    return new BackupCalls.News(
        link,
        ids,
        inAll,
        state.newest(),
        load.open() ? load.load() : 0,
        state.topology().gaps(),
        request.dated() ? sweeps.reversed() : List.of());
  }

  /** In a fiber. */
  Request.Done hear(BackupCalls.Report report) {
    sequencer.append(report.progress()).await();
    return new Request.Done();
  }

  /** In a fiber. */
  Safeguards safeguards() {
    sequencer.confirm();
    return state.safeguards();
  }

  /** The lag is worked out here, so that it grows when the backup has died. */
  Status.Backup describe() {
    long founded = state.topology().founded();
    LedgerRecord.BackedUp last = state.backups().furthest().orElse(null);
    if (last == null) {
      return new Status.Backup(0, 0, founded);
    }
    boolean current = last.tid() >= state.newest().lastCommit();
    long savedMs = state.clockMs() - state.history().ageMs(last.position(), state.clockMs());
    return new Status.Backup(
        last.tid(), current ? 0 : Math.max(1, state.clock().sinceMs(savedMs)), founded);
  }

  private boolean isInHistory(long position) {
    Topology topology = state.topology();
    return position >= Math.max(topology.founded(), topology.epoch())
        && position <= state.position()
        && !topology.skipped(position);
  }
}
