package winnow.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import winnow.ledger.feed.ChangePage;
import winnow.ledger.feed.DropHistory;
import winnow.ledger.feed.FeedCalls;
import winnow.ledger.leader.Leader;
import winnow.ledger.leader.window.PruningFloor;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.LedgerTable;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Keeping;
import winnow.model.log.Write;
import winnow.model.message.ActivityCalls;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.MarkCalls;
import winnow.model.message.Request;
import winnow.model.message.UndoCalls;
import winnow.runtime.Addressing;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

/**
 * Answers the {@link UndoCalls}, relinks, reads of parts and of marks, {@link CommitLists} and
 * {@link ActivityAnswers}, which need a member's table.
 */
final class UndoAnswers {
  // What an answer about a commit's dropped references takes, as it is read, built and sent.
  private static final long BYTES_A_PARENT = 200;
  private static final long BYTES_A_REF = 32;

  private final Loop loop;

  private UndoAnswers(Loop loop) {
    this.loop = loop;
  }

  /** {@code leader} throws Unavailable unless this member leads. */
  static void serve(Host host, Loop loop, Supplier<Leader> leader, Supplier<LedgerTable> current) {
    UndoAnswers answers = new UndoAnswers(loop);
    Router router = new Router(host.network(loop), host.addressing(), leader, current);
    router.serve(UndoCalls.GetWritten.class, UndoCalls.GetWritten::need, answers::written);
    router.serve(PartCalls.GetPart.class, _ -> 0, (_, request) -> leader.get().readPart(request));
    router.serve(PartCalls.GetIds.class, _ -> 0, (_, request) -> leader.get().readIds(request));
    CommitLists lists = new CommitLists(loop);
    router.serve(FeedCalls.ListCommits.class, FeedCalls.ListCommits::through, lists::list);
    router.serve(FeedCalls.GetMetadata.class, FeedCalls.GetMetadata::need, lists::metadata);
    ActivityAnswers activity = new ActivityAnswers(loop);
    router.serve(ActivityCalls.Search.class, _ -> 0, activity::search);
    router.serve(ActivityCalls.Look.class, _ -> 0, activity::look);
    router.serve(UndoCalls.GetKept.class, UndoCalls.GetKept::need, answers::kept);
    router.serve(
        UndoCalls.GetReclaimedThrough.class,
        UndoCalls.GetReclaimedThrough::need,
        (table, _) -> forgottenThrough(table.state()));
    router.serve(UndoCalls.GetDropped.class, UndoCalls.GetDropped::tid, answers::dropped);
    router.serve(UndoCalls.GetMoves.class, UndoCalls.GetMoves::tid, answers::moves);
    router.serve(
        UndoCalls.GetDrops.class,
        UndoCalls.GetDrops::need,
        (table, request) -> table.drops().answer(request, loop));
    router.serve(
        LaterWorkCalls.GetLost.class,
        LaterWorkCalls.GetLost::need,
        (table, request) -> table.drops().answer(request, loop));
    router.serve(
        MarkCalls.GetMarks.class,
        MarkCalls.GetMarks::need,
        (table, request) -> table.state().marks().answer(request, table.drops(), loop));
    router.serve(MarkCalls.GetGap.class, _ -> 0, (table, _) -> table.state().marks().gap());
    router.serve(
        CommitCalls.Relink.class,
        _ -> 0,
        (table, request) -> answers.relink(leader.get(), table, request));
  }

  private record Router(
      Network network,
      Addressing addressing,
      Supplier<Leader> leader,
      Supplier<LedgerTable> current) {
    <Q extends Request<R>, R> void serve(
        Class<Q> type, ToLongFunction<Q> need, BiFunction<LedgerTable, Q, R> answer) {
      addressing.guard(type, (caller, _) -> leader.get().requireInformed(caller));
      network.serve(
          type,
          request -> {
            LedgerTable table = current.get();
            if (table.state().position() < need.applyAsLong(request)) {
              throw new Unavailable(
                  "this member's log has not reached TID " + need.applyAsLong(request));
            }
            return table.damage().guard(() -> answer.apply(table, request));
          });
    }
  }

  /** It holds one page at a time, of the feed or of the history of drops. */
  private UndoCalls.Written written(LedgerTable table, UndoCalls.GetWritten request) {
    long tid = request.tid();
    if (isInWindow(table, tid)) {
      Optional<long[]> ids = inFeed(table, tid);
      if (isInWindow(table, tid)) {
        return new UndoCalls.Written(ids.isPresent(), false, ids.orElse(new long[0]), false);
      }
    }
    Optional<DropHistory.Drop> kept = keptAt(table, tid);
    if (kept.isPresent()) {
      return new UndoCalls.Written(
          true,
          false,
          kept.get().rewritten(),
          kept.get().unexamined() && PruningFloor.wasNeverLetGo(table.state(), tid));
    }
    Optional<long[]> ids = inFeed(table, tid);
    return new UndoCalls.Written(ids.isPresent(), true, ids.orElse(new long[0]), false);
  }

  private static boolean isInWindow(LedgerTable table, long tid) {
    return tid > table.state().clock().time().oldestSnapshot();
  }

  private Optional<long[]> inFeed(LedgerTable table, long tid) {
    return table.changes().after(tid - 1, loop) instanceof FeedCalls.Found(ChangePage page)
        ? page.commits().stream()
            .filter(commit -> commit.tid() == tid)
            .map(ChangePage.Change::written)
            .findAny()
        : Optional.empty();
  }

  /** The history of drops is whole only for the commits whose versions may be kept. */
  private static UndoCalls.ReclaimedThrough forgottenThrough(LedgerState state) {
    return new UndoCalls.ReclaimedThrough(
        Math.max(state.reclaimedThrough(), state.clock().time().detachesKeptAfter()));
  }

  /** It reads the commit twice, so as to hold nothing while it waits for the answer's memory. */
  private UndoCalls.Dropped dropped(LedgerTable table, UndoCalls.GetDropped request) {
    ServedCall.charge(
        withParents(table, request.tid())
            .filter(drop -> fits(drop, request))
            .map(
                drop -> BYTES_A_PARENT * drop.counts().length + BYTES_A_REF * drop.dropped().length)
            .orElse(0L));
    Optional<DropHistory.Drop> noted = withParents(table, request.tid());
    return new UndoCalls.Dropped(
        noted.isPresent(),
        noted
            .filter(drop -> fits(drop, request))
            .map(drop -> loop.offload(() -> byParent(drop)).await())
            .orElse(List.of()));
  }

  private Optional<DropHistory.Drop> withParents(LedgerTable table, long tid) {
    return table
        .drops()
        .find(tid, loop)
        .filter(drop -> drop.counts().length > 0 && tid > table.state().dropsKeptAfter());
  }

  private static boolean fits(DropHistory.Drop drop, UndoCalls.GetDropped request) {
    return Write.bytes(drop.dropped(), 0) <= request.maxBytes();
  }

  private static List<UndoCalls.Earlier> byParent(DropHistory.Drop drop) {
    List<UndoCalls.Earlier> parents = new ArrayList<>();
    int[] counts = drop.counts();
    for (int i = 0, from = 0; i < counts.length; from += counts[i++]) {
      if (counts[i] > 0) {
        parents.add(
            new UndoCalls.Earlier(
                drop.rewritten()[i],
                UndoCalls.Finding.FOUND,
                Arrays.copyOfRange(drop.dropped(), from, from + counts[i]),
                DroppedLinks.atTheEnd(counts[i]),
                new byte[0]));
      }
    }
    return parents;
  }

  private ReferenceSet moves(LedgerTable table, UndoCalls.GetMoves request) {
    Optional<DropHistory.Drop> noted = table.drops().find(request.tid(), loop);
    return noted.isEmpty()
        ? new ReferenceSet.Builder().build()
        : loop.offload(() -> noted.get().movesOf(IdSet.of(request.ids()))).await();
  }

  /** The answer reads nothing, and has the store keep plain commits' versions too. */
  private UndoCalls.Kept kept(LedgerTable table, UndoCalls.GetKept request) {
    Keeping keeping = table.state().clock().time().keeping();
    long[] kept = Arrays.stream(request.tids()).filter(keeping::mayKeep).toArray();
    return new UndoCalls.Kept(IdSet.of(kept), table.state().position());
  }

  private CommitCalls.Verdict relink(Leader leader, LedgerTable table, CommitCalls.Relink request) {
    return leader.relink(
        request,
        () -> {
          IdSet dropped = table.drops().droppedAfter(request.since(), request.references(), loop);
          ServedCall.discharge();
          return dropped;
        });
  }

  private Optional<DropHistory.Drop> keptAt(LedgerTable table, long tid) {
    if (table.lacksOlderDrops()) {
      throw new Unavailable("this member has yet to read the commits of the earlier release");
    }
    return table.state().clock().time().keeping().mayKeep(tid)
        ? table.drops().find(tid, loop)
        : Optional.empty();
  }
}
