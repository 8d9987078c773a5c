package winnow.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.gateway.rescue.LinkWatch;
import winnow.gateway.rescue.RepeatedUndo;
import winnow.gateway.rescue.RescueCheck;
import winnow.gateway.rescue.RescueReads;
import winnow.gateway.rescue.UndoPlanner;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls.Stored;

/**
 * Makes the commits with which an operator takes a mistake back: an undo, or a relink.
 *
 * <p>Such a call may arrive twice, or long after its sender gave up. A {@link RescueCall} commits
 * at most once. An undo of whole objects overwrites nothing that was written after its ticket. One
 * that only adds references takes back no delete that came after its ticket: see {@link LinkWatch}.
 */
public final class Rescues {
  /** What the commit says of itself: the name of the operator's token, and its metadata. */
  public record Signature(String author, String note) {
    public static final Signature NONE = new Signature("", "");
  }

  private final Signature signature;
  private final Database database;
  private final RescueReads reads;

  /** A call that brought none keeps this one if it is run again, as after an election. */
  private Optional<Order.Ticket> ownTicket = Optional.empty();

  /** For one call. Only a fiber of the database's loop may use it. */
  public Rescues(Database database) {
    this(new RescueReads(database, Api.MAX_COMMIT_BYTES), Signature.NONE);
  }

  private Rescues(RescueReads reads, Signature signature) {
    this.signature = signature;
    this.reads = reads;
    database = reads.database();
  }

  /** Makes a call, or gives nothing if its objects have more than {@code maxBytes}. */
  public static <T> Optional<T> within(
      Database database, long maxBytes, Signature signature, Function<Rescues, T> call) {
    RescueReads reads = new RescueReads(database, maxBytes);
    try {
      return Optional.of(call.apply(new Rescues(reads, signature)));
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
    return new Relinks(reads, parent)
        .link(
            new RescueCall(
                reads, signature, requestId(ticket, ids, parent), ticket, brought.isPresent()),
            ids,
            checks);
  }

  /**
   * Links the tops of all that waits under a commit's mark. Returns a version of the parent that
   * has them all. A large detach takes another commit for whatever its first tops did not reach.
   */
  public long relinkCommit(Optional<Order.Ticket> brought, long commit, long parent) {
    Order.Ticket ticket = brought.orElseGet(this::ownTicket);
    return new Relinks(reads, parent)
        .linkTops(
            commit,
            round ->
                new RescueCall(
                    reads,
                    signature,
                    requestId(ticket, commit, parent, round),
                    ticket,
                    brought.isPresent()));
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
    RescueCall call =
        new RescueCall(reads, signature, requestId(ticket, undo), ticket, brought.isPresent());
    // A call with no ticket may have been sent at any time since the commit.
    UndoPlanner planner =
        UndoPlanner.of(reads, undo, brought.map(Order.Ticket::position).orElse(undo.tid()));
    return call.once(
        () ->
            RescueCall.untilTaken(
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

  /** Gives the verdict on a rescue that has been made. It changes nothing. */
  public RescueCheck.Verdict check(Function<RescueCheck, RescueCheck.Verdict> question) {
    return Gateway.refusing(() -> question.apply(new RescueCheck(reads)));
  }

  private Order.Ticket ownTicket() {
    ownTicket = Optional.of(ownTicket.orElseGet(database::backdatedTicket));
    return ownTicket.orElseThrow();
  }

  private Api.Undone tryUndo(RescueCall call, Api.Undo undo, UndoPlanner.Plan plan) {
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
        written,
        reclaimed.toArray(),
        unlinked,
        plan.skipped().toArray(),
        plan.inBoth().toArray(),
        plan.linked().toArray());
  }
}
