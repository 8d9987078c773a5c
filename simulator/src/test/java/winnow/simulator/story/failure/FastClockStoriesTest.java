package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Database;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** A window lasts as long as the median member's clock says. */
class FastClockStoriesTest {
  private static final long WINDOW_MS = 60_000;

  private final Story story = new Story();
  private final Rewind direct = new Rewind(story);
  private final Api.Transaction detach;

  FastClockStoriesTest() {
    story.order(new Order.SetGrace(WINDOW_MS));
    long document = story.child(ROOT);
    detach = story.transaction(16, draft -> draft.unlink(ROOT, document));
    // The oracle wants the log's own clock to be true as well, and that stays the leader's.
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

  private void assertAWindowHasItsLength() {
    story.world.runFor(3_000);
    direct.ask(gateway -> gateway.commit(detach));

    story.world.runFor(WINDOW_MS);
    assertThat(direct.ask(Database::status).objectsReclaimed()).isZero();
    story.world.runFor(7_000);
    assertThat(direct.ask(Database::status).objectsReclaimed()).isOne();
  }

  private Node member(boolean leads) {
    String leader = story.fleet.quorum().leader().orElseThrow();
    return story.fleet.nodes(Role.LEDGER).stream()
        .filter(node -> node.machine().address().equals(leader) == leads)
        .findFirst()
        .orElseThrow();
  }
}
