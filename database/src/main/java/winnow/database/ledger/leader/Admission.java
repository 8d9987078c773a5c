package winnow.database.ledger.leader;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import winnow.database.ledger.CommitCalls;
import winnow.database.ledger.CommitCalls.Propose;
import winnow.database.ledger.CommitCalls.Verdict;
import winnow.database.ledger.state.LedgerState;
import winnow.database.ledger.state.RecentRequests;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Admits commits to the log. Nothing waits between the last check and the append: whatever had to
 * wait is checked again from the top.
 */
final class Admission {
  /** Commits slow down once stores are this far behind, and stop at the second limit. */
  private static final long SLOW_AT_LAG_MS = 2_000;

  private static final long REFUSE_AT_LAG_MS = 15_000;

  private record RequestId(long high, long low) {}

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final RecentChanges recent;
  private final OpenSweeps sweeps;
  private final Map<RequestId, Sequencer.Appended> inFlight = new HashMap<>();
  private long nextId;
  private long storeLagMs;
  private String fullNode = "";
  private boolean importing;

  /** What was validated at or before this TID saw the stores before an import ended. */
  private long staleThrough;

  Admission(
      Loop loop, Sequencer sequencer, LedgerState state, RecentChanges recent, OpenSweeps sweeps) {
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.recent = recent;
    this.sweeps = sweeps;
    importing = state.lastImport().open();
  }

  /** Stops taking commits for an import, unless the root's is not the only one so far. */
  boolean closeIfNew() {
    importing = state.totals().commits() == 1 && inFlight.isEmpty();
    return importing;
  }

  void reopen(long baseTid, long nextImportedId) {
    importing = false;
    staleThrough = baseTid - 1;
    nextId = Math.max(nextId, nextImportedId);
  }

  /** Until an import is whole, nothing may build on the stores' state or look at it. */
  void refuseWhileImporting() {
    if (importing) {
      throw new Unavailable(
          "an import is under way; if it has failed, delete this cluster and start a new one");
    }
  }

  /** {@code fullNode} names a node whose disk is full, or is empty. */
  void observe(long storeLagMs, String fullNode) {
    this.storeLagMs = storeLagMs;

    this.fullNode = fullNode;
  }

  CommitCalls.Allocated allocate(CommitCalls.Allocate request) {
    refuseWhileImporting();
    long first = Math.max(nextId, state.nextId());
    nextId = first + request.count();
    sequencer.append(new LedgerRecord.Allocate(nextId)).await();
    return new CommitCalls.Allocated(first);
  }

  CommitCalls.Changes changes(long[] ids) {
    long end = state.position();
    // An import changes objects without a record for each.
    long least = importing ? end : Math.min(end, staleThrough + 1);
    long[] settled = new long[ids.length];
    Arrays.setAll(settled, i -> Math.max(least, recent.settled(ids[i], end, sequencer.newest())));
    return new CommitCalls.Changes(state.newest(), settled, sequencer.newest());
  }

  /** In a fiber. Its memory includes what is only appended, so it waits for that to commit. */
  CommitCalls.Reclaimed reclaimed(CommitCalls.GetReclaimed request) {
    long[] ids = request.ids();
    boolean known = recent.reachesBackTo(request.since());
    int[] which = IntStream.range(0, ids.length).filter(i -> recent.wasReclaimed(ids[i])).toArray();
    sequencer.confirm();
    return new CommitCalls.Reclaimed(known, which, state.newest().oldestSnapshot());
  }

  Verdict propose(Propose proposal) {
    if (storeLagMs > REFUSE_AT_LAG_MS) {
      return new CommitCalls.Overloaded("stores are " + storeLagMs + " ms behind the log");
    }
    if (storeLagMs > SLOW_AT_LAG_MS) {
      loop.sleep((storeLagMs - SLOW_AT_LAG_MS) / 10);
    }
    while (sweeps.sealsAny(proposal)) {
      sweeps.awaitSealChange();
    }
    refuseWhileImporting();
    RequestKey key = proposal.commit().request();
    if (inFlight.containsKey(idOf(key))
        || state.requests().find(key) != null
        || !stillValid(proposal)) {
      return recall(key);
    }
    if (proposal.grows() && !fullNode.isEmpty()) {
      return new CommitCalls.Overloaded(
          "the disk of "
              + fullNode
              + " is full; only commits that detach or empty objects are taken until space is reclaimed or added");
    }
    if (sequencer.overloaded()) {
      return new CommitCalls.Overloaded("the ledger's queue is full");
    }
    return admit(proposal.commit());
  }

  /** Whether the request has committed, once every copy that was admitted before this call has. */
  Verdict recall(RequestKey key) {
    RecentRequests.Known known = state.requests().find(key);
    if (known == null) {
      sequencer.confirm();
      known = state.requests().find(key);
    }
    if (known == null) {
      return new CommitCalls.NotCommitted(state.newest());
    }
    return known.content() == key.content()
        ? new CommitCalls.Committed(known.tid())
        : new CommitCalls.IdReused(known.tid());
  }

  private boolean stillValid(Propose proposal) {
    for (Write write : proposal.commit().writes()) {
      if (write.id() >= state.nextId()) {
        return false;
      }
    }

    return proposal.validatedAt() > staleThrough && recent.stillValid(proposal);
  }

  private Verdict admit(Commit commit) {
    Sequencer.Appended appended = sequencer.append(commit);
    for (Write write : commit.writes()) {
      recent.written(write.id(), appended.tid());
    }
    RequestId id = idOf(commit.request());
    inFlight.put(id, appended);
    appended.durable().whenDone(() -> inFlight.remove(id));
    return new CommitCalls.Committed(appended.await());
  }

  private static RequestId idOf(RequestKey key) {
    return new RequestId(key.high(), key.low());
  }
}
