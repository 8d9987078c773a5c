package winnow.gateway;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import winnow.gateway.rescue.CommitTops;
import winnow.gateway.rescue.LinkWatch;
import winnow.gateway.rescue.RepeatedUndo;
import winnow.gateway.rescue.RescueCommit;
import winnow.gateway.rescue.RescueReads;
import winnow.gateway.rescue.UndoPlanner;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceSet;
import winnow.model.SortedIds;
import winnow.model.message.Api;
import winnow.model.message.ExplainCalls;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;

/**
 * Makes the commits with which an operator takes a mistake back: an undo, or a relink.
 *
 * <p>Such a call may arrive twice, or long after its sender gave up. Attempts with one ticket share
 * a request id, so at most one commits, and that id is barred before any of them is refused. An
 * undo of whole objects names their versions, so it cannot overwrite anything newer. One that only
 * adds references takes back no delete that came after its ticket: see {@link LinkWatch}.
 */
public final class Rescues {
  private static final int RELINK_TRIES = 20;

  /** Within the ten minutes for which the ledger knows a request id and a dropped reference. */
  private static final long TICKET_MS = 480_000;

  /** With these, a commit is refused because of what has happened since it was worked out. */
  private static final Set<Refusal.Code> OVERTAKEN =
      Set.of(Refusal.Code.CONFLICT, Refusal.Code.RECLAIMED, Refusal.Code.DANGLING_REFERENCE);

  private final Database database;
  private final RescueReads reads;

  /** A call that brought none keeps this one if it is run again, as after an election. */
  private Optional<Order.Ticket> ownTicket = Optional.empty();

  /** For one call. Only a fiber of the database's loop may use it. */
  public Rescues(Database database) {
    this(new RescueReads(database, Api.MAX_COMMIT_BYTES));
  }

  private Rescues(RescueReads reads) {
    this.reads = reads;
    database = reads.database();
  }

  /** Makes a call, or gives nothing if its objects have more than {@code maxBytes}. */
  public static <T> Optional<T> within(
      Database database, long maxBytes, Function<Rescues, T> call) {
    RescueReads reads = new RescueReads(database, maxBytes);
    try {
      return Optional.of(call.apply(new Rescues(reads)));
    } catch (Refusal refusal) {
      if (reads.mayPassWithMore(refusal)) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  public static String requestId(Order.Ticket ticket, Api.Undo undo) {
    return "relink/undo/%d/%d/%b%s"
        .formatted(
            ticket.nonce(),
            undo.tid(),
            undo.linksOnly(),
            undo.despiteLaterWork() ? "/despite" : "");
  }

  /** Only a relink with all the same ids is a repeat. */
  public static String requestId(Order.Ticket ticket, long[] ids, long parent) {
    long allIds =
        Arrays.stream(ids).reduce((sum, id) -> HashCommon.murmurHash3(~sum) + id).orElseThrow();
    return "relink/%d/%d/%d".formatted(ticket.nonce(), allIds, parent);
  }

  /** For the commits of a {@link #relinkCommit}, which are counted from 0. */
  public static String requestId(Order.Ticket ticket, long commit, long parent, int round) {
    return "relink/tops/%d/%d/%d/%d".formatted(ticket.nonce(), commit, parent, round);
  }

  /**
   * Appends the references that a parent lacks. Returns a version of the parent that has them all.
   *
   * @param checks each sees the very version that gets them, and may refuse. If there are none, the
   *     relink is an edit, which other edits of the parent cannot hold up
   */
  public long relink(
      Optional<Order.Ticket> brought, long[] ids, long parent, List<Consumer<Stored>> checks) {
    Order.Ticket ticket = brought.orElseGet(this::ownTicket);
    Call call = new Call(requestId(ticket, ids, parent), ticket, brought.isPresent());
    return call.once(
        () ->
            untilTaken(
                RELINK_TRIES,
                overtaken -> tryRelink(call, ids, parent, checks, overtaken),
                last -> last),
        made -> made);
  }

  /**
   * Links the tops of all that waits under a commit's mark. Returns a version of the parent that
   * has them all. A large detach takes another commit for whatever its first tops did not reach.
   */
  public long relinkCommit(Optional<Order.Ticket> brought, long commit, long parent) {
    Order.Ticket ticket = brought.orElseGet(this::ownTicket);
    long version = 0;
    for (int round = 0; ; round++) {
      Call call = new Call(requestId(ticket, commit, parent, round), ticket, brought.isPresent());
      long before = version;
      Round made;
      try {
        made =
            call.once(
                () ->
                    untilTaken(
                        RELINK_TRIES,
                        overtaken -> tryTops(call, commit, parent, before, overtaken),
                        last -> last),
                tid -> new Round(tid, false));
      } catch (Refusal refusal) {
        throw before == 0 ? refusal : partlyLinked(before, refusal);
      }
      if (made.isLast()) {
        return made.version();
      }
      version = made.version();
    }
  }

  /**
   * Makes one commit that gives each object which an earlier one rewrote its earlier body and
   * references, or else puts back just the references that it dropped.
   */
  public Api.Undone undo(Optional<Order.Ticket> brought, Api.Undo undo) {
    if (undo.linksOnly() && brought.isEmpty()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "an undo of links needs a ticket, so that a late copy of it cannot undo a later detach. Get one from /v1/ticket, and send it as 'ticket'");
    }
    Order.Ticket ticket = brought.orElseGet(this::ownTicket);
    Call call = new Call(requestId(ticket, undo), ticket, brought.isPresent());
    UndoPlanner planner = UndoPlanner.of(reads, undo, ticket.position());
    return call.once(
        () ->
            untilTaken(
                planner.tries(),
                overtaken -> tryUndo(call, undo, planner.plan(overtaken)),
                planner::giveUp),
        new RepeatedUndo(reads, undo)::madeAt);
  }

  /** What that undo would do now, or its refusal. It changes nothing. */
  public Api.UndoPlan plan(Api.Undo undo) {
    return Gateway.refusing(
        () -> describe(undo, UndoPlanner.of(reads, undo, database.evidence().position()).plan(0)));
  }

  private Order.Ticket ownTicket() {
    ownTicket = Optional.of(ownTicket.orElseGet(database::backdatedTicket));
    return ownTicket.orElseThrow();
  }

  private record Round(long version, boolean isLast) {}

  /** {@code before} is the parent's version after the last round, or 0. */
  private Round tryTops(Call call, long commit, long parent, long before, int overtaken) {
    reads.refuseIfBodiesHoldIds();
    if (!database.evidence().isUpgraded()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "the tops of a commit can be linked once the upgrade is finalized. Until then, relink them by their ids");
    }
    CommitTops tops = CommitTops.find(reads, commit, before == 0 ? commit : Long.MAX_VALUE);
    if (tops.ids().length == 0 && before == 0) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "nothing waits in the trash under commit %d. Whatever it detached has been linked again, or reclaimed"
              .formatted(commit));
    }
    if (tops.ids().length == 0) {
      return new Round(before, true);
    }
    if (parent != Ids.ROOT && database.explain(parent).fate() == ExplainCalls.Fate.DETACHED) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "the parent %d is detached, so it would keep nothing. Choose one that the root reaches"
              .formatted(parent),
          parent);
    }
    long version = tryRelink(call, tops.ids(), parent, List.of(), overtaken);
    if (version == before) {
      throw new Refusal(Refusal.Code.INVALID, "the root does not reach " + parent, parent);
    }
    return new Round(version, tops.reachAll());
  }

  private Refusal partlyLinked(long version, Refusal refusal) {
    return reads.mayPassWithMore(refusal)
        ? refusal
        : new Refusal(
            refusal.code(),
            "some tops are linked as of TID %d, but 'preview' may list more: %s"
                .formatted(version, refusal.getMessage()),
            refusal.ids());
  }

  private long tryRelink(
      Call call, long[] ids, long parentId, List<Consumer<Stored>> checks, int overtaken) {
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

  private Api.Undone tryUndo(Call call, Api.Undo undo, UndoPlanner.Plan plan) {
    Api.UndoPlan effect = describe(undo, plan);
    if (effect.written().length > 0) {
      return effect.madeAt(call.commit(plan.commit()));
    }
    long now = database.versions(new long[0], 0).tid();
    OptionalLong made = call.madeAt();
    return made.isPresent()
        ? new RepeatedUndo(reads, undo).madeAt(made.getAsLong())
        : effect.madeAt(now);
  }

  private Api.UndoPlan describe(Api.Undo undo, UndoPlanner.Plan plan) {
    long[] written = plan.commit().written();
    IdSet leftOut = IdSet.of(database.evidence().writtenBy(undo.tid())).without(IdSet.of(written));
    IdSet reclaimed = reads.reclaimedAmong(leftOut.toArray());
    reclaimed.addAll(plan.gone());
    long[] unlinked = plan.commit().checks().stream().mapToLong(Api.Check::id).toArray();
    return new Api.UndoPlan(
        written, reclaimed.toArray(), unlinked, plan.skipped().toArray(), plan.inBoth().toArray());
  }

  private static <T> T untilTaken(
      int tries, IntFunction<T> attempt, UnaryOperator<Refusal> giveUp) {
    for (int overtaken = 0; ; overtaken++) {
      try {
        return attempt.apply(overtaken);
      } catch (Overtaken e) {
        if (overtaken + 1 == tries) {
          throw giveUp.apply(e.refusal);
        }
      }
    }
  }

  /** A commit was refused, but one that is worked out again may be taken. */
  private static final class Overtaken extends RuntimeException {
    final Refusal refusal;

    Overtaken(Refusal refusal) {
      super(null, refusal, false, false);
      this.refusal = refusal;
    }
  }

  /** All attempts with one ticket and one content, on any gateway. */
  private final class Call {
    final String requestId;
    final long since;

    /** No attempt had this request id before this position. */
    private final long after;

    Call(String requestId, Order.Ticket ticket, boolean isBrought) {
      this.requestId = requestId;
      since = ticket.position();
      long now = database.newTicket().position();
      // It would never grow too old, and so outlast the ledger's memory of its request id.
      if (since > now) {
        throw new Refusal(Refusal.Code.INVALID, "the ticket is not of this database");
      }
      after = isBrought ? since : now;
    }

    /** {@code ifMade} gives the answer if another attempt has committed, from that one's TID. */
    <T> T once(Supplier<T> attempt, LongFunction<T> ifMade) {
      OptionalLong made = madeAt();
      if (made.isEmpty()) {
        try {
          if (since < database.positionAgo(TICKET_MS)) {
            throw new Refusal(Refusal.Code.CONFLICT, "the ticket is too old; get a new one");
          }
          return Gateway.refusing(attempt);
        } catch (Refusal refusal) {
          made = OptionalLong.of(madeDespite(refusal));
        }
      }
      long tid = made.getAsLong();
      return Gateway.refusing(() -> ifMade.apply(tid));
    }

    OptionalLong madeAt() {
      return database.committedAt(requestId);
    }

    long commit(RescueCommit commit) {
      var transaction =
          new Api.Transaction(
              requestId, commit.puts(), commit.edits(), commit.checks(), new byte[0], after);
      try {
        return database.commitUnlessDropped(transaction, commit.watched(), commit.since());
      } catch (Refusal refusal) {
        throw OVERTAKEN.contains(refusal.code()) ? new Overtaken(refusal) : refusal;
      }
    }

    /**
     * Bars the attempts that are still on their way, and throws the refusal unless one has
     * committed.
     */
    private long madeDespite(Refusal refusal) {
      boolean wasBarred = refusal.code() == Refusal.Code.EXPIRED;
      if (refusal.code() == Refusal.Code.UNAVAILABLE
          || refusal.code() == Refusal.Code.FORGOTTEN
          || reads.mayPassWithMore(refusal)) {
        throw refusal;
      }
      return bar()
          .orElseThrow(
              () ->
                  wasBarred
                      ? new Refusal(
                          Refusal.Code.CONFLICT,
                          "this call was refused before, and a refusal is final; get a new ticket")
                      : refusal);
    }

    private OptionalLong bar() {
      try {
        return database.abort(requestId, after);
      } catch (Refusal refusal) {
        if (refusal.code() == Refusal.Code.EXPIRED) {
          return OptionalLong.empty();
        }
        throw refusal;
      }
    }
  }
}
