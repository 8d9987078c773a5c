package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Refusal;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/** While the collectors are down, bodies are erased in time, and orphans can still be got back. */
class UndoInAnOutageStoriesTest extends RescueStories {
  private static final long WINDOW_MS = 10_000;

  private final long[] folder = story.folder(3, 200);
  private final long parent = folder[0];

  @ParameterizedTest
  @ValueSource(longs = {1_000, 9_000})
  void theLinksComeBackOnceTheBodiesAreErased(long leftMs) {
    Life.Version replaced = newest(parent);
    long tid = detachAndStopCollectors(leftMs);
    assertThat(isOnDisk(replaced)).isTrue();

    story.world.runFor(600_000);
    assertThat(isOnDisk(replaced)).as("what the detach replaced").isFalse();
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(200_000);
    assertThat(refusal(() -> undo(tid, false), Refusal.Code.SNAPSHOT_TOO_OLD))
        .hasMessageContaining("--links-only");
    undo(tid, true);

    assertThat(newest(parent).refs()).containsExactly(folder[2], folder[3], folder[1]);
  }

  @Test
  void whereBodiesHoldIdsTheWholeUndoOutlastsTheWindow() {
    story.ask(() -> story.client.declare(true));
    long tid = detachAndStopCollectors(1_000);
    story.world.runFor(30_000);

    undo(tid, false);

    assertThat(newest(parent).refs()).containsExactly(folder[1], folder[2], folder[3]);
  }

  @Test
  void aLaterDropIsStillInTheWay() {
    long tid = detachAndStopCollectors(1_000);
    story.link(parent, folder[1]);
    story.unlink(parent, folder[1]);
    story.world.runFor(800_000);

    assertThat(refusal(() -> undo(tid, true), Refusal.Code.CONFLICT).ids())
        .containsExactly(folder[1]);
  }

  @Test
  void theLedgerForgetsTheDropOnceTheOrphansHaveGone() {
    long tid = detachAndStopCollectors(1_000);
    story.world.runFor(30_000);

    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    story.world.runFor(30_000);

    assertThat(story.present(folder[1])).isEmpty();
    refusal(() -> undo(tid, true), Refusal.Code.SNAPSHOT_TOO_OLD);
  }

  @Test
  void anUndoWhoseOnlyParentHasBeenReclaimedIsRefused() {
    long tid = dropAndLoseTheParent(story.child(Story.ROOT), draft -> {});

    assertThat(refusal(() -> undo(tid, true), Refusal.Code.INVALID))
        .hasMessageContaining("still exists");
  }

  @Test
  void andOneOfTwoIsNamed() {
    long lost = story.child(Story.ROOT);
    story.link(Story.ROOT, folder[1]);
    long tid = dropAndLoseTheParent(lost, draft -> draft.unlink(parent, folder[1]));

    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, true);
    assertThat(story.ask(call).reclaimed()).contains(lost);
    assertThat(story.ask(call).reclaimed()).as("a repeat").contains(lost);
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  /** Afterwards only the ledger knows what the commit dropped, and the feed has passed it. */
  private long dropAndLoseTheParent(long lost, Consumer<Draft> more) {
    long child = story.child(lost);
    story.order(new Order.SetGrace(WINDOW_MS));
    long tid = story.commit(draft -> more.accept(draft.unlink(lost, child)));
    story.unlink(Story.ROOT, lost);
    stopCollectors();
    story.world.runFor(800_000);
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    story.world.runUntil(() -> story.oracle.graph().get(lost).isReclaimed());
    stopCollectors();
    return tid;
  }

  private long detachAndStopCollectors(long leftMs) {
    story.order(new Order.SetGrace(WINDOW_MS));
    long tid = story.unlink(parent, folder[1]);
    story.world.runFor(WINDOW_MS - leftMs);
    stopCollectors();
    return tid;
  }
}
