package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** Orders that come late, twice or on top of each other. */
class OrderStoriesTest {
  private final Story story = new Story();

  @Test
  void aResumeThatWaitedInAFrozenGatewayDoesNotEndALaterPause() {
    long x = story.child(ROOT);
    story.order(new Order.Pause("first"));
    Node frozen = story.fleet.nodes(Role.GATEWAY).getFirst();
    Promise<Optional<Throwable>> late = freezeWith(frozen, new Order.Resume());
    story.world.runFor(4_000);
    story.order(new Order.Resume());
    story.order(new Order.Pause("second"));
    story.unlink(ROOT, x);

    frozen.machine().resume();
    story.world.runFor(10_000);

    // A pause with no ticket may also have waited in the frozen gateway, and then acts again.
    assertThat(story.status().pauses()).extracting(Status.Pause::reason).containsOnly("second");
    assertThat(story.present(x)).containsExactly(x);
    assertThat(late.await()).containsInstanceOf(Refusal.class);
  }

  @Test
  void aRepeatAfterThousandsOfRefusalsNeitherActsAgainNorIsCalledRefused() {
    Order.Ticket ticket = ticket();
    give(ticket, new Order.Pause("first"));
    story.order(new Order.Resume());
    for (int i = 0; i < 2_100; i++) {
      assertThatThrownBy(() -> give(ticket(), new Order.Approve(1))).isInstanceOf(Refusal.class);
    }

    assertThatThrownBy(() -> give(ticket, new Order.Pause("first")))
        .hasMessageContaining("it is not known whether");
    assertThat(story.status().pauses()).isEmpty();
    story.ask(() -> story.client.order(Optional.empty(), new Order.Pause("second")));
    assertThat(story.status().pauses()).hasSize(1);
  }

  @Test
  void aHoldThatWaitedInAFrozenGatewayDoesNotUndoItsRelease() {
    Order hold = new Order.Hold("job", 3_600_000);
    Node frozen = story.fleet.nodes(Role.GATEWAY).getFirst();
    Promise<Optional<Throwable>> late = freezeWith(frozen, hold);
    story.world.runFor(4_000);
    Database other = story.fleet.nodes(Role.GATEWAY).getLast().lanes().getFirst();
    for (Order order : List.of(hold, new Order.ReleaseHold("job"))) {
      story.world.call(other.loop(), () -> other.order(Optional.of(other.newTicket()), order));
    }
    story.world.runFor(10_000); // Or a slow first call would date the order before the release.

    frozen.machine().resume();
    story.world.runFor(10_000);

    assertThat(story.status().holds()).as("holds that came back").isEmpty();
    assertThat(late.await()).containsInstanceOf(Refusal.class);
  }

  /** Freezes the gateway with a ticketless order waiting in it. Gives that order's failure. */
  private static Promise<Optional<Throwable>> freezeWith(Node gateway, Order order) {
    gateway.machine().pause();
    Database lane = gateway.lanes().getFirst();
    return lane.loop()
        .fork(() -> Optional.ofNullable(catchThrowable(() -> lane.order(Optional.empty(), order))));
  }

  @Test
  void aRepeatWithTheSameTicketActsOnceAcrossARestartOfTheLedger() {
    Order.Ticket ticket = ticket();
    long pause = give(ticket, new Order.Pause("job"));
    story.order(new Order.Resume(pause));
    story.world.runFor(2_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(give(ticket, new Order.Pause("job"))).isEqualTo(pause);
    assertThat(story.status().pauses()).isEmpty();
  }

  @Test
  void aCopyOfARefusedOrderDoesNotActOnceTheObjectionHasGone() {
    story.order(new Order.Pause("a colleague's"));
    long own = give(ticket(), new Order.Pause("own"));
    Order.Ticket ticket = ticket();
    assertThatThrownBy(() -> give(ticket, new Order.Resume())).hasMessageContaining("several");
    story.order(new Order.Resume(own));
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThatThrownBy(() -> give(ticket, new Order.Resume())).hasMessageContaining("was refused");
    assertThat(story.status().pauses()).hasSize(1);
  }

  @Test
  void aRefusalOutdatesNoOtherOrder() {
    long pause = give(ticket(), new Order.Pause("job"));
    Order.Ticket ticket = ticket();
    assertThatThrownBy(() -> give(ticket, new Order.Approve(pause))).isInstanceOf(Refusal.class);

    give(ticket, new Order.ResumeIfNext(pause));

    assertThat(story.status().pauses()).isEmpty();
  }

  static Stream<Arguments> lateAndNewerOrders() {
    return Stream.of(
        arguments(new Order.Resume(), new Order.Pause("newer")),
        arguments(new Order.ReleaseHold("legal"), new Order.Hold("legal", 60_000)),
        arguments(new Order.Hold("legal", 60_000), new Order.ReleaseHold("legal")),
        arguments(new Order.Hold("legal", 1, 0, true), new Order.Hold("legal", 60_000)),
        arguments(new Order.SetGrace(100), new Order.SetGrace(600_000)),
        arguments(new Order.SetSweepLimit(1_000_000), new Order.SetSweepLimit(10)));
  }

  @ParameterizedTest
  @MethodSource("lateAndNewerOrders")
  void anOrderNeverUndoesANewerOne(Order late, Order newer) {
    Order.Ticket ticket = ticket();
    story.order(newer);

    assertThatThrownBy(() -> give(ticket, late))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.CONFLICT));
  }

  @Test
  void aResumeThatCountedOnAnotherPauseIsRefusedOnceThatHasEnded() {
    long x = story.child(ROOT);
    long mine = give(ticket(), new Order.Pause("mine"));
    long other = give(ticket(), new Order.Pause("other"));
    story.unlink(ROOT, x);
    Order.Ticket ticket = ticket();
    story.order(new Order.Resume(other));

    assertThatThrownBy(() -> give(ticket, new Order.ResumeIfNext(mine)))
        .hasMessageContaining("another order ended the pause 'other'");
    story.world.runFor(60_000);
    assertThat(story.present(x)).containsExactly(x);

    Order.Ticket fresh = ticket();
    long done = give(fresh, new Order.ResumeIfNext(mine));
    story.order(new Order.Pause("later"));
    assertThat(give(fresh, new Order.ResumeIfNext(mine))).as("a repeat").isEqualTo(done);
  }

  static Stream<Arguments> ordersThatTakeProtectionAway() {
    return lateAndNewerOrders().filter(pair -> !(pair.get()[1] instanceof Order.ReleaseHold));
  }

  /** The network may have held it up for any time, and no node can tell. */
  @ParameterizedTest
  @MethodSource("ordersThatTakeProtectionAway")
  void anOrderWithoutATicketTakesNoProtectionAway(Order late, Order newer) {
    story.order(newer);
    story.world.runFor(5_000);

    assertThatThrownBy(() -> story.ask(() -> story.client.order(Optional.empty(), late)))
        .hasMessageContaining("needs a ticket");
    assertThat(give(ticket(), late)).isPositive();
  }

  @Test
  void ordersThatProtectOrNameWhatTheyEndNeedNoTicket() {
    long pause = story.ask(() -> story.client.order(Optional.empty(), new Order.Pause("job")));
    for (Order order :
        List.of(
            new Order.Resume(pause),
            new Order.Resume(),
            new Order.ReleaseHold("absent"),
            new Order.Hold("legal", 60_000),
            new Order.SetGrace(60_000),
            new Order.SetSweepLimit(10))) {
      story.ask(() -> story.client.order(Optional.empty(), order));
    }

    assertThat(story.status().pauses()).isEmpty();
    assertThat(story.status().holds()).hasSize(1);
    assertThat(story.status().graceMs()).isEqualTo(60_000);
  }

  @Test
  void aHoldCannotStartAtATidThatIsYetToCome() {
    long mistyped = 10 * story.oracle.position();

    assertThatThrownBy(() -> give(ticket(), new Order.Hold("legal", 60_000, mistyped, false)))
        .hasMessageContaining("has not been given out");
  }

  @Test
  void aTicketThatAnotherOrderHasUsedIsRefused() {
    Order.Ticket ticket = ticket();
    give(ticket, new Order.ReleaseHold("yesterday"));

    assertThatThrownBy(() -> give(ticket, new Order.Hold("today", 60_000)))
        .hasMessageContaining("another order");
  }

  @Test
  void anOrderThatOutlivesTheMemoryOfNewerOnesIsTurnedAway() {
    Order.Ticket ticket = ticket();
    story.order(new Order.SetGrace(600_000));
    story.world.runFor(610_000);

    assertThatThrownBy(() -> give(ticket, new Order.SetGrace(100))).hasMessageContaining("too old");
  }

  @Test
  void theLateRepeatOfAnOrderThatActedIsNotCalledRefused() {
    Order.Ticket ticket = ticket();
    give(ticket, new Order.SetGrace(600_000));
    story.world.runFor(610_000);

    assertThatThrownBy(() -> give(ticket, new Order.SetGrace(600_000)))
        .isInstanceOfSatisfying(
            Refusal.class, it -> assertThat(it.code()).isEqualTo(Refusal.Code.FORGOTTEN));
  }

  @Test
  void aJobsResumeLeavesAnOperatorsPause() {
    long x = story.child(ROOT);
    story.order(new Order.Pause("the operator is looking"));
    long job = give(ticket(), new Order.Pause("nightly job"));
    story.unlink(ROOT, x);

    assertThatThrownBy(() -> story.order(new Order.Resume()))
        .hasMessageContainingAll("the operator is looking", job + " (nightly job)");
    story.order(new Order.Resume(job));
    story.restart(story.fleet.nodes());
    story.world.runFor(20_000);

    assertThat(story.status().pauseReason()).isEqualTo("the operator is looking");
    assertThat(story.present(x)).containsExactly(x);
  }

  @Test
  void aDrainingStoreShowsItsCopiesThoughItHasJustRestarted() {
    story.folder(50, 1_000);
    Node draining = story.fleet.nodes(Role.STORE).getFirst();
    Node newcomer = drainIntoAPausedStore(draining);
    draining.machine().setSlowestOffload(500);
    story.restart(List.of(draining));

    for (long end = story.world.millis() + 3_000; story.world.millis() < end; ) {
      assertThat(copiesOf(draining)).isPositive();
    }
    newcomer.machine().resume();
    draining.machine().setSlowestOffload(1);
    story.world.runFor(60_000);
    assertThat(copiesOf(draining)).isZero();
  }

  @Test
  void aDrainedStoreIsNotFilledAgainUntilItsFolderIsEmptied() {
    story.folder(50, 1_000);
    Node drained = story.fleet.nodes(Role.STORE).getFirst();
    story.fleet.add(Role.STORE);
    story.world.runFor(10_000);
    story.order(new Order.Drain(drained.name()));
    story.world.runFor(60_000);

    afterAnAbsence(drained, () -> {});
    assertThat(copiesOf(drained)).as("copies on the drained store").isZero();

    afterAnAbsence(drained, drained::wipe);
    assertThat(copiesOf(drained)).isPositive();
  }

  @Test
  void aDrainGoesOnThoughItsStoreIsWipedMeanwhile() {
    story.folder(50, 1_000);
    Node draining = story.fleet.nodes(Role.STORE).getFirst();
    Node newcomer = drainIntoAPausedStore(draining);
    assertThat(copiesOf(draining)).isPositive();

    draining.wipe();
    draining.start();
    story.world.runFor(3_000);
    newcomer.machine().resume();
    story.world.runFor(60_000);

    assertThat(copiesOf(draining)).as("copies on the drained store").isZero();
  }

  private Node drainIntoAPausedStore(Node draining) {
    Node newcomer = story.fleet.add(Role.STORE);
    story.world.runUntil(() -> story.oracle.topology().orElseThrow().nodes(Role.STORE).size() == 4);
    newcomer.machine().pause();
    story.order(new Order.Drain(draining.name()));
    return newcomer;
  }

  private void afterAnAbsence(Node node, Runnable meanwhile) {
    node.machine().crash();
    story.world.runFor(10_000);
    assertThat(story.status().nodes()).noneMatch(each -> each.member().name().equals(node.name()));
    meanwhile.run();
    node.start();
    story.world.runFor(30_000);
  }

  private int copiesOf(Node node) {
    return story.status().nodes().stream()
        .filter(each -> each.member().name().equals(node.name()))
        .findAny()
        .orElseThrow()
        .copies();
  }

  private Order.Ticket ticket() {
    return story.ask(story.client::newTicket);
  }

  private long give(Order.Ticket ticket, Order order) {
    return story.ask(() -> story.client.order(Optional.of(ticket), order));
  }
}
