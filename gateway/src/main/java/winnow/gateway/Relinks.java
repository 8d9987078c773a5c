package winnow.gateway;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import winnow.gateway.rescue.CommitTops;
import winnow.gateway.rescue.LinkWatch;
import winnow.gateway.rescue.RescueReads;
import winnow.model.Ids;
import winnow.model.ReferenceSet;
import winnow.model.SortedIds;
import winnow.model.message.Api;
import winnow.model.message.ExplainCalls;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;

/** Appends references to one parent, for {@link Rescues}. In a fiber. */
record Relinks(RescueReads reads, long parentId) {
  private static final int TRIES = 20;

  private record Round(long version, boolean isLast) {}

  long link(RescueCall call, long[] ids, List<Consumer<Stored>> checks) {
    IntFunction<Long> attempt =
        overtaken -> {
          reads.refuseUnlessPresent(ids);
          return tryRelink(call, ids, checks, overtaken);
        };
    return call.once(() -> untilTaken(attempt), made -> made);
  }

  /** {@code calls} gives the call of each round. */
  long linkTops(long commit, IntFunction<RescueCall> calls) {
    Round last = new Round(0, false);
    for (int round = 0; !last.isLast(); round++) {
      RescueCall call = calls.apply(round);
      long before = last.version();
      try {
        last =
            call.once(
                () -> untilTaken(overtaken -> tryTops(call, commit, before, overtaken)),
                tid -> new Round(tid, false));
      } catch (Refusal refusal) {
        throw before == 0 ? refusal : partlyLinked(before, refusal);
      }
    }
    return last.version();
  }

  private static <T> T untilTaken(IntFunction<T> attempt) {
    return RescueCall.untilTaken(TRIES, attempt, last -> last);
  }

  /** {@code before} is the parent's version after the last round, or 0. */
  private Round tryTops(RescueCall call, long commit, long before, int overtaken) {
    reads.refuseIfBodiesHoldIds();
    CommitTops tops = CommitTops.find(reads, commit, before == 0 ? commit : Long.MAX_VALUE);
    if (tops.ids().length == 0 && before == 0) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "nothing waits in the trash under commit %d. %s"
              .formatted(commit, whyNone(commit, tops)));
    }
    if (tops.ids().length == 0) {
      return new Round(before, true);
    }
    if (parentId != Ids.ROOT
        && reads.database().explain(parentId).fate() == ExplainCalls.Fate.DETACHED) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "the parent %d is detached, so it would keep nothing. Choose one that the root reaches"
              .formatted(parentId),
          parentId);
    }
    long version = tryRelink(call, tops.ids(), List.of(), overtaken);
    if (version == before) {
      throw new Refusal(Refusal.Code.INVALID, "the root does not reach " + parentId, parentId);
    }
    return new Round(version, tops.reachAll());
  }

  private String whyNone(long commit, CommitTops tops) {
    if (tops.standIn() != 0) {
      return CommitTops.describeStandIn(commit, tops.standIn());
    }
    return "Whatever it detached has been linked again, or reclaimed"
        + (reads.database().evidence().knowsStandIns()
            ? ""
            : ", or else waits under a rebuild's TID in preview");
  }

  private Refusal partlyLinked(long version, Refusal refusal) {
    return reads.mayPassWithMore(refusal)
        ? refusal
        : new Refusal(
            refusal.code(),
            "some tops are linked as of TID %d, but the trash may list more: %s"
                .formatted(version, refusal.getMessage()),
            refusal.ids());
  }

  private long tryRelink(
      RescueCall call, long[] ids, List<Consumer<Stored>> checks, int overtaken) {
    reads.refuseIfBodiesHoldIds();
    Stored parent = reads.parents(new long[] {parentId}, 0).getFirst();
    if (parent.state() == StoreCalls.State.RECLAIMED) {
      throw new Refusal(
          Refusal.Code.RECLAIMED, "the parent " + parentId + " was reclaimed", parentId);
    }
    if (parent.state() == StoreCalls.State.ABSENT) {
      throw new Refusal(
          Refusal.Code.INVALID, "the parent " + parentId + " does not exist", parentId);
    }
    long[] present = SortedIds.of(parent.refs());
    long[] lacking =
        Arrays.stream(ids).filter(id -> Arrays.binarySearch(present, id) < 0).toArray();
    if (lacking.length == 0) {
      // Another attempt may have made it since this one began, and the parent been saved again.
      return call.madeAt().orElse(parent.version());
    }
    checks.forEach(check -> check.accept(parent));
    List<Api.Put> puts =
        checks.isEmpty()
            ? List.of()
            : List.of(
                new Api.Put(
                    parentId,
                    parent.version(),
                    Longs.concat(parent.refs(), lacking),
                    parent.body()));
    List<Api.Edit> edits =
        checks.isEmpty() ? List.of(new Api.Edit(parentId, lacking, new long[0])) : List.of();
    // An edit names no version, so only the watch notices if one of the other ids is dropped.
    ReferenceSet.Builder links = new ReferenceSet.Builder();
    links.add(parentId, ids);
    return call.commit(
        new LinkWatch(reads, call.since).guard(puts, edits, links.build(), overtaken));
  }
}
