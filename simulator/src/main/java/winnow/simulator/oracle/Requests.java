package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.CONFLICTING_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.LOST_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.REPEATED_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.gateway.Refusal;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Api;

/**
 * Matches what clients sent, and were told, with what the log holds. A commit is recognised by the
 * objects and bodies that it writes, so no two transactions may write the same. One with edits is
 * recognised by its metadata.
 */
final class Requests {
  private record Written(long id, List<Long> refs, ByteBuffer body) {}

  /** The ledger repeats these from its log, with at most one of their ids. */
  private static final Set<Refusal.Code> REMEMBERED =
      EnumSet.of(Refusal.Code.INVALID, Refusal.Code.DANGLING_REFERENCE, Refusal.Code.TOO_LARGE);

  /** How long a request waits for a lock before it is refused. */
  private static final long LOCK_WAIT_MS = 4_000;

  private static final class Fate {
    final Api.Transaction transaction;
    long tid;
    final Set<Refusal.Code> refusals = EnumSet.noneOf(Refusal.Code.class);
    final Set<Long> blamed = new HashSet<>();

    Fate(Api.Transaction transaction) {
      this.transaction = transaction;
    }
  }

  private final Graph graph;
  private final Map<Set<Written>, Fate> byContent = new HashMap<>();
  private final Map<String, Fate> committedById = new HashMap<>();

  private final Map<String, Long> firstSentMs = new HashMap<>();
  private final TwoSteps twoSteps;
  private final LongSupplier trueMs;
  private boolean anyLocks;

  Requests(Graph graph, TwoSteps twoSteps, LongSupplier trueMs) {
    this.graph = graph;
    this.twoSteps = twoSteps;
    this.trueMs = trueMs;
  }

  void sent(Api.Transaction transaction) {
    fate(transaction);
    firstSentMs.putIfAbsent(transaction.requestId(), trueMs.getAsLong());
  }

  void expectLocks() {
    anyLocks = true;
  }

  boolean isPastStaging(String requestId) {
    return committedById.containsKey(requestId) || twoSteps.wasPrepared(requestId);
  }

  void partRefused(Api.Transaction part, Refusal refusal) {
    String requestId = part.requestId();
    if (refusal.code() == Refusal.Code.EXPIRED) {
      ended(requestId, 0);
    } else if (refusal.code() != Refusal.Code.INVALID
        || !isPastStaging(requestId)
        || twoSteps.parts().wasAcknowledged(part)) {
      throw new Violation(
          WRONG_ANSWER, "a part of " + requestId + " is refused: " + refusal.getMessage());
    }
  }

  void prepared(long tid, LedgerRecord.Prepared record, Commit whole) {
    twoSteps.prepared(admitted(tid, graph.withWholeLists(whole)).transaction, record);
  }

  /** An answer to a finish or an abort: the TID of the request id's commit, or 0 for none ever. */
  void ended(String requestId, long tid) {
    Fate fate = committedById.get(requestId);
    if (tid != (fate == null ? 0 : fate.tid)) {
      throw new Violation(
          LOST_COMMIT, "request " + requestId + " is wrongly told that it ended with TID " + tid);
    }
    if (tid == 0) {
      twoSteps.toldAborted(requestId);
    }
  }

  /** Called before the graph shows the commit. */
  void committed(long tid, Commit commit) {
    Fate fate = admitted(tid, commit);
    twoSteps.committed(fate.transaction, commit.request());
    committedById.put(fate.transaction.requestId(), fate);
    fate.tid = tid;
  }

  /** What holds for a commit also holds for a transaction when it is prepared. */
  private Fate admitted(long tid, Commit commit) {
    Set<Written> logged =
        content(
            commit.writes().stream().map(write -> written(write.id(), write.refs(), write.body())));
    Fate fate = byContent.getOrDefault(describedAs(commit.metadata()), byContent.get(logged));
    if (fate == null || !Arrays.equals(fate.transaction.metadata(), commit.metadata())) {
      throw new Violation(CONFLICTING_COMMIT, "no client sent commit " + tid);
    }
    String id = fate.transaction.requestId();
    if (committedById.containsKey(id)) {
      throw new Violation(REPEATED_COMMIT, "request " + id + " commits again at " + tid);
    }
    if (!fate.refusals.isEmpty()) {
      throw new Violation(WRONG_ANSWER, "request " + id + " was refused, and commits at " + tid);
    }
    if (!logged.equals(effectOf(fate.transaction))) {
      throw new Violation(
          CONFLICTING_COMMIT, "request " + id + " has not the effect of its edits at " + tid);
    }
    for (Api.Check check : expectations(fate.transaction)) {
      if (isReclaimed(check.id()) || isStale(check)) {
        throw new Violation(
            CONFLICTING_COMMIT, "request " + id + " commits at " + tid + " despite " + check);
      }
    }
    return fate;
  }

  void acknowledged(Api.Transaction transaction, long tid) {
    long logged = fate(transaction).tid;
    if (logged != tid) {
      throw new Violation(
          LOST_COMMIT,
          "request %s is acknowledged at %d, and the log has it at %d"
              .formatted(transaction.requestId(), tid, logged));
    }
  }

  /** Its ground must hold when the answer comes, unless it only repeats an earlier refusal. */
  void refused(Api.Transaction transaction, Refusal refusal) {
    Fate fate = fate(transaction);
    if (fate.tid != 0) {
      throw new Violation(
          WRONG_ANSWER,
          "request %s committed at %d, and is told %s"
              .formatted(transaction.requestId(), fate.tid, refusal.code()));
    }
    if (refusal.code() == Refusal.Code.EXPIRED) {
      ended(transaction.requestId(), 0);
      return;
    }
    if (twoSteps.wasPrepared(fate.transaction)) {
      throw new Violation(
          WRONG_ANSWER,
          "request " + transaction.requestId() + " was prepared, and is told " + refusal.code());
    }
    boolean repeated =
        !fate.refusals.add(refusal.code())
            && fate.blamed.containsAll(Graph.list(refusal.ids()))
            && REMEMBERED.contains(refusal.code());
    fate.blamed.addAll(Graph.list(refusal.ids()));
    boolean justified =
        switch (refusal.code()) {
          case INVALID ->
              committedById.containsKey(transaction.requestId())
                  || twoSteps.wasPrepared(transaction.requestId())
                  || transaction.edits().stream().anyMatch(edit -> graph.find(edit.id()) == null);
          case TOO_LARGE -> referencesReplacedBy(transaction) > Api.MAX_REPLACED_REFS;
          default ->
              refusal.ids().length > 0
                  && atFault(transaction, refusal.code()).containsAll(Graph.list(refusal.ids()));
        };
    if (!justified && !repeated && !waitedForLocks(transaction, refusal)) {
      throw new Violation(
          WRONG_ANSWER,
          "request %s is wrongly told %s %s: %s"
              .formatted(
                  transaction.requestId(),
                  refusal.code(),
                  Arrays.toString(refusal.ids()),
                  refusal.getMessage()));
    }
  }

  /**
   * Those that wait, or keep their locks after a conflict, are in no record. So any rival will do.
   */
  private boolean waitedForLocks(Api.Transaction transaction, Refusal refusal) {
    long waitedMs = trueMs.getAsLong() - firstSentMs.getOrDefault(transaction.requestId(), 0L);
    if (refusal.code() != Refusal.Code.CONFLICT || !anyLocks || waitedMs < LOCK_WAIT_MS - 1) {
      return false;
    }
    Set<Long> contended = new HashSet<>();
    byContent.values().stream()
        .filter(rival -> !rival.transaction.requestId().equals(transaction.requestId()))
        .forEach(rival -> contended.addAll(TwoSteps.locked(rival.transaction)));
    contended.retainAll(TwoSteps.locked(transaction));
    return refusal.ids().length > 0 && contended.containsAll(Graph.list(refusal.ids()));
  }

  private List<Long> atFault(Api.Transaction transaction, Refusal.Code code) {
    Stream<Api.Check> expected = expectations(transaction).stream();
    return switch (code) {
      case CONFLICT -> expected.filter(this::isStale).map(Api.Check::id).toList();
      case RECLAIMED -> TwoSteps.locked(transaction).stream().filter(this::isReclaimed).toList();
      case DANGLING_REFERENCE ->
          TwoSteps.referents(transaction).stream()
              .filter(id -> graph.find(id) == null || isReclaimed(id))
              .toList();
      default -> List.of();
    };
  }

  private long referencesReplacedBy(Api.Transaction transaction) {
    return transaction.writes().stream()
        .map(put -> graph.find(put.id()))
        .filter(Objects::nonNull)
        .mapToLong(life -> life.newest().refs().size())
        .sum();
  }

  private boolean isReclaimed(long id) {
    Life life = graph.find(id);
    return life != null && life.isReclaimed();
  }

  private boolean isStale(Api.Check check) {
    Life life = graph.find(check.id());
    return check.version() != (life == null ? 0 : life.newest().tid());
  }

  private Fate fate(Api.Transaction transaction) {
    return byContent.computeIfAbsent(
        transaction.edits().isEmpty() ? effectOf(transaction) : describedAs(transaction.metadata()),
        _ -> new Fate(transaction));
  }

  private static Set<Written> describedAs(byte[] metadata) {
    return Set.of(written(-1, new long[0], metadata));
  }

  /** What the transaction would write if it committed now. */
  private Set<Written> effectOf(Api.Transaction transaction) {
    return content(
        Stream.concat(
            transaction.writes().stream().map(put -> written(put.id(), put.refs(), put.body())),
            transaction.edits().stream().map(this::effectOf)));
  }

  private Written effectOf(Api.Edit edit) {
    Life life = graph.find(edit.id());
    if (life == null || life.isReclaimed()) {
      throw new Violation(CONFLICTING_COMMIT, "the missing object " + edit.id() + " is edited");
    }
    List<Long> refs = new ArrayList<>(life.newest().refs());
    for (long id : edit.add()) {
      if (!refs.contains(id)) {
        refs.add(id);
      }
    }
    refs.removeAll(Graph.list(edit.drop()));
    return new Written(edit.id(), refs, ByteBuffer.wrap(life.newest().body()));
  }

  private static List<Api.Check> expectations(Api.Transaction transaction) {
    return Stream.concat(
            transaction.writes().stream().map(put -> new Api.Check(put.id(), put.version())),
            transaction.checks().stream())
        .toList();
  }

  private static Written written(long id, long[] refs, byte[] body) {
    return new Written(id, Graph.list(refs), ByteBuffer.wrap(body));
  }

  private static Set<Written> content(Stream<Written> writes) {
    return writes.collect(Collectors.toSet());
  }
}
