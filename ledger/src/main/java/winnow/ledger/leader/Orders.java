package winnow.ledger.leader;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import winnow.ledger.leader.reclaim.AwaitedApprovals;
import winnow.ledger.leader.reclaim.LostIndexWatch;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.leader.reclaim.WrongIndexWatch;
import winnow.ledger.leader.window.Timekeeper;
import winnow.ledger.placement.Planner;
import winnow.ledger.placement.RepairOrders;
import winnow.ledger.state.GraceClock;
import winnow.ledger.state.LedgerState;
import winnow.model.Access;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.model.SweepLimit;
import winnow.model.Token;
import winnow.model.Topology;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Ordered;
import winnow.model.message.Order;
import winnow.model.message.Order.Answer;
import winnow.model.message.Status;
import winnow.model.message.TokenCalls;

/**
 * Carries out operators' orders. An order may arrive twice, or long after its sender gave up. So
 * each acts once, and is turned away if it would undo something that was done after it was made. A
 * refusal is logged too, so that no copy of a refused order acts later.
 */
final class Orders {
  private static final Codec<Order> ORDERS = Codec.of(Order.class);
  private static final int MAX_TEXT_CHARS = 200;
  private static final int MAX_HOLDS = 1_000;
  private static final int MAX_PAUSES = 100;
  private static final long MAX_HOLD_MS = 365L * 24 * 3_600_000;

  /**
   * An order that is fit to be carried out.
   *
   * @param effect names what it does
   * @param undoes the effects of other orders that it would reverse
   * @param unprotects whether it lets something go that is protected now, without naming that
   *     protection by its id
   * @param action appends its records, without waiting
   */
  private record Change(String effect, Set<String> undoes, boolean unprotects, Runnable action) {
    Change(String effect, Set<String> undoes, Runnable action) {
      this(effect, undoes, false, action);
    }

    Change unprotectingIf(boolean condition) {
      return new Change(effect, undoes, condition, action);
    }

    /** A change to a setting, which any later change to that setting outdates. */
    static Change ofSetting(String effect, Runnable action) {
      return new Change(effect, Set.of(effect), action);
    }
  }

  /** Ends the checking of an order with this answer. */
  private static final class Objection extends RuntimeException {
    private final transient Answer answer;

    Objection(Answer answer) {
      super(null, null, false, false);
      this.answer = answer;
    }
  }

  private final TokenExpiry expiry;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final Timekeeper timekeeper;
  private final OpenSweeps sweeps;
  private final AwaitedApprovals approvals;
  private final ClusterController controller;
  private final MemberChanges members;

  Orders(
      TokenExpiry expiry,
      Sequencer sequencer,
      LedgerState state,
      Timekeeper timekeeper,
      OpenSweeps sweeps,
      AwaitedApprovals approvals,
      ClusterController controller,
      MemberChanges members) {
    this.expiry = expiry;
    this.members = members;
    this.sequencer = sequencer;
    this.state = state;
    this.timekeeper = timekeeper;
    this.sweeps = sweeps;
    this.approvals = approvals;
    this.controller = controller;
  }

  /** In a fiber. */
  Answer carryOut(Order.Give request) {
    Optional<String> foreseen = members.foresee(request.order());
    if (request.order() instanceof Order.AddToken) {
      var _ = expiry.settle();
    }
    sequencer.confirm();
    do {
      controller.awaitPlaced();
      timekeeper.awaitTurn();
    } while (controller.isPlacing());
    try {
      return carryOutOnce(request, foreseen);
    } catch (Objection e) {
      return e.answer;
    }
  }

  private Answer carryOutOnce(Order.Give request, Optional<String> foreseen) {
    Order.Ticket ticket = request.ticket();
    require(ticket.position() <= state.position(), "the order's ticket is not of this database");
    long content = Hashing.murmur3_128().hashBytes(encode(request.order())).asLong();
    List<Ordered> since = state.orders().after(ticket.position()).orElseThrow(this::forgotten);
    List<Ordered> carriedOut = since.stream().filter(order -> order.tid() != 0).toList();
    for (Ordered earlier : carriedOut) {
      if (earlier.nonce() == ticket.nonce()) {
        require(
            earlier.content() == 0 || earlier.content() == content,
            "this ticket was used for another order; get one for each");
        return new Order.CarriedOut(earlier.tid());
      }
    }
    if (ticket.position() < state.epochAbove()) {
      throw outdated("recovery was forced after it was made");
    }
    if (state.topology().doubts(ticket.position())) {
      throw outdated("the ledger was restored from an older copy after it was made");
    }
    // Its content is inverted, so that a leader of 0.3.0 takes the ticket for another order's.
    Ordered refusal = new Ordered(ticket.nonce(), 0, "was refused", ~content, "");
    Change change;
    try {
      change = checkAgainst(carriedOut, request);
      requireNone(foreseen.orElse(""));
    } catch (Objection e) {
      if (!since.contains(refusal)) {
        timekeeper.endTurn(sequencer.append(refusal));
      }
      throw e;
    }
    if (since.contains(refusal)) {
      throw outdated("an earlier attempt with its ticket was refused");
    }
    change.action().run();
    long tid = sequencer.newest();
    timekeeper.endTurn(
        sequencer.append(
            new Ordered(ticket.nonce(), tid, change.effect(), content, request.author())));
    return new Order.CarriedOut(tid);
  }

  /** {@code since} are the orders that have been carried out after this one was made. */
  private Change checkAgainst(List<Ordered> since, Order.Give request) {
    Change change = check(request.ticket(), request.order());
    for (Ordered newer : since) {
      boolean mayBeARepeat = !request.ownTicket() && newer.effect().equals(change.effect());
      if (request.order() instanceof Order.IfNext
          || mayBeARepeat
          || change.undoes().contains(newer.effect())) {
        throw outdated("after it was made, another order " + newer.effect());
      }
    }
    // No node can tell how long the network has held such an order up.
    require(
        request.ownTicket() || !change.unprotects(),
        "an order that takes protection away needs a ticket, so that a late copy of it cannot end"
            + " a newer protection. Get one from /v1/ticket, and send it as 'ticket'");
    return change;
  }

  /** Every release must give an order the same bytes, so each is written in its first schema. */
  private static byte[] encode(Order order) {
    Since since = order.getClass().getAnnotation(Since.class);
    return since == null ? ORDERS.encode(order) : ORDERS.encodeVersioned(order, since.value());
  }

  private Change check(Order.Ticket ticket, Order order) {
    return switch (order) {
      case Order.Pause pause -> pause(pause.reason());
      case Order.Resume resume -> resume(ticket, resume.pause());
      case Order.ResumeIfNext(long pause) -> resume(ticket, pause);
      case Order.Hold hold -> hold(hold);
      case Order.ReleaseHold(String name) ->
          new Change(
                  released(name),
                  Set.of(held(name)),
                  () -> sequencer.append(new LedgerRecord.ReleaseHold(name)))
              .unprotectingIf(holdNamed(name).isPresent());
      case Order.SetGrace(long graceMs) -> {
        requireNone(GraceClock.objectionToGrace(graceMs));
        yield Change.ofSetting(
                "set the grace window",
                () -> sweeps.changeWindow(graceMs, new LedgerRecord.SetGrace(graceMs)))
            .unprotectingIf(graceMs < state.clock().graceMs());
      }
      case Order.SetSweepLimit(SweepLimit limit) -> {
        require(limit.isValid(), SweepLimit.FORMS);
        yield Change.ofSetting(
                "set the sweep limit",
                () -> sweeps.endSweepsBefore(new LedgerRecord.SetSweepLimit(limit)))
            .unprotectingIf(!limit.lowers(state.questions().limit()));
      }
      case Order.Approve(long commit) -> approve(commit);
      case Order.ApproveIfNext(long commit) -> approve(commit);
      case Order.Rebuild _ -> rebuild(new IdSet());
      case Order.RebuildPartitions(IdSet partitions) -> rebuild(partitions);
      case Order.FinalizeUpgrade(int version) -> finalizeUpgrade(version);
      case Order.ForgetBackups _ ->
          Change.ofSetting(
              "forgot the backups", () -> sequencer.append(new LedgerRecord.ForgetBackups()));
      case Order.AddLedgerMember(String address) -> changeMembers(members.with(address));
      case Order.RemoveLedgerMember(String address) -> changeMembers(members.without(address));
      case Order.SetRepairAfter(long afterMs) -> {
        requireNone(RepairOrders.objectionToRepairAfter(afterMs));
        yield changeTopology(
            "set the time before a repair", it -> it.withRepairs(it.repairs().after(afterMs)));
      }
      case Order.SetMaintenance(String rack, long forMs) -> {
        requireNone(RepairOrders.objectionToMaintenance(state.topology(), rack, forMs));
        long nowMs = timekeeper.nowMs();
        yield changeTopology(
            "began or ended maintenance of " + rack,
            it -> it.withRepairs(it.repairs().maintaining(rack, nowMs + forMs, nowMs)));
      }
      case Order.ForgetNode(String node) -> {
        requireNone(RepairOrders.objectionToForgetting(state.topology(), members.present(), node));
        yield changeTopology("forgot " + node, it -> RepairOrders.forget(it, node));
      }
      case Order.AddToken(Token token) -> addToken(token);
      case Order.RevokeToken(String name) -> revokeToken(name);
      case Order.Drain(String node) -> {
        requireNone(Planner.objectionToDraining(state.topology(), node));
        yield Change.ofSetting("drained " + node, () -> controller.drain(node));
      }
    };
  }

  private Change addToken(Token token) {
    String effect = addedToken(token.name());
    if (state.tokens().has(token)) {
      return new Change("found the token '" + token.name() + "' there already", Set.of(), () -> {});
    }
    requireNone(state.tokens().objectionTo(token, expiry.nowMs()).orElse(""));
    return new Change(
        effect,
        Set.of(revokedToken(token.name())),
        () -> sequencer.append(new LedgerRecord.AddToken(token)));
  }

  /** Revoking a token again changes nothing, so that scripts can be run again. */
  private Change revokeToken(String name) {
    Optional<TokenCalls.Entry> entry = state.tokens().named(name);
    require(
        Access.SHARED.stream().noneMatch(access -> access.word().equals(name)),
        "the token '" + name + "' is in the cluster's secret, and only a rotation replaces it");
    require(entry.isPresent(), "no token is named '" + name + "'");
    return new Change(
        revokedToken(name),
        Set.of(addedToken(name)),
        () ->
            entry
                .filter(it -> !it.isRevoked())
                .ifPresent(_ -> sequencer.append(new LedgerRecord.RevokeToken(name))));
  }

  private Change changeTopology(String effect, UnaryOperator<Topology> edit) {
    return Change.ofSetting(effect, () -> controller.append(edit.apply(state.topology())));
  }

  private Change changeMembers(List<String> wanted) {
    requireNone(members.objectionTo(wanted).orElse(""));
    return Change.ofSetting("changed the ledger's members", () -> members.want(wanted));
  }

  private Change pause(String given) {
    require(
        given.length() <= MAX_TEXT_CHARS,
        "a pause's reason may have at most " + MAX_TEXT_CHARS + " characters");
    require(
        sweeps.pauses().standing().size() < MAX_PAUSES,
        "there are " + MAX_PAUSES + " pauses already; resume some first");
    String reason = given.isBlank() ? "paused by an operator" : given;
    return new Change(
        "paused for '" + reason + "'", Set.of(resumed(reason)), () -> sweeps.pauses().add(reason));
  }

  /** Ending a pause that does not stand changes nothing, so that scripts can be run again. */
  private Change resume(Order.Ticket ticket, long id) {
    requireNone(WrongIndexWatch.objectionToResuming(state).orElse(""));
    List<Status.Pause> meant =
        sweeps.pauses().standing().stream().filter(pause -> id == 0 || pause.id() == id).toList();
    if (meant.isEmpty()) {
      return new Change("resumed nothing", Set.of(), () -> {});
    }
    require(
        meant.size() == 1,
        meant.stream()
            .map(pause -> pause.id() + " (" + pause.reason() + ")")
            .collect(Collectors.joining(", ", "several pauses stand; name the one to end: ", "")));
    Status.Pause pause = meant.getFirst();
    if (pause.id() > ticket.position()) {
      throw outdated("after it was made, reclaiming was paused: " + pause.reason());
    }
    return new Change(resumed(pause.reason()), Set.of(), () -> sweeps.pauses().end(pause))
        .unprotectingIf(id == 0);
  }

  private Change approve(long commit) {
    require(
        approvals.mayApprove(commit),
        "no sweep " + commit + " awaits approval; status lists those that do");
    return new Change(
        "approved " + commit,
        Set.of(),
        () -> sequencer.append(new LedgerRecord.ApproveOrphans(commit)));
  }

  private Change hold(Order.Hold order) {
    String name = order.name();
    require(
        !name.isBlank() && name.length() <= MAX_TEXT_CHARS,
        "a hold needs a name of 1 to " + MAX_TEXT_CHARS + " characters");
    require(
        order.lifetimeMs() >= 1 && order.lifetimeMs() <= MAX_HOLD_MS,
        "a hold must last between 1 ms and 365 days");
    Optional<LedgerRecord.Hold> renewed = holdNamed(name);
    require(
        renewed.isPresent() || state.holds().size() < MAX_HOLDS,
        "there are " + MAX_HOLDS + " holds already; release one first");
    LedgerRecord.Hold asked = newHold(order);
    LedgerRecord.Hold hold = renewed.map(old -> renew(old, asked, order.shorten())).orElse(asked);
    return new Change(
            held(name),
            order.shorten() ? Set.of(released(name), held(name)) : Set.of(released(name)),
            () -> sweeps.hold(hold))
        .unprotectingIf(renewed.filter(old -> hold.untilMs() < old.untilMs()).isPresent());
  }

  private Change rebuild(IdSet only) {
    int partitions = state.topology().partitions();
    require(
        only.isEmpty() || only.last() < partitions,
        "the partitions are numbered from 0 to " + (partitions - 1));
    require(
        !state.lastImport().open(),
        state.lastImport().isStandby()
            ? Standby.HAS_NO_INDEX
            : "an import is under way; the index is built when it ends");
    var wish = LostIndexWatch.wish(state.topology(), "an operator asked for it", only);
    return Change.ofSetting("began a rebuild", () -> sequencer.append(wish));
  }

  private Change finalizeUpgrade(int version) {
    Topology topology = state.topology();
    String effect = "finalized cluster version " + version;
    require(
        version >= topology.clusterVersion(),
        "the cluster has version " + topology.clusterVersion() + ", which cannot be lowered");
    if (version == topology.clusterVersion()) {
      return new Change(effect, Set.of(), () -> {});
    }
    requireNone(controller.objectionToVersion(version, members.present()).orElse(""));
    return new Change(
        effect, Set.of(), () -> controller.append(topology.withClusterVersion(version)));
  }

  private Optional<LedgerRecord.Hold> holdNamed(String name) {
    return state.holds().stream().filter(hold -> hold.name().equals(name)).findAny();
  }

  private LedgerRecord.Hold newHold(Order.Hold order) {
    GraceClock clock = state.clock();
    boolean fromTid = order.from() != 0;
    require(
        !state.topology().lacks(order.from(), order.history())
            && (!fromTid || order.from() >= state.lastImport().tid()),
        "TID "
            + order.from()
            + " is of another database or a lost history, so a hold cannot start there");
    require(
        !fromTid || order.from() >= clock.floor().oldestSnapshot(),
        "TID " + order.from() + " has left the grace window, so a hold cannot start there");
    require(
        order.from() <= state.position(),
        "TID " + order.from() + " has not been given out, so a hold cannot start there");
    GraceClock.Floor floor = fromTid ? clock.floorKeeping(order.from()) : clock.floor();
    return new LedgerRecord.Hold(
        order.name(),
        floor.tid(),
        timekeeper.nowMs() + order.lifetimeMs(),
        floor.oldestSnapshot(),
        fromTid);
  }

  /** A renewal keeps all that the hold kept, and for as long unless it is asked to shorten it. */
  private static LedgerRecord.Hold renew(
      LedgerRecord.Hold old, LedgerRecord.Hold asked, boolean shorten) {
    LedgerRecord.Hold lower = old.floor() < asked.floor() ? old : asked;
    return new LedgerRecord.Hold(
        old.name(),
        lower.floor(),
        shorten ? asked.untilMs() : Math.max(old.untilMs(), asked.untilMs()),
        lower.oldestSnapshot(),
        old.fromTid() && asked.fromTid());
  }

  private static String addedToken(String name) {
    return "added the token '" + name + "'";
  }

  private static String revokedToken(String name) {
    return "revoked the token '" + name + "'";
  }

  private static String resumed(String reason) {
    return "ended the pause '" + reason + "'";
  }

  private static String held(String name) {
    return "added or renewed the hold '" + name + "'";
  }

  private static String released(String name) {
    return "released the hold '" + name + "'";
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new Objection(new Order.Refused(otherwise));
    }
  }

  private static void requireNone(String objection) {
    require(objection.isEmpty(), objection);
  }

  private Objection forgotten() {
    String reason =
        "the order's ticket is too old, so it is not known whether an earlier attempt was carried out."
            + " Check the status, and give the order with a new ticket if it is still wanted";
    return new Objection(new Order.Forgotten(reason));
  }

  private static Objection outdated(String why) {
    return new Objection(
        new Order.Outdated(
            "the order was not carried out: " + why + ". Give it again if it is still wanted"));
  }
}
