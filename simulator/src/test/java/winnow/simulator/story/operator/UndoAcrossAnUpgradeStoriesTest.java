package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.story.Story;

/** Of the commits before finalizing, the ledger has not noted which parent lost which object. */
class UndoAcrossAnUpgradeStoriesTest {
  private final Story story = Story.beforeFinalizing();
  private final long parent = story.child(ROOT);
  private final long other = story.child(ROOT);
  private final long document = story.child(parent);

  @Test
  void aLaterDropFromAnotherParentIsNotInTheWay() {
    long tid = dropFromOneOfTwoParents();
    story.commit(draft -> draft.unlink(other, document).write(parent));
    story.finalizeUpgrade();

    assertThat(undoLinks(tid).written()).containsExactly(parent);
  }

  @Test
  void norIsItCalledADeleteWhenTheStoresCannotTell() {
    long tid = dropFromOneOfTwoParents();
    story.commit(draft -> draft.unlink(other, document).write(parent));
    for (int saves = 0; saves < 205; saves++) {
      story.commit(draft -> draft.write(parent));
    }
    story.finalizeUpgrade();

    // The oracle knows that nothing is in the way, so it objects to any refusal.
    assertThatThrownBy(() -> undoLinks(tid)).hasMessageContaining("It is not known whether");
    var skipping = new Api.Undo(tid, true, true);
    assertThat(story.ask(story.client.undo(story.ask(story.client::newTicket), skipping)).written())
        .containsExactly(parent);
  }

  @Test
  void aLaterDropFromTheSameParentIs() {
    long tid = dropFromOneOfTwoParents();
    story.link(parent, document);
    story.commit(draft -> draft.unlink(parent, document).write(other));
    story.finalizeUpgrade();

    assertThat(RescueStories.refusal(() -> undoLinks(tid), Refusal.Code.CONFLICT).ids())
        .containsExactly(document);
  }

  private long dropFromOneOfTwoParents() {
    story.order(new Order.SetGrace(300_000));
    story.link(other, document);
    return story.unlink(parent, document);
  }

  private Api.Undone undoLinks(long tid) {
    story.world.runFor(1_000); // The gateways learn of the new version.
    return story.ask(story.client.undo(story.ask(story.client::newTicket), tid, true));
  }
}
