package winnow.simulator.oracle;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import winnow.gateway.Refusal;
import winnow.gateway.Rescues;
import winnow.gateway.commit.ContentHash;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.Order;

/**
 * Matches the undos and relinks that operators sent, and what they were told, with the log. Each
 * call commits at most once, and never if any attempt at it is refused.
 */
public final class RescueOutcomes {
  /** A little less than a ticket lasts. */
  private static final long TICKET_MS = 470_000;

  /** No relink of a commit's tops needs more commits, at a simulation's size. */
  private static final int MOST_ROUNDS = 4;

  /** All attempts with one ticket. */
  public final class Call {
    private final String name;
    private final long since;
    private final Consumer<List<Write>> checkWrites;
    private final Predicate<Refusal> isJustified;
    private final long askedMs = clockMs;
    private boolean made;
    private boolean refused;

    private Call(
        String name,
        long since,
        Consumer<List<Write>> checkWrites,
        Predicate<Refusal> isJustified) {
      this.name = name;
      this.since = since;
      this.checkWrites = checkWrites;
      this.isJustified = isJustified;
    }

    public void refused(Refusal refusal) {
      if (refusal.code() == Refusal.Code.FORGOTTEN
          && (since < recoveredAt || clockMs - askedMs > TICKET_MS)) {
        return;
      }
      boolean blamesTicket = refusal.code() == Refusal.Code.CONFLICT && refusal.ids().length == 0;
      require(
          !made && (blamesTicket ? isSpent() : isJustified.test(refusal)),
          name + " is wrongly told " + refusal.code() + ": " + refusal.getMessage());
      refused = true;
    }

    /** The answer of the attempt that was refused first may have been lost. */
    private boolean isSpent() {
      return barred.contains(keyOf(name)) || clockMs - askedMs > TICKET_MS;
    }

    private void committed(Commit commit) {
      require(!made, name + " commits again");
      require(!refused, name + " was refused, and commits");
      checkWrites.accept(commit.writes());
      made = true;
    }
  }

  private final Graph graph;

  private final RescueEffects effects;
  private final RescueRefusals refusals;
  private final Map<RequestKey, Call> calls = new HashMap<>();
  private final Set<RequestKey> barred = new HashSet<>();
  private boolean bodiesHoldIds;

  private long clockMs;

  private long recoveredAt;

  RescueOutcomes(Graph graph) {
    this.graph = graph;

    effects = new RescueEffects(graph);
    refusals = new RescueRefusals(graph);
  }

  public void declared() {
    bodiesHoldIds = true;
  }

  public Call undo(Order.Ticket ticket, Api.Undo undo) {
    long since = ticket.position();
    return call(
        Rescues.requestId(ticket, undo),
        since,
        writes -> checkUndo(writes, undo, since),
        refusal ->
            (isForDeclaration(refusal)
                    && (undo.linksOnly() || refusals.namesOnlyReclaimed(refusal)))
                || refusals.justify(undo, since, refusal));
  }

  public Call relink(Order.Ticket ticket, long[] ids, long parent) {
    long since = ticket.position();
    return call(
        Rescues.requestId(ticket, ids, parent),
        since,
        writes -> checkRelink(writes, parent, ids, since),
        refusal -> isForDeclaration(refusal) || refusals.justifyForRelink(parent, since, refusal));
  }

  /** Returns the judge of its refusals. */
  public Consumer<Refusal> relinkCommit(Order.Ticket ticket, long commit, long parent) {
    long since = ticket.position();
    List<Call> rounds =
        IntStream.range(0, MOST_ROUNDS)
            .mapToObj(
                round ->
                    call(
                        Rescues.requestId(ticket, commit, parent, round),
                        since,
                        writes ->
                            checkRelink(writes, parent, writes.getFirst().diff().added(), since),
                        refusal ->
                            isForDeclaration(refusal)
                                || refusals.justifyForTops(commit, parent, since, refusal)))
            .toList();
    return refusal ->
        rounds.stream().filter(call -> !call.made).findFirst().orElseThrow().refused(refusal);
  }

  private void checkRelink(List<Write> writes, long parent, long[] ids, long since) {
    Write write = writes.getFirst();
    require(
        writes.size() == 1 && write.id() == parent && effects.adds(write, Graph.list(ids)),
        "a relink under " + parent + " writes something else");
    requireNoDropTakenBack(writes, since);
    requireNoDeleteTakenBack(writes, since);
  }

  public void logged(Entry entry) {
    if (entry.record() instanceof Notice.Tick tick) {
      clockMs = tick.clockMs();
      refusals.windowEndsAt(tick.oldestSnapshot());
    } else if (entry.record() instanceof LedgerRecord.Rebuilt built) {
      refusals.indexBuiltFrom(built.base());
    } else if (entry.record() instanceof LedgerRecord.Epoch) {
      recoveredAt = entry.tid();
    } else if (entry.record() instanceof LedgerRecord.Aborted aborted) {
      barred.add(aborted.request().withoutContent());
    }
  }

  /** Called before the graph shows the commit. Returns whether it is that of a call. */
  boolean committed(Commit commit) {
    Call call = calls.get(commit.request().withoutContent());
    if (call != null) {
      call.committed(commit);
    }
    return call != null;
  }

  private Call call(
      String requestId, long since, Consumer<List<Write>> check, Predicate<Refusal> isJustified) {
    return calls.computeIfAbsent(
        keyOf(requestId), _ -> new Call(requestId, since, check, isJustified));
  }

  private static RequestKey keyOf(String requestId) {
    return new ContentHash(0).key(requestId).withoutContent();
  }

  private void checkUndo(List<Write> writes, Api.Undo undo, long since) {
    long tid = undo.tid();
    String name = "the undo of " + tid;
    if (undo.linksOnly()) {
      requireNoDropTakenBack(writes, Math.min(tid, since));
      requireNoDeleteTakenBack(writes, since);
      requireNoDeleteOfAMoveTakenBack(writes, tid, since);
      require(effects.restoreLinks(writes, undo, since), name + " puts back other links");
      return;
    }
    require(effects.restoreVersions(writes, tid, since), name + " restores other versions");
    List<Long> orphaned = new LaterWork(graph).orphanedByUndoOf(tid);
    require(undo.despiteLaterWork() || orphaned.isEmpty(), name + " cuts off " + orphaned);
  }

  private void requireNoDropTakenBack(List<Write> writes, long after) {
    for (Write write : writes) {
      require(
          Collections.disjoint(
              Graph.list(write.diff().added()),
              LaterWork.droppedAfter(graph.get(write.id()), after)),
          "a rescue takes back a later drop from " + write.id());
    }
  }

  /** An orphan that has lost any reference since the ticket may have been deleted on purpose. */
  private void requireNoDeleteTakenBack(List<Write> writes, long since) {
    for (Write write : writes) {
      for (long id : write.diff().added()) {
        require(
            graph.isReachable(id) || !RescueRefusals.wasDropped(id, graph.all(), since),
            "a rescue takes back a later drop of " + id);
      }
    }
  }

  private void requireNoDeleteOfAMoveTakenBack(List<Write> writes, long tid, long since) {
    for (Write write : writes) {
      for (long id : write.diff().added()) {
        require(
            !new LaterWork(graph).staysAwayFromItsNewPlaces(id, tid, since),
            "a rescue puts back " + id + ", which was dropped at its new place");
      }
    }
  }

  private boolean isForDeclaration(Refusal refusal) {
    return bodiesHoldIds && refusal.code() == Refusal.Code.INVALID;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(Violation.Kind.WRONG_ANSWER, otherwise);
    }
  }
}
