package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.model.message.LimitCalls;
import winnow.model.message.StoreCalls.State;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** Two reads in a row, answered by copies on either side of an Execute. */
class ReadStoriesTest {
  private static final List<String> STORE_2 = List.of("store-2");

  private final Story story = new Story(1, 2, 1);
  private final Wires wires = story.world.wires();

  @Test
  void anObjectThatReadAsReclaimedStaysSoWhileTheLeaderLags() {
    readFromACopyThatIsAheadAndThenFromOneThatIsBehind(story.child(ROOT));
  }

  /** A read of more than 64 ids does not ask the leader about each. */
  @Test
  void manyObjectsThatReadAsReclaimedStaySoWhileTheLeaderLags() {
    readFromACopyThatIsAheadAndThenFromOneThatIsBehind(story.folder(100, 16));
  }

  /** A sweep settles candidates uncounted on the word that the limit cannot bind. */
  @Test
  void aDeposedLeaderDoesNotTellTheSweepLimit() {
    String deposed = story.fleet.quorum().leader().orElseThrow();
    wires.partition(
        List.of(deposed), names(Role.LEDGER).stream().filter(it -> !it.equals(deposed)).toList());
    story.fleet.quorum().depose(60_000);

    assertThatThrownBy(() -> story.forge(deposed, new LimitCalls.GetTerms(0)))
        .isInstanceOf(Unavailable.class);
  }

  private void readFromACopyThatIsAheadAndThenFromOneThatIsBehind(long... doomed) {
    story.unlink(ROOT, doomed[0]);
    story.runUntil(record -> record instanceof SweepRecord.Execute);
    story.fleet.quorum().stallLeader(60_000);
    List<String> followers = new ArrayList<>(names(Role.LEDGER));
    followers.remove(story.fleet.quorum().leader().orElseThrow());

    // Fed by the leader alone, store-2 gets all that comes before the Execute.
    wires.partition(STORE_2, followers);
    wires.partition(STORE_2, names(Role.GATEWAY));
    story.rest.await(
        "store-1 to get the Execute from a follower",
        () ->
            story.client.read(doomed, 0).objects().stream()
                .allMatch(object -> object.state() == State.RECLAIMED));

    story.fleet.node("store-1").machine().crash();
    wires.heal();
    wires.partition(STORE_2, followers);
    story.world.after(2_000, wires::heal);

    assertThat(story.present(doomed)).isEmpty();
  }

  private List<String> names(Role role) {
    return story.fleet.nodes(role).stream().map(Node::name).toList();
  }
}
