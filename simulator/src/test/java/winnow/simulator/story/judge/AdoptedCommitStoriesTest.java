package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.model.Ids.ROOT;

import org.junit.jupiter.api.Test;
import winnow.ledger.feed.ChangeHistory;
import winnow.ledger.feed.DropHistory;
import winnow.ledger.feed.FeedTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.model.message.SweepStep;
import winnow.runtime.KeyValues;
import winnow.simulator.cluster.Node;

/** Of a commit of 0.2.0, the ledger does not know which objects it created. */
class AdoptedCommitStoriesTest extends SweepLimitStories {
  private final long top = story.folder(20, 1)[0];

  @Test
  void itCanBeUndoneInAPause() {
    story.order(new Order.Pause("accident"));

    undo(replaceTheFolderUnderTheOldRelease());

    assertThat(story.oracle.graph().isReachable(top)).isTrue();
  }

  @Test
  void itCanBeUndoneWhileItAwaitsApproval() {
    story.order(new Order.SetSweepLimit(10));

    undo(replaceTheFolderUnderTheOldRelease());

    assertThat(story.oracle.graph().isReachable(top)).isTrue();
  }

  @Test
  void andAlsoAfterARebuild() {
    story.order(new Order.SetSweepLimit(10));
    long commit = replaceTheFolderUnderTheOldRelease();
    rebuild();

    undo(commit);

    assertThat(story.oracle.graph().isReachable(top)).isTrue();
  }

  @Test
  void butAVersionThatWasLetGoIsNotTakenForACreation() {
    story.world.wires().drop(it -> it.request() instanceof SweepStep);
    long commit = replaceTheFolderUnderTheOldRelease();
    story.world.runFor(300_000);

    story.order(new Order.SetSweepLimit(10));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).hasSize(1);
    assertThatThrownBy(() -> undo(commit)).hasMessageContaining("has left the grace window");
  }

  private long replaceTheFolderUnderTheOldRelease() {
    story.order(new Order.SetGrace(10_000));
    story.world.runFor(3_000);
    long fresh = story.newId();
    long tid = story.commit(draft -> draft.create(fresh).link(ROOT, fresh).unlink(ROOT, top));
    story.world.runFor(3_000);
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      member.machine().crash();
      var disk = member.machine().disk();
      try (KeyValues table = disk.openKeyValues(disk.tables("ledger").getFirst())) {
        DropHistory.adopt(
            new ChangeHistory(table, tid, tid, FeedTuning.STANDARD), tid - 1, tid, table);
      }
      member.start();
    }
    story.world.runFor(2 * LONG_ENOUGH_MS);
    return tid;
  }

  private void undo(long commit) {
    story.ask(story.client.undo(story.ask(story.client::newTicket), commit, false));
  }
}
