package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.RECLAIMED_IN_WINDOW;
import static winnow.simulator.oracle.Violation.Kind.UNCLEAN_AUDIT;
import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import winnow.gateway.Refusal;
import winnow.ledger.feed.ChangePage;
import winnow.model.Ids;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.IndexCalls;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;

/** The judge of what clients are told. One serves all clients, who may talk to each other. */
public final class Answers {
  /**
   * What was true when a question was put.
   *
   * @param known the newest commit that any answer had shown
   * @param seenGone the newest Execute that any answer had shown, or {@code known} if that is
   *     newer. It says nothing about unacknowledged commits before it
   */
  public record Asked(long known, long seenGone, long clockMs, long elapsedMs) {}

  /** A healthy cluster's ledger members are at most this far behind, on the log's clock. */
  private static final long CAUGHT_UP_MS = 3_000;

  private final Oracle oracle;
  private final Graph graph;
  private final NavigableMap<Long, Long> allocated = new TreeMap<>(Map.of(0L, Ids.FIRST));
  private long known;
  private long seenGone;

  public Answers(Oracle oracle) {
    this.oracle = oracle;
    graph = oracle.graph();
  }

  public Asked ask() {
    return new Asked(
        known,
        Math.max(known, seenGone),
        oracle.window().time().clockMs(),
        oracle.window().elapsedMs());
  }

  public void allocated(long first, long count) {
    Map.Entry<Long, Long> below = allocated.lowerEntry(first + count);
    if (below == null || below.getValue() > first) {
      throw new Violation(
          WRONG_ANSWER, "some of the " + count + " ids from " + first + " were handed out before");
    }
    allocated.put(first, first + count);
  }

  public void sent(Api.Transaction transaction) {
    oracle.requests().sent(transaction);
  }

  public void acknowledged(Api.Transaction transaction, long tid) {
    oracle.requests().acknowledged(transaction, tid);
    known = Math.max(known, tid);
  }

  public void sentToPrepare(Api.Transaction transaction) {
    sent(transaction);
    oracle.requests().expectLocks();
  }

  public void sentPart(String requestId) {
    oracle.twoSteps().parts().sent(requestId);
  }

  public void staged(Asked asked, Api.Transaction part, long leaseMs, Api.Staged staged) {
    oracle.twoSteps().parts().acknowledged(part, staged.part());
    if (staged.remainingMs() > 0) {
      oracle.twoSteps().parts().told(part.requestId(), asked.clockMs(), leaseMs);
    } else if (!oracle.requests().isPastStaging(part.requestId())) {
      throw new Violation(WRONG_ANSWER, "a part of " + part.requestId() + " is given no lease");
    }
  }

  public void partRefused(Api.Transaction part, Refusal refusal) {
    oracle.requests().partRefused(part, refusal);
  }

  public void voted(Asked asked, Api.Transaction transaction, Api.Lease lease, Api.Vote vote) {
    switch (vote) {
      case Api.Prepared(long remainingMs) ->
          oracle.twoSteps().toldPrepared(transaction, asked.clockMs(), lease.ms(), remainingMs);
      case Api.Finished(long tid) -> acknowledged(transaction, tid);
      case Api.Conflicts(long[] ids) ->
          refused(transaction, new Refusal(Refusal.Code.CONFLICT, "its locks are kept", ids));
    }
  }

  /** A finish that finds nothing prepared acts as an abort. */
  public void sentToEnd(String requestId, boolean aborts) {
    if (aborts || !oracle.twoSteps().wasPrepared(requestId)) {
      oracle.twoSteps().abortSent(requestId);
    }
  }

  /** {@code tid} is 0 if the client is told that nothing will commit under the request id. */
  public void ended(String requestId, long tid) {
    oracle.requests().ended(requestId, tid);
    known = Math.max(known, tid);
  }

  public void refused(Api.Transaction transaction, Refusal refusal) {
    oracle.requests().refused(transaction, refusal);
  }

  public void read(Asked asked, long[] ids, long at, Api.Snapshot snapshot) {
    long tid = snapshot.tid();
    if (at == 0 ? !isCurrent(asked, tid) : tid != at) {
      throw new Violation(
          WRONG_ANSWER, "a read at " + at + ", " + asked + ", shows snapshot " + tid);
    }
    if (!Graph.list(ids).equals(snapshot.objects().stream().map(StoreCalls.Stored::id).toList())) {
      throw new Violation(
          WRONG_ANSWER, "a read of " + Arrays.toString(ids) + " shows other objects");
    }
    long goneBy = Math.max(at == 0 ? asked.seenGone() : tid, newestExecute(snapshot));
    snapshot.objects().forEach(object -> checkObject(object, tid, goneBy));
    known = Math.max(known, tid);
  }

  /** The objects asked for are judged like a read's. Each referent must follow a referrer. */
  public void fetched(Asked asked, Api.Fetch fetch, Api.Snapshot snapshot) {
    List<StoreCalls.Stored> all = snapshot.objects();
    int count = Math.min(fetch.ids().length, all.size());
    read(asked, fetch.ids(), fetch.at(), new Api.Snapshot(snapshot.tid(), all.subList(0, count)));
    Api.Referents budget = fetch.referents();
    Set<Long> barred = new HashSet<>(Graph.list(Longs.concat(fetch.ids(), budget.skip())));
    Set<Long> referred = new HashSet<>();
    long bytes = 0;
    for (int i = 0; i < all.size(); i++) {
      StoreCalls.Stored object = all.get(i);
      if (i >= count) {
        checkObject(object, fetch.at(), fetch.at());
        long size = Write.bytes(object.refs(), object.body().length);
        bytes += size;
        if (object.state() != StoreCalls.State.PRESENT
            || !referred.contains(object.id())
            || !barred.add(object.id())
            || size > budget.largest()
            || bytes > budget.bytes()
            || i - count >= budget.objects()) {
          throw new Violation(WRONG_ANSWER, "a fetch should not bring " + object.id() + " along");
        }
      }
      referred.addAll(Graph.list(object.refs()));
    }
  }

  public void readRefused(long at, Refusal refusal) {
    if (refusal.code() != Refusal.Code.SNAPSHOT_TOO_OLD
        || at == 0
        || at >= oracle.window().time().oldestSnapshot()) {
      throw new Violation(
          WRONG_ANSWER,
          "a read at " + at + " is told " + refusal.code() + ": " + refusal.getMessage());
    }
  }

  public void changes(Asked asked, long after, int limit, long waitMs, ChangePage page) {
    oracle.changes().check(after, limit, page);
    if (waitMs == 0 && page.commits().isEmpty()) {
      oracle.changes().checkEmpty(after, asked.known());
    }
    known = Math.max(known, page.through());
  }

  public void changesRefused(long after, Refusal refusal) {
    oracle.changes().checkRefusal(after, refusal, oracle.window().time().floor());
  }

  public void referrers(long id, long from, int limit, IndexCalls.Referrers page) {
    long tid = page.analysedTid();
    List<Long> shown = Graph.list(page.ids());
    long end = shown.size() < limit ? Long.MAX_VALUE : shown.getLast();
    List<Long> expected =
        graph.all().stream()
            .filter(life -> life.id() != id && life.id() >= from && life.id() <= end)
            .filter(life -> life.at(tid).filter(version -> version.refs().contains(id)).isPresent())
            .filter(life -> !life.isReclaimed() || shown.contains(life.id()))
            .map(Life::id)
            .toList();
    if (tid > oracle.position() || shown.size() > limit || !shown.equals(expected)) {
      throw new Violation(
          WRONG_ANSWER,
          "the referrers of " + id + " at " + tid + " are " + expected + ", not " + shown);
    }
  }

  /** The slowest ledger member has applied {@code slowestBatches} of the log. */
  public void status(Asked asked, Status status, int slowestBatches) {
    long behindMs = asked.clockMs() - oracle.clockMsAfter(slowestBatches);
    if (status.healthy() && behindMs > CAUGHT_UP_MS) {
      throw new Violation(
          WRONG_ANSWER, "the status is healthy, and a ledger member is " + behindMs + " ms behind");
    }
    Oracle.Total total = new Oracle.Total(status.objectsReclaimed(), status.bytesReclaimed());
    if (!isCurrent(asked, status.tid())
        || status.analysedTid() > oracle.position()
        || !oracle.totalsSince(asked.seenGone()).contains(total)) {
      throw new Violation(
          WRONG_ANSWER,
          "the status shows TID %d, analysed %d and %s; %s, and the log has %s"
              .formatted(status.tid(), status.analysedTid(), total, asked, oracle.reclaimed()));
    }
    oracle.checkLag(asked.elapsedMs(), status.reclaimLagMs());
  }

  /**
   * An explanation reads several copies at several moments, so it is exact only if nothing changed.
   */
  public void explained(Asked asked, long id, ExplainCalls.Explanation explanation) {
    Life life = graph.find(id);
    ExplainCalls.Fate truth =
        life == null
            ? ExplainCalls.Fate.ABSENT
            : life.isReclaimed()
                ? ExplainCalls.Fate.RECLAIMED
                : graph.isReachable(id) ? ExplainCalls.Fate.REACHABLE : ExplainCalls.Fate.DETACHED;
    boolean still =
        asked.known() >= oracle.lastCommit() && oracle.totalsSince(asked.known()).size() == 1;
    if (explanation.fate() != truth
        && (explanation.fate() == ExplainCalls.Fate.RECLAIMED
            || (still && explanation.fate() != ExplainCalls.Fate.UNDECIDED))) {
      throw new Violation(
          WRONG_ANSWER, id + " is " + truth + ", and explained as " + explanation.fate());
    }
    ExplainCalls.Detachment cut = explanation.detachment();
    if (cut.cause() == ExplainCalls.Cause.CUT_OFF
        && !(dropped(graph.get(cut.parent()), cut.top(), cut.commit())
            && (!still || undoes(cut, id)))) {
      throw new Violation(WRONG_ANSWER, id + " is wrongly explained by " + cut);
    }
    if (still
        && life != null
        && cut.commit() != 0
        && cut.commit() != life.orphanedAt
        && cut.commit() != oracle.verdicts().markOf(id)) {
      throw new Violation(
          WRONG_ANSWER, id + " was detached by " + life.orphanedAt + ", not by " + cut);
    }
    if (cut.cause() == ExplainCalls.Cause.NEVER_LINKED
        && graph.get(cut.top()).versions().getFirst().tid() != cut.commit()) {
      throw new Violation(WRONG_ANSWER, id + " is wrongly said to hang from an upload: " + cut);
    }
  }

  public void audit(AuditCalls.Findings findings) {
    long tid = findings.tid();
    long objects =
        graph.all().stream()
            .filter(life -> life.at(tid).isPresent() && !life.wasReclaimedBy(tid))
            .count();
    int reachable = graph.reachableAt(tid).size();
    long faults =
        findings.missedOrphans()
            + findings.danglingReferences()
            + findings.indexMismatches()
            + findings.replicaMismatches()
            + findings.examples().size();
    if (faults != 0 || findings.reachable() != reachable || findings.objects() != objects) {
      throw new Violation(
          UNCLEAN_AUDIT,
          findings + "; " + reachable + " of " + objects + " objects were reachable");
    }
  }

  static boolean dropped(Life parent, long child, long commit) {
    return parent.at(commit - 1).filter(before -> before.refs().contains(child)).isPresent()
        && !parent.at(commit).orElseThrow().refs().contains(child);
  }

  private boolean undoes(ExplainCalls.Detachment cut, long id) {
    return graph.isReachable(cut.parent()) && graph.reach(List.of(cut.top())).contains(id);
  }

  private boolean isCurrent(Asked asked, long tid) {
    return tid >= oracle.window().commitAt(asked.known()) && tid <= oracle.position();
  }

  /** An answer that shows part of an Execute must show all of it, and of those before it. */
  private long newestExecute(Api.Snapshot snapshot) {
    long newest = 0;
    for (StoreCalls.Stored object : snapshot.objects()) {
      Life life = graph.find(object.id());
      if (object.state() == StoreCalls.State.RECLAIMED && life != null && life.isReclaimed()) {
        newest = Math.max(newest, life.reclaimedAt);
      }
    }
    return newest;
  }

  /** An object that was reclaimed by {@code goneBy} must show as such. */
  private void checkObject(StoreCalls.Stored object, long tid, long goneBy) {
    Life life = graph.find(object.id());
    Optional<Life.Version> version = life == null ? Optional.empty() : life.at(tid);
    boolean right =
        switch (object.state()) {
          case ABSENT -> version.isEmpty();
          case RECLAIMED -> life != null && life.isReclaimed();
          case PRESENT ->
              life != null
                  && !life.wasReclaimedBy(goneBy)
                  && version.filter(it -> matches(it, object)).isPresent();
        };
    if (!right) {
      throw new Violation(
          WRONG_ANSWER,
          "at %d, %d shows as %s with version %d; it is %s"
              .formatted(
                  tid,
                  object.id(),
                  object.state(),
                  object.version(),
                  version.map(it -> it.tid() + " " + it.refs())));
    }
    if (object.state() == StoreCalls.State.RECLAIMED) {
      if (graph.reachableAt(tid).contains(object.id())) {
        throw new Violation(
            RECLAIMED_IN_WINDOW,
            object.id() + " is reachable at " + tid + ", and unreadable there");
      }
      seenGone = Math.max(seenGone, graph.get(object.id()).reclaimedAt);
    }
  }

  private static boolean matches(Life.Version version, StoreCalls.Stored object) {
    return version.tid() == object.version()
        && version.refs().equals(Graph.list(object.refs()))
        && Arrays.equals(version.body(), object.body());
  }
}
