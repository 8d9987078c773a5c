package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.CONFLICTING_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.DANGLING_REFERENCE;
import static winnow.simulator.oracle.Violation.Kind.LOST_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.STUCK;
import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;

/**
 * Judges prepared transactions: their locks, what they keep from sweeps, and their leases. It goes
 * by what the client sent, and not by the ids that the log's record lists.
 */
final class TwoSteps {
  /**
   * On the log's clock. Several leaders in a row may each tick, and then fall before they end it.
   */
  private static final long OVERDUE_MS = 5_000;

  private static final class Prepared {
    final Api.Transaction transaction;
    final long sinceMs;

    long untilMs;
    long pausedMs;

    Prepared(Api.Transaction transaction, LedgerRecord.Prepared record) {
      this.transaction = transaction;
      sinceMs = record.sinceMs();

      untilMs = record.untilMs();
    }
  }

  private final Graph graph;
  private final Map<RequestKey, Prepared> open = new LinkedHashMap<>();
  private final Map<String, Prepared> ever = new HashMap<>();

  /** Request ids that a client has given up. */
  private final Set<String> givenUp = new HashSet<>();

  /** Those that the log or an answer has shown to be aborted. */
  private final Set<String> aborted = new HashSet<>();

  private final StagedLeases parts = new StagedLeases();
  private long clockMs;

  TwoSteps(Graph graph) {
    this.graph = graph;
  }

  boolean isIdle() {
    return open.isEmpty() && parts.isIdle();
  }

  StagedLeases parts() {
    return parts;
  }

  void staged(LedgerRecord.Staged record) {
    String id = parts.idOf(record.request()).orElseThrow();
    if (aborted.contains(id) || wasPrepared(id)) {
      throw new Violation(
          CONFLICTING_COMMIT, id + " gains a part after it was aborted or prepared");
    }
    parts.staged(id, record);
  }

  boolean wasPrepared(String requestId) {
    return ever.containsKey(requestId);
  }

  boolean wasPrepared(Api.Transaction transaction) {
    Prepared prepared = ever.get(transaction.requestId());
    return prepared != null && prepared.transaction.equals(transaction);
  }

  void abortSent(String requestId) {
    givenUp.add(requestId);
  }

  void prepared(Api.Transaction transaction, LedgerRecord.Prepared record) {
    requireFreeToPass(transaction);
    Set<Long> written = written(transaction);
    for (long id : named(transaction)) {
      if (!written.contains(id) && transaction.checks().stream().noneMatch(it -> it.id() == id)) {
        Life life = graph.find(id);
        if (life == null || life.isReclaimed()) {
          throw new Violation(
              DANGLING_REFERENCE,
              transaction.requestId() + " is prepared with a link to the missing " + id);
        }
      }
    }
    Prepared prepared = new Prepared(transaction, record);
    open.put(record.commit().request().withoutContent(), prepared);
    ever.put(transaction.requestId(), prepared);

    parts.end(transaction.requestId());
  }

  void committed(Api.Transaction transaction, RequestKey key) {
    parts.end(transaction.requestId());
    Prepared finished = open.remove(key.withoutContent());
    if (finished == null) {
      requireFreeToPass(transaction);
    } else if (!finished.transaction.equals(transaction)
        || aborted.contains(transaction.requestId())) {
      throw new Violation(
          CONFLICTING_COMMIT, transaction.requestId() + " commits, and not as it stands prepared");
    }
  }

  void renewed(LedgerRecord.Renewed record) {
    boolean pause = GatewaySilence.givesTimeBack(record);
    if (parts.renewed(record.request(), record.untilMs(), pause, clockMs + OVERDUE_MS)) {
      return;
    }
    Prepared prepared = open.get(record.request().withoutContent());
    if (prepared != null && pause) {
      // The leader gives back time without a gateway, which cannot be more than has passed.
      prepared.pausedMs =
          Math.min(
              prepared.pausedMs + record.untilMs() - prepared.untilMs,
              clockMs - prepared.sinceMs + OVERDUE_MS);
    }
    if (prepared == null
        || record.untilMs() < prepared.untilMs
        || record.untilMs() > prepared.sinceMs + prepared.pausedMs + Api.MAX_LEASE_MS) {
      throw new Violation(WRONG_ANSWER, record + " shortens a lease, overdraws it, or has none");
    }
    prepared.untilMs = record.untilMs();
  }

  void aborted(LedgerRecord.Aborted record) {
    Prepared prepared = open.remove(record.request().withoutContent());
    if (prepared != null) {
      aborted(prepared.transaction.requestId(), prepared.untilMs);
    }
    parts.idOf(record.request()).ifPresent(id -> aborted(id, parts.end(id)));
  }

  private void aborted(String id, long leaseEndMs) {
    if (clockMs < leaseEndMs && !givenUp.contains(id)) {
      throw new Violation(LOST_COMMIT, id + " is aborted unasked, inside its lease");
    }
    aborted.add(id);
  }

  void tick(long nowMs) {
    clockMs = nowMs;
    parts.requireNoneEndedBefore(nowMs - OVERDUE_MS);
    for (Prepared prepared : open.values()) {
      if (nowMs > prepared.untilMs + OVERDUE_MS) {
        throw new Violation(
            STUCK, prepared.transaction.requestId() + " is prepared long past its lease");
      }
    }
  }

  void checkExecute(Set<Long> members) {
    for (Prepared prepared : open.values()) {
      if (!Collections.disjoint(graph.reach(named(prepared.transaction)), members)) {
        throw new Violation(
            DANGLING_REFERENCE,
            "some of %s are reclaimed, and the prepared %s needs them"
                .formatted(members, prepared.transaction.requestId()));
      }
    }
  }

  /** The question was put at {@code askedMs} of the log's clock. */
  void toldPrepared(Api.Transaction transaction, long askedMs, long leaseMs, long remainingMs) {
    Prepared prepared = ever.get(transaction.requestId());
    if (prepared == null || !wasPrepared(transaction)) {
      throw new Violation(
          LOST_COMMIT, transaction.requestId() + " is said to be prepared, and the log lacks it");
    }
    long owedMs = Math.min(askedMs + leaseMs, prepared.sinceMs + Api.MAX_LEASE_MS);
    if (prepared.untilMs < Math.max(owedMs, askedMs + remainingMs - 1)) {
      throw new Violation(
          WRONG_ANSWER,
          transaction.requestId() + " has a shorter lease than it asked for, or was told");
    }
  }

  /** For a request id under which nothing has committed. */
  void toldAborted(String requestId) {
    if (!aborted.contains(requestId) && (wasPrepared(requestId) || !givenUp.contains(requestId))) {
      throw new Violation(WRONG_ANSWER, requestId + " is said to be aborted, and is not");
    }
    aborted.add(requestId);
  }

  private void requireFreeToPass(Api.Transaction transaction) {
    String id = transaction.requestId();
    if (aborted.contains(id) || wasPrepared(id)) {
      throw new Violation(
          CONFLICTING_COMMIT, id + " is taken, though it was aborted or prepared before");
    }
    for (Prepared holder : open.values()) {
      if (!Collections.disjoint(written(holder.transaction), locked(transaction))
          || !Collections.disjoint(locked(holder.transaction), written(transaction))) {
        throw new Violation(
            CONFLICTING_COMMIT, id + " passes the locks of " + holder.transaction.requestId());
      }
    }
  }

  private static Set<Long> written(Api.Transaction transaction) {
    Set<Long> ids = new TreeSet<>(transaction.writes().stream().map(Api.Put::id).toList());
    transaction.edits().forEach(edit -> ids.add(edit.id()));
    return ids;
  }

  static Set<Long> locked(Api.Transaction transaction) {
    Set<Long> ids = written(transaction);
    transaction.checks().forEach(check -> ids.add(check.id()));
    return ids;
  }

  private static List<Long> named(Api.Transaction transaction) {
    Set<Long> ids = locked(transaction);
    ids.addAll(referents(transaction));
    return List.copyOf(ids);
  }

  static Set<Long> referents(Api.Transaction transaction) {
    Set<Long> ids = new TreeSet<>();
    transaction.writes().forEach(put -> ids.addAll(Graph.list(put.refs())));
    for (Api.Edit edit : transaction.edits()) {
      Graph.list(edit.add()).stream()
          .filter(id -> !Graph.list(edit.drop()).contains(id))
          .forEach(ids::add);
    }
    return ids;
  }
}
