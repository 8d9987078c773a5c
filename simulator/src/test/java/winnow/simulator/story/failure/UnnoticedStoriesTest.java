package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.Database;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Failures that every node sees exactly as it sees an ordinary day. */
class UnnoticedStoriesTest {
  private static final String OPEN = "journal/bugs/failures-that-no-node-can-see.md";

  private final Story story = new Story();
  private final long document = story.child(ROOT);

  @Test
  void disksThatAllGoBackAndAreStartedAsRestoredKeepWhatALostCommitHadLinked() {
    Rewind rewind = loseALinkWithEveryDisk();
    story.fleet.nodes().forEach(Node::startAsRestored);
    story.world.runFor(30_000);

    Status status = rewind.ask(Database::status);
    assertThat(status.objectsReclaimed()).isZero();
    assertThat(status.pauses()).singleElement().asString().contains("restored");
  }

  @Test
  void alsoIfTheMembersCrashBeforeTheFirstElection() {
    Rewind rewind = loseALinkWithEveryDisk();
    story.fleet.nodes().forEach(Node::startAsRestored);
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    rewind.startEveryNode();
    story.world.runFor(30_000);

    Status status = rewind.ask(Database::status);
    assertThat(status.objectsReclaimed()).isZero();
    assertThat(status.pauses()).singleElement().asString().contains("restored");
  }

  @Test
  void aLaterLeaderDoesNotPauseAgain() {
    Rewind rewind = loseALinkWithEveryDisk();
    story.fleet.nodes().forEach(Node::startAsRestored);
    story.world.runFor(5_000);
    story.order(new Order.Resume(0));

    story.fleet.quorum().depose(0);
    story.world.runFor(30_000);

    assertThat(rewind.ask(Database::status).objectsReclaimed()).isOne();
  }

  /** A ledger of one member has a new term whenever it opens its log again, as on a full disk. */
  @Test
  void norDoesALaterTermOfTheOnlyMember() {
    Story alone =
        new Story(1, new Layout(1, 0, 1, 1, 1, 2, Story.GRACE_MS, CollectorTuning.STANDARD));
    Node member = alone.fleet.nodes(Role.LEDGER).getFirst();
    member.machine().crash();
    member.startAsRestored();
    alone.world.runFor(5_000);
    assertThat(alone.status().pauses()).hasSize(1);
    alone.order(new Order.Resume(0));

    alone.fleet.quorum().depose(0);
    alone.world.runFor(5_000);

    assertThat(alone.status().pauses()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void norIsItLostIfNobodySaysThatTheyAreRestored() {
    Rewind rewind = loseALinkWithEveryDisk();
    rewind.startEveryNode();
    story.world.runFor(30_000);

    assertThat(rewind.ask(Database::status).objectsReclaimed()).isZero();
  }

  private Rewind loseALinkWithEveryDisk() {
    story.unlink(ROOT, document);
    story.world.runFor(Story.GRACE_MS / 2);
    List<Runnable> restores = story.fleet.nodes().stream().map(Node::backUp).toList();
    story.link(ROOT, document);

    Rewind rewind = new Rewind(story);
    restores.forEach(Runnable::run);
    rewind.loseLedger();
    return rewind;
  }

  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void shortOutagesDoNotCountTowardAWindow() {
    story.order(new Order.SetGrace(20_000));
    story.unlink(ROOT, document);

    for (int outage = 0; outage < 15; outage++) {
      story.fleet.nodes(Role.STORE).forEach(store -> store.machine().pause());
      story.world.runFor(1_000);
      story.fleet.nodes(Role.STORE).forEach(store -> store.machine().resume());
      story.world.runFor(1_000);
    }

    assertThat(story.present(document)).containsExactly(document);
  }
}
