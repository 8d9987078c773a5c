package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Database;
import winnow.ledger.leader.window.MemberClocks;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;
import winnow.world.Machine;
import winnow.world.Wires;

/** A window, a hold or a lease lasts as long as the median member's clock says. */
class FastClockStoriesTest {
  private static final long WINDOW_MS = 60_000;

  private final Story story = new Story();
  private final Rewind direct = new Rewind(story);
  private final Api.Transaction detach;

  FastClockStoriesTest() {
    story.order(new Order.SetGrace(WINDOW_MS));
    long document = story.child(ROOT);
    detach = story.transaction(16, draft -> draft.unlink(ROOT, document));
    // The oracle allows no error, and the log's clock is ahead by the gain of one round.
    story.fleet.dismissOracle();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.1, 2, 4})
  void aFastClockOnTheLeaderDoesNotShortenIt(double speed) {
    member(true).machine().setClockSpeed(speed);

    assertAWindowHasItsLength();
  }

  @Test
  void norDoesItWhileAnotherMemberIsDown() {
    member(false).machine().crash();
    member(true).machine().setClockSpeed(2);

    assertAWindowHasItsLength();
  }

  @Test
  void oneSlowClockDoesNotLengthenIt() {
    member(false).machine().setClockSpeed(0.25);

    assertAWindowHasItsLength();
  }

  /** Each round then proves a gain on one member only. */
  @Test
  void aFastClockIsSeenWhereAnswersAreSlowByTurns() {
    member(true).machine().setClockSpeed(1.1);
    Predicate<Wires.Message> slow = readingsOfEachMemberByTurns();
    story.world.wires().delay(message -> slow.test(message) ? 250 : 0);

    assertAWindowHasItsLength();
  }

  @Test
  void aGainCountsOnceWhereMembersAreSilentByTurns() {
    member(true).machine().setClockSpeed(2);
    story.world.wires().refuse(readingsOfEachMemberByTurns());

    assertAWindowHasItsLength();
  }

  @Test
  void aMemberWhoseClockStoodStillWhileItWasAwayDoesNotStopWindows() {
    List<Machine> followers = members(false).map(Node::machine).toList();
    story.world.runFor(3_000);
    followers.getFirst().pause();
    followers.getFirst().setClockSpeed(0.001);
    story.world.runFor(2 * WINDOW_MS);
    followers.getFirst().setClockSpeed(1);
    followers.getFirst().resume();
    story.world.wires().drop(it -> isReading(it) && it.to().equals(followers.getLast().address()));

    assertAWindowHasItsLength();
  }

  @Test
  void norDoesAFastLeaderEndAHoldEarly() {
    member(true).machine().setClockSpeed(2);
    story.world.runFor(3_000);
    direct.ask(
        gateway -> gateway.order(Optional.empty(), new Order.Hold("audit", 60_000, 0, false)));

    story.world.runFor(58_000);
    assertThat(direct.ask(Database::status).holds()).hasSize(1);
    story.world.runFor(5_000);
    assertThat(direct.ask(Database::status).holds()).isEmpty();
  }

  /** Of two clocks nobody can tell which is wrong, so the slower counts. */
  @Test
  void theStatusShowsTheTimeThatIsLeftOut() {
    List<Machine> followers = members(false).map(Node::machine).toList();
    followers.getFirst().crash();
    followers.getLast().setClockSpeed(0.25);
    direct.ask(gateway -> gateway.commit(detach));

    story.world.runFor(40_000);

    assertThat(direct.ask(Database::status).windowDelayMs()).isGreaterThan(20_000);
  }

  @Test
  void norALease() {
    member(true).machine().setClockSpeed(2);
    story.world.runFor(3_000);
    direct.ask(gateway -> gateway.prepare(detach, new Api.Lease(20_000, false)));

    story.world.runFor(18_000);

    long committed = direct.ask(gateway -> gateway.finish(detach.requestId()));
    assertThat(committed).isPositive();
  }

  /** Each round calls both followers, so of four calls this takes the first and the last. */
  private static Predicate<Wires.Message> readingsOfEachMemberByTurns() {
    int[] calls = {0};
    return message -> isReading(message) && message.reply() == null && calls[0]++ % 4 % 3 == 0;
  }

  private static boolean isReading(Wires.Message message) {
    return message.request().getClass().getEnclosingClass() == MemberClocks.class;
  }

  private void assertAWindowHasItsLength() {
    story.world.runFor(3_000);
    direct.ask(gateway -> gateway.commit(detach));

    story.world.runFor(WINDOW_MS);
    assertThat(direct.ask(Database::status).objectsReclaimed()).isZero();
    story.world.runFor(7_000);
    assertThat(direct.ask(Database::status).objectsReclaimed()).isOne();
  }

  private Node member(boolean leads) {
    return members(leads).findFirst().orElseThrow();
  }

  private Stream<Node> members(boolean leads) {
    String leader = story.fleet.quorum().leader().orElseThrow();
    return story.fleet.nodes(Role.LEDGER).stream()
        .filter(node -> node.machine().address().equals(leader) == leads);
  }
}
