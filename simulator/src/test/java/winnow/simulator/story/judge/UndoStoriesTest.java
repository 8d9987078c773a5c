package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.gateway.Refusal;
import winnow.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.log.JudgeRecord;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.operator.RescueStories;
import winnow.world.MemoryDisk;

/** An operator takes a commit back. The oracle checks every undo's commit against the history. */
class UndoStoriesTest extends RescueStories {
  private static final int SIZE = 1_000;
  private static final long LONG_MS = 200_000;

  /** Too wide for its references to be inline, so its old versions form a chain. */
  private final long[] folder = story.folder(40, SIZE);

  private final long parent = folder[0];
  private final Life.Version original = newest(parent);

  @Test
  void everyRewrittenObjectGetsItsBodyAndOrderBackWithNoCollector() {
    Life.Version other = newest(folder[9]);
    stopCollectors();
    long created = story.newId();
    long tid =
        story.commit(
            draft -> draft.unlink(parent, folder[5]).create(created).link(folder[9], created));

    assertThat(undo(tid, false).written()).containsExactlyInAnyOrder(parent, folder[9]);

    assertIsAgain(parent, original);
    assertIsAgain(folder[9], other);
  }

  @Test
  void aLaterWriteStopsItButNotTheLinks() {
    long tid = story.commit(draft -> draft.unlink(parent, folder[5]).write(folder[9]));
    long added = story.child(parent);
    Life.Version edited = newest(parent);

    assertThat(refusal(() -> undo(tid, false), Refusal.Code.CONFLICT).ids())
        .containsExactly(parent);
    assertThat(story.oracle.lastCommit()).isEqualTo(edited.tid());

    assertThat(undo(tid, true).written()).containsExactly(parent);
    assertThat(newest(parent).refs())
        .startsWith(original.refs().toArray(Long[]::new))
        .endsWith(added);
    assertThat(newest(parent).body()).isEqualTo(edited.body());
    assertThat(undo(tid, true).written()).isEmpty();
  }

  @Test
  void aRepeatGivesTheSameAnswerAndAnUndoCanBeUndone() {
    long tid = story.unlink(parent, folder[5]);
    Life.Version detached = newest(parent);
    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, false);
    Api.Undone first = story.ask(call);

    undo(first.tid(), false);

    assertThat(story.ask(call)).usingRecursiveComparison().isEqualTo(first);
    assertIsAgain(parent, detached);
  }

  @Test
  void aRepeatDoesNotSayThatWhatItRestoredWasLeftOut() {
    long tid = story.commit(draft -> draft.write(folder[9]));
    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, false);
    Api.Undone first = story.ask(call);

    story.unlink(parent, folder[9]);
    story.world.runFor(30_000);

    assertThat(story.oracle.graph().get(folder[9]).isReclaimed()).isTrue();
    assertThat(story.ask(call))
        .usingRecursiveComparison()
        .ignoringFields("incomplete")
        .isEqualTo(first);
  }

  @Test
  void whatIsNoCommitOrHasExpiredIsRefused() {
    long tid = story.unlink(parent, folder[5]);
    refusal(() -> undo(tid + 1, false), Refusal.Code.INVALID);
    refusal(() -> undo(Long.MAX_VALUE, false), Refusal.Code.INVALID);
    long creation = story.commit(draft -> draft.create(story.newId()));
    refusal(() -> undo(creation, false), Refusal.Code.INVALID);
    refusal(() -> undo(creation, true), Refusal.Code.INVALID);

    story.runUntilFloorPasses(tid);
    story.world.runFor(5_000);

    refusal(() -> undo(tid, false), Refusal.Code.SNAPSHOT_TOO_OLD);
  }

  @Test
  void aPauseKeepsWhatADetachReplacedAndNothingElse() {
    Life.Version saved = newest(folder[9]);
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[5]);
    long save = story.commit(draft -> draft.write(folder[9]));
    story.world.runFor(700_000);
    story.restart(story.fleet.nodes());
    story.world.runFor(20_000);

    assertThat(isOnDisk(saved)).as("what a plain save replaced").isFalse();
    refusal(() -> undo(save, false), Refusal.Code.SNAPSHOT_TOO_OLD);
    assertThat(story.status().blockers())
        .anyMatch(it -> it.contains("undo works for every detach"));
    assertThat(story.status().erasureLagMs()).isBetween(710_000L, 730_000L);
    assertThat(story.status().purgeLagMs()).isLessThan(5_000);
    undo(tid, false);
    assertIsAgain(parent, original);
  }

  @Test
  void aPauseKeepsWhatAMoveReplacedToo() {
    story.order(new Order.Pause("accident"));
    long move = story.commit(draft -> draft.unlink(parent, folder[5]).link(ROOT, folder[5]));
    story.world.runFor(LONG_MS);

    undo(move, false);

    assertIsAgain(parent, original);
  }

  @Test
  void aPauseKeepsBothCommitsIfARebuildSeesThePaste() {
    story.order(new Order.SetGrace(30_000));
    story.order(new Order.Pause("accident"));
    long other = story.child(ROOT);
    long image = folder[5];
    story.link(other, image);
    story.unlink(ROOT, parent);
    story.world.runFor(1_000);
    long first = story.unlink(other, image);
    long second = story.unlink(parent, image);
    story.link(ROOT, parent);
    story.world.runFor(3_000);
    assertThat(story.oracle.verdicts().markOf(image)).isEqualTo(first);

    // This time the judge sees the paste, which must not give the orphan to another commit.
    story.order(new Order.Rebuild());
    story.world.runFor(LONG_MS);

    assertThat(story.oracle.verdicts().markOf(image)).isEqualTo(first);
    assertUndone(second);
    assertUndone(first);
  }

  @Test
  void aPauseKeepsItThroughARebuildThatIsAskedForTwice() {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[5]);
    story.world.runFor(LONG_MS);
    List<Long> pieces = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof JudgeRecord.Piece) {
            pieces.add(entry.tid());
          }
        });
    story
        .world
        .wires()
        .delay(it -> it.reply() == null && it.request().toString().contains("Verdict[") ? 500 : 0);
    story.order(new Order.Rebuild());
    story.world.runUntil(() -> !pieces.isEmpty());
    story.order(new Order.Rebuild());
    story.world.runFor(1_000);

    undo(tid, false);
    assertIsAgain(parent, original);
  }

  @Test
  void theLinksComeBackAfterTheParentsLaterVersionsHaveGone() {
    story.order(new Order.Pause("accident"));
    long tid = story.commit(draft -> draft.unlink(parent, folder[5]).unlink(parent, folder[30]));
    long added = story.newId();
    story.commit(draft -> draft.create(added).write(parent).addFirst(added));
    story.commit(draft -> draft.write(parent));
    story.world.runFor(LONG_MS);

    undo(tid, true);

    assertThat(newest(parent).refs())
        .startsWith(added)
        .endsWith(original.refs().toArray(Long[]::new))
        .hasSize(41);
  }

  @Test
  void whatWasKeptIsErasedAfterTheResume() {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[5]);
    story.world.runFor(LONG_MS);
    assertThat(isOnDisk(original)).isTrue();

    story.order(new Order.Resume());
    story.world.runFor(20_000);

    assertThat(isOnDisk(original)).as("what the pause kept").isFalse();
    refusal(() -> undo(tid, false), Refusal.Code.SNAPSHOT_TOO_OLD);
    assertThat(story.status().blockers()).noneMatch(it -> it.contains("undo"));
    assertThat(story.status().erasureLagMs()).isLessThan(15_000);
  }

  @Test
  void newCopiesTakeWhatIsKept() {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[5]);
    story.world.runFor(LONG_MS);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.machine().crash();
      store.machine().disk().wipe();
      store.start();
      story.world.runFor(5_000);
      story.rest.await("a new copy", () -> story.client.status().healthy());
    }

    undo(tid, false);

    assertIsAgain(parent, original);
  }

  @Test
  void aQuestionKeepsItsOwnCommitAndNoEarlierOneNorAPlainSave() {
    long[] small = story.folder(1, SIZE);
    List<Life.Version> others = List.of(newest(small[0]), newest(folder[9]));
    story.order(new Order.SetSweepLimit(10));
    long smallDetach = story.unlink(small[0], small[1]);
    long tid = emptyTheFolder();
    story.commit(draft -> draft.write(folder[9]));
    story.world.runFor(900_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(20_000);

    assertThat(others).as("what other commits replaced").noneMatch(this::isOnDisk);
    refusal(() -> undo(smallDetach, false), Refusal.Code.SNAPSHOT_TOO_OLD);
    assertThat(story.status().blockers())
        .anyMatch(it -> it.endsWith("until sweep " + tid + " is approved or undone"));
    assertUndone(tid);
    assertIsAgain(parent, original);
    story.settle();
  }

  @Test
  void aQuestionThatIsAskedAfterTheWindowStillKeepsItsCommit() {
    story.order(new Order.SetSweepLimit(10));
    stopCollectors();
    long tid = emptyTheFolder();
    story.world.runFor(2 * LONG_MS);
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    story.world.runFor(30_000);

    assertUndone(tid);
    assertIsAgain(parent, original);
  }

  @Test
  void aKeptBodyThatIsDamagedIsRepaired() {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[5]);
    story.world.runFor(LONG_MS);
    MemoryDisk disk = story.fleet.node("store-1").machine().disk();
    // The scrub finds the current body, and then checks all.
    for (Life.Version version : List.of(original, newest(parent))) {
      for (String path : disk.files("")) {
        int at = Bytes.indexOf(disk.inspect(path), version.body());
        if (at >= 0) {
          disk.damage(path, at);
        }
      }
    }

    story.world.runFor(LONG_MS);

    assertThat(List.of(original, newest(parent)))
        .as("repaired bodies")
        .allMatch(
            it ->
                disk.files("").stream()
                    .anyMatch(path -> Bytes.indexOf(disk.inspect(path), it.body()) >= 0));
    assertThat(story.counted("store_repaired_bodies")).isEqualTo(2);
    assertUndone(tid);
  }

  @Test
  void aRelinkThatFoundNothingToDoDoesNotLinkLater() {
    Supplier<Long> relink = story.client.relink(ticket(), folder[5], parent);
    assertThat(story.ask(relink)).isEqualTo(original.tid());
    story.unlink(parent, folder[5]);

    refusal(() -> story.ask(relink), Refusal.Code.CONFLICT);
  }

  @Test
  void anApprovalLetsItGo() {
    story.order(new Order.SetSweepLimit(10));
    long tid = emptyTheFolder();
    story.world.runFor(2 * LONG_MS);
    assertThat(isOnDisk(original)).isTrue();

    story.order(new Order.Approve(tid));
    story.world.runFor(20_000);

    assertThat(isOnDisk(original)).as("what the approved commit replaced").isFalse();
  }

  @Test
  void aKeptVersionGoesWithItsObject() {
    long[] small = story.folder(1, SIZE);
    Life.Version other = newest(small[1]);
    story.order(new Order.SetSweepLimit(10));
    long tid =
        story.commit(
            draft -> {
              draft.write(parent).clear();
              draft.write(small[1]);
            });
    story.world.runFor(2 * LONG_MS);
    assertThat(isOnDisk(other)).isTrue();

    story.unlink(small[0], small[1]);
    story.world.runFor(60_000);

    assertThat(isOnDisk(other)).as("a reclaimed object's version").isFalse();
    assertThat(story.status().erasureLagMs()).isGreaterThan(2 * LONG_MS);
    assertThat(undo(tid, false).reclaimed()).containsExactly(small[1]);
    assertIsAgain(parent, original);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 300000", "false, 300000"})
  void aLateCallDoesNotUndoALaterDetach(boolean sameParent, long lateMs) {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[5]);
    Supplier<Long> relink = story.client.relink(ticket(), folder[5], parent);
    Supplier<Api.Undone> undo = story.client.undo(ticket(), tid, true);
    story.link(sameParent ? parent : ROOT, folder[5]);
    story.unlink(sameParent ? parent : ROOT, folder[5]);
    story.world.runFor(lateMs);

    assertThat(refusal(() -> story.ask(relink), Refusal.Code.CONFLICT).ids())
        .containsExactly(folder[5]);
    refusal(() -> story.ask(undo), Refusal.Code.CONFLICT);

    story.ask(story.client.relink(ticket(), folder[5], parent));
    assertThat(newest(parent).refs()).endsWith(folder[5]);
  }

  @Test
  void norDoesOneThatIsHeldUpOnItsWayToTheLedger() {
    story.order(new Order.Pause("accident"));
    story.unlink(parent, folder[5]);
    story
        .world
        .wires()
        .delay(it -> it.reply() == null && it.request() instanceof CommitCalls.Relink ? 300 : 0);
    relinkMeanwhile(ticket(), folder[5]);
    story.world.runFor(100);

    story.link(ROOT, folder[5]);
    story.unlink(ROOT, folder[5]);
    story.world.runFor(5_000);

    assertThat(newest(parent).refs()).doesNotContain(folder[5]);
  }

  @Test
  void norDoesOneThatArrivesWithTheDetach() {
    story.order(new Order.Pause("accident"));
    for (int round = 0; round < 120; round++) {
      long id = folder[5];
      story.unlink(parent, id);
      Order.Ticket ticket = ticket();
      story.link(ROOT, id);
      long heldMs = round % 24;
      story
          .world
          .wires()
          .delay(
              it -> it.reply() == null && it.request() instanceof CommitCalls.Propose ? heldMs : 0);
      relinkMeanwhile(ticket, id);
      long detached = story.unlink(ROOT, id);
      story.world.runFor(1_000);

      if (newest(parent).refs().contains(id)) {
        assertThat(newest(parent).tid()).as("the relink came first").isLessThan(detached);
      } else {
        story.link(parent, id);
      }
    }
  }

  @Test
  void onceBodiesHoldIdsOnlyAWholeUndoIsMade() {
    long declared = story.ask(() -> story.client.declare(true));
    story.world.runFor(LONG_MS);
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertThat(story.ask(() -> story.client.declare(true))).isEqualTo(declared);
    assertThat(story.status().bodiesHoldIds()).isTrue();
    long tid = story.unlink(parent, folder[5]);

    refusal(
        () -> story.ask(story.client.relink(ticket(), folder[5], parent)), Refusal.Code.INVALID);
    refusal(() -> undo(tid, true), Refusal.Code.INVALID);

    undo(tid, false);
    assertIsAgain(parent, original);
  }

  private long emptyTheFolder() {
    return story.commit(draft -> draft.write(parent).clear());
  }

  private void assertUndone(long tid) {
    assertThatCode(() -> undo(tid, false)).as("the undo fails").doesNotThrowAnyException();
  }

  @Test
  void aRelinkOfMoreObjectsIsNotTakenForARepeatBecauseOfItsTicket() {
    story.order(new Order.Pause("accident"));
    story.unlink(parent, folder[5]);
    story.unlink(parent, folder[6]);
    Order.Ticket ticket = ticket();
    story.ask(story.client.relink(ticket, folder[5], parent));

    story.ask(story.client.relink(ticket, new long[] {folder[5], folder[6]}, parent));

    assertThat(newest(parent).refs()).endsWith(folder[5], folder[6]);
  }

  @Test
  void everyAttemptToRelinkAReclaimedObjectGetsTheReason() {
    story.unlink(parent, folder[5]);
    story.settle();
    Supplier<Long> call = story.client.relink(ticket(), folder[5], parent);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(refusal(() -> story.ask(call), Refusal.Code.DANGLING_REFERENCE).ids())
          .containsExactly(folder[5]);
    }
  }

  private void relinkMeanwhile(Order.Ticket ticket, long id) {
    meanwhile(story.client.relink(ticket, id, parent));
  }

  private void assertIsAgain(long id, Life.Version earlier) {
    assertThat(newest(id).tid()).isGreaterThan(earlier.tid());
    assertThat(newest(id).refs()).isEqualTo(earlier.refs());
    assertThat(newest(id).body()).isEqualTo(earlier.body());
  }
}
