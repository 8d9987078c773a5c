package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.Rescues;
import winnow.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.Api;
import winnow.model.message.IndexCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/** An undo never undoes or orphans the work of another commit unasked. */
class LaterWorkStoriesTest extends RescueStories {
  private final long parent = story.child(ROOT);
  private final long other = story.child(ROOT);
  private final long lost = story.child(parent);
  private final long moved = story.child(other);

  @BeforeEach
  void lengthenTheWindow() {
    story.order(new Order.SetGrace(300_000));
  }

  @Test
  void aSubtreeThatWasLeftInTheParentsSoleCareIsInTheWay() {
    long tid = replaceLostBy(moved);
    long last = story.unlink(other, moved);

    assertThat(inTheWayOf(tid, false)).containsExactly(moved);
    assertThat(story.oracle.lastCommit()).isEqualTo(last);

    story.link(ROOT, moved);
    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @Test
  void soIsOneWhoseOtherParentWasDeleted() {
    long tid = replaceLostBy(moved);
    story.unlink(ROOT, other);
    assertThat(inTheWayOf(tid, false)).containsExactly(moved);
  }

  @Test
  void soIsOneWhoseOtherParentHasBeenReclaimed() {
    long[] folder = awaitingApproval();
    long tid =
        story.commit(
            draft -> draft.link(folder[0], moved).write(folder[0]).retainAll(List.of(moved)));
    story.unlink(ROOT, other);
    story.world.runFor(700_000);
    assertThat(story.present(other)).isEmpty();
    assertThat(inTheWayOf(tid, false)).containsExactly(moved);
  }

  /** The stores still have the commit's earlier versions for a moment. */
  @Test
  void soIsOneWhoseOtherParentThatVeryCommitDeleted() {
    story.order(new Order.SetGrace(Story.GRACE_MS));
    long tid = story.commit(draft -> draft.link(parent, moved).unlink(ROOT, other));
    story.runUntil(record -> record instanceof SweepRecord.Execute);

    assertThat(inTheWayOf(tid, false)).containsExactly(moved);
  }

  @Test
  void theOperatorCanHaveItDetached() {
    long tid = replaceLostBy(moved);
    story.unlink(other, moved);
    story.ask(story.client.undo(ticket(), new Api.Undo(tid, false, true)));
    assertThat(newest(parent).refs()).containsExactly(lost);
  }

  /** As when an insert splits a B-tree's bucket, and later inserts go into the new half. */
  @Test
  void whatWasPutBelowACreatedObjectIsInTheWay() {
    long[] created = story.newIds(2);
    long tid =
        story.commit(
            draft -> draft.create(created).link(parent, created[0]).link(created[0], created[1]));
    story.child(created[1]);
    assertThat(inTheWayOf(tid, false)).containsExactly(created[1]);

    // Otherwise it would be missing once this detach is undone too.
    story.unlink(ROOT, parent);
    assertThat(inTheWayOf(tid, false)).containsExactly(created[1]);
  }

  @Test
  void aRescueCanBeUndoneUntilSomethingBelowItIsWritten() {
    long below = story.child(story.child(moved));
    story.unlink(other, moved);
    undo(replaceLostBy(moved), false);

    long tid = replaceLostBy(moved);
    story.commit(draft -> draft.write(below));
    assertThat(inTheWayOf(tid, false)).containsExactly(below);
  }

  @Test
  void orWhileItIsShownElsewhereForAWhile() {
    story.unlink(other, moved);
    long tid = replaceLostBy(moved);
    story.link(other, moved);
    story.unlink(other, moved);

    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/any-later-drop-refused-an-undo.md",
      withExceptions = AssertionError.class)
  void evenOnceTheWindowHasEndedInAPause() {
    story.order(new Order.Pause("accident"));
    story.unlink(other, moved);
    long tid = replaceLostBy(moved);
    story.link(other, moved);
    story.unlink(other, moved);
    story.order(new Order.SetGrace(Story.GRACE_MS));
    story.world.runFor(10_000);

    assertThatNoException().isThrownBy(() -> undo(tid, false));
  }

  @Test
  void orWhenAnotherOrphanHasDroppedIt() {
    story.unlink(ROOT, other);
    long tid = replaceLostBy(moved);
    story.unlink(other, moved);

    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @Test
  void aPathIsFoundThroughAnOldTreeWithParentPointersBelowANewFolder() {
    long[] tree = story.treeWithParentPointers(600, 300);
    long folder = story.child(other);
    story.commit(draft -> draft.unlink(ROOT, tree[0]).link(folder, tree[0]));
    assertThat(undo(replaceLostBy(tree[599]), false).written()).containsExactly(parent);
  }

  @Test
  void theCheckOfALongChainEndsBeforeTheCommandGivesUp() {
    long tid = replaceLostBy(endOfAChain(2_000));
    story.world.wires().delay(it -> it.request() instanceof IndexCalls.GetReferrers ? 10 : 0);

    meanwhile(story.client.undo(ticket(), tid, false));
    story.world.runFor(15_000);
    assertThat(newest(parent).refs()).containsExactly(lost);
  }

  @Test
  void aCheckThatCannotEndByThenRefusesForGood() {
    long tid = replaceLostBy(endOfAChain(2_000));
    story.world.wires().delay(it -> it.request() instanceof IndexCalls.GetReferrers ? 600 : 0);
    Database gateway = story.fleet.nodes(Role.GATEWAY).getFirst().lanes().getFirst();
    Optional<Order.Ticket> ticket = Optional.of(ticket());
    long beganMs = gateway.loop().millis();

    Refusal refusal =
        story.world.call(
            gateway.loop(),
            () ->
                refusal(
                    () -> new Rescues(gateway).undo(ticket, new Api.Undo(tid, false, false)),
                    Refusal.Code.CONFLICT));

    assertThat(refusal).hasMessageContaining("--may-detach");
    assertThat(gateway.loop().millis() - beganMs).isLessThan(15_000);
    story.world.runFor(60_000);
    assertThat(story.oracle.lastCommit()).isEqualTo(tid);
  }

  @Test
  void aPathThroughAReclaimedObjectKeepsNothing() {
    long[] emptied = awaitingApproval();
    long shared = emptied[1];
    long inner = story.child(shared);
    long bookmarks = story.child(ROOT);
    story.link(ROOT, shared);
    long tid = story.commit(draft -> draft.link(bookmarks, inner).write(emptied[0]).clear());
    story.child(inner);
    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof CollectorRecord.Release);
    story.unlink(ROOT, shared);
    story.world.runFor(15_000);
    assertThat(story.present(shared)).isEmpty();

    assertThat(inTheWayOf(tid, false)).containsExactly(inner);
  }

  @Test
  void aWriteDuringTheCheckIsGivenAsTheReason() {
    long tid = replaceLostBy(moved);
    story.unlink(other, moved);
    boolean[] isChecking = {false};
    story
        .world
        .wires()
        .delay(
            message -> {
              boolean held = message.request() instanceof IndexCalls.GetReferrers;
              isChecking[0] |= held;
              return held ? 100 : 0;
            });
    var call = story.client.undo(ticket(), tid, false);
    var answer = story.client.loop().fork(() -> catchThrowableOfType(Refusal.class, call::get));
    story.world.runUntil(() -> isChecking[0]);

    story.commit(draft -> draft.write(parent));
    story.world.runFor(3_000);

    assertThat(answer.await().ids()).containsExactly(parent);
  }

  @Test
  void aDetachBetweenTheCheckAndTheCommitIsInTheWay() {
    assertStoppedAtTheLastMoment(replaceLostBy(moved), draft -> draft.unlink(ROOT, other));
  }

  @Test
  void soIsAWriteOfWhatItWouldDetach() {
    long created = story.child(parent);
    assertStoppedAtTheLastMoment(newest(parent).tid(), draft -> draft.write(created));
  }

  private void assertStoppedAtTheLastMoment(long tid, Consumer<Draft> laterWork) {
    boolean[] isChecked = {false};
    story
        .world
        .wires()
        .delay(
            message -> {
              boolean held =
                  message.reply() == null && message.request() instanceof CommitCalls.Relink;
              isChecked[0] |= held;
              return held ? 300 : 0;
            });
    meanwhile(story.client.undo(ticket(), tid, false));
    story.world.runFor(150);
    assertThat(isChecked[0]).as("the undo is on its way to the ledger").isTrue();
    story.commit(laterWork);
    story.world.runFor(5_000);
    assertThat(newest(parent).tid()).isEqualTo(tid);
  }

  @Test
  void anUndoThatUnlinksAnOlderObjectWaitsForACollector() {
    long tid = replaceLostBy(moved);
    stopCollectors();
    story.world.runFor(10_000);
    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, false);
    assertThatThrownBy(() -> story.rest.within("an answer", call))
        .hasMessageContaining("cannot tell");
    assertThat(newest(parent).tid()).isEqualTo(tid);

    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    assertThat(story.ask(call).written()).containsExactly(parent);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 700_000})
  void anUndoOfLinksTakesBackNoLaterDeleteOrMove(long laterMs) {
    long[] folder = awaitingApproval();
    long tid = story.commit(draft -> draft.write(folder[0]).clear());
    story.world.runFor(30_000);
    story.commit(
        draft -> draft.link(folder[0], folder[1]).link(folder[0], folder[2]).link(ROOT, folder[1]));
    story.commit(draft -> draft.link(other, folder[2]).write(folder[0]).clear());
    story.world.runFor(laterMs);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(20_000);

    assertThat(inTheWayOf(tid, true)).containsExactlyInAnyOrder(folder[1], folder[2]);
    assertThat(newest(folder[0]).refs()).isEmpty();

    story.ask(story.client.undo(ticket(), new Api.Undo(tid, true, true)));
    assertThat(newest(folder[0]).refs()).hasSize(18).doesNotContain(folder[1], folder[2]);
  }

  @Test
  void aLaterDropFromAnotherListIsNotInItsWay() {
    story.link(other, lost);
    long tid = story.unlink(parent, lost);
    story.commit(draft -> draft.unlink(other, lost).write(parent));
    assertThat(undo(tid, true).written()).containsExactly(parent);
  }

  @Test
  void anUndoOfAMovesLinksTakesBackNoDeleteAtTheNewPlace() {
    long tid = story.commit(draft -> draft.unlink(other, moved).link(parent, moved));
    story.unlink(parent, moved);

    story.ask(story.client.undo(ticket(), new Api.Undo(tid, true, true)));
    assertThat(newest(other).refs()).doesNotContain(moved);
    assertThat(inTheWayOf(tid, true)).containsExactly(moved);
  }

  @Test
  void theAnswerNamesWhatWasSkippedSinceThePlanAndWhatIsInBothPlaces() {
    long deleted = story.child(other);
    long tid = story.commit(draft -> draft.link(parent, moved).write(other).clear());
    story.link(other, deleted);
    story.unlink(other, deleted);

    Supplier<Api.Undone> call = story.client.undo(ticket(), new Api.Undo(tid, true, true));
    for (Api.Undone firstOrRepeat : List.of(story.ask(call), story.ask(call))) {
      assertThat(firstOrRepeat.skipped()).containsExactly(deleted);
      assertThat(firstOrRepeat.inBoth()).containsExactly(moved);
    }
  }

  @Test
  void norOneInAFolderThatTheMoveCreatedUntilThatDeleteIsUndone() {
    long folder = story.newIds(1)[0];
    long tid =
        story.commit(
            draft ->
                draft.create(folder).link(parent, folder).unlink(other, moved).link(folder, moved));
    long delete = story.unlink(folder, moved);
    assertThat(inTheWayOf(tid, true)).containsExactly(moved);

    undo(delete, true);
    assertThat(undo(tid, true).written()).containsExactly(other);
  }

  @Test
  void anUploadThatTheCommitLinkedIsNotInTheWayAfterItsWindowHasEndedInAPause() {
    story.order(new Order.SetGrace(Story.GRACE_MS));
    long upload = story.newIds(1)[0];
    story.order(new Order.Pause("accident"));
    story.commit(draft -> draft.create(upload));
    long tid = replaceLostBy(upload);
    story.runUntilFloorPasses(story.commit(draft -> draft.write(other)));

    assertThat(undo(tid, false).written()).containsExactly(parent);
  }

  @Test
  void aLaterMoveIsStillInTheWayOnceOnlyAQuestionKeepsTheUndo() {
    long[] folder = awaitingApproval();
    long tid = story.commit(draft -> draft.link(parent, moved).write(folder[0]).clear());
    story.world.runFor(60_000);
    story.unlink(other, moved);
    story.world.runFor(60_000);
    story.commit(draft -> draft.write(other));
    story.world.runFor(800_000);

    assertThat(inTheWayOf(tid, false)).containsExactly(moved);
  }

  /** A folder that needs approval to be emptied, under a short window. */
  private long[] awaitingApproval() {
    story.order(new Order.SetSweepLimit(10));
    story.order(new Order.SetGrace(Story.GRACE_MS));
    return story.folder(20, 16);
  }

  private long endOfAChain(int length) {
    long[] chain = story.newIds(length);
    story.commit(
        draft -> {
          draft.create(chain).link(other, chain[0]);
          for (int i = 1; i < chain.length; i++) {
            draft.link(chain[i - 1], chain[i]);
          }
        });
    return chain[length - 1];
  }

  private long replaceLostBy(long id) {
    return story.commit(draft -> draft.unlink(parent, lost).link(parent, id));
  }

  private long[] inTheWayOf(long tid, boolean linksOnly) {
    return refusal(() -> undo(tid, linksOnly), Refusal.Code.CONFLICT).ids();
  }
}
