package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.Rescues;
import winnow.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.UndoCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;

/** While an orphan exists it can be got back, and what the operator is told about that is true. */
class WayBackStoriesTest extends RescueStories {
  private final long[] folder = story.folder(20, 200);
  private final long parent = folder[0];

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anObjectThatHasBeenReclaimedIsLeftOutAndNamed(boolean linksOnly) {
    long tid = emptyTheFolderAndLoseOne();

    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, linksOnly);
    assertThat(story.ask(call).reclaimed()).containsExactly(folder[1]);
    assertThat(newest(parent).refs()).hasSize(19);
    assertThat(story.ask(call).reclaimed()).as("a repeat").containsExactly(folder[1]);
  }

  @Test
  void aDroppedReferenceToItselfAndANewLinkAreNoMove() {
    story.order(new Order.SetGrace(600_000));
    long page = folder[2];
    long listing = story.child(ROOT);
    story.link(page, page);
    long tid =
        story.commit(
            draft -> draft.unlink(parent, folder[1]).unlink(page, page).link(listing, page));
    story.unlink(listing, page);

    undo(tid, true);

    assertThat(newest(parent).refs()).contains(folder[1]);
    assertThat(newest(page).refs()).containsExactly(page);
  }

  @Test
  void noBodyComesBackThatHoldsAReclaimedId() {
    story.ask(() -> story.client.declare(true));
    long tid = emptyTheFolderAndLoseOne();

    assertThat(refusal(() -> undo(tid, false), Refusal.Code.INVALID).ids())
        .containsExactly(folder[1]);
    assertThat(newest(parent).tid()).isEqualTo(tid);
  }

  private long emptyTheFolderAndLoseOne() {
    story.order(new Order.SetSweepLimit(10));
    story.link(ROOT, folder[1]);
    long tid = story.commit(draft -> draft.write(parent).clear());
    story.unlink(ROOT, folder[1]);
    story.world.runFor(30_000);
    story.order(new Order.Pause("accident"));
    return tid;
  }

  @Test
  void aRepeatThatTheFeedHasPassedCallsNothingRestoredLeftOut() {
    story.order(new Order.SetSweepLimit(10));
    long saved = story.child(ROOT);
    long[] neverLinked = story.newIds(20);
    long tid =
        story.commit(draft -> draft.create(neverLinked).unlink(parent, folder[1]).write(saved));
    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, false);
    long made = story.ask(call).tid();
    story.unlink(ROOT, saved);
    story.world.runFor(200_000);

    assertThat(story.present(saved)).isEmpty();
    Api.Undone repeat = story.ask(call);
    assertThat(repeat.tid()).isEqualTo(made);
    assertThat(repeat.reclaimed()).isEmpty();
    assertThat(repeat.incomplete()).isTrue();
  }

  @Test
  void anUndoThatWasRefusedIsNotMadeAfterwards() {
    long tid = story.commit(draft -> draft.write(parent));
    Api.Transaction reader = story.transaction(16, draft -> draft.check(parent));
    story.ask(() -> story.client.prepare(reader, new Api.Lease(30_000, false)));
    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, false);
    story.world.runFor(1_500);
    meanwhile(call);
    story.runUntilFloorPasses(tid);
    story.world.runFor(200);

    refusal(() -> story.ask(call), Refusal.Code.SNAPSHOT_TOO_OLD);
    story.ask(() -> story.client.abort(reader.requestId()));
    story.world.runFor(5_000);
    assertThat(newest(parent).tid()).isEqualTo(tid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongListThatIsSavedAfterTheTicketIsNotInTheWay(boolean relinks) {
    story.order(new Order.Pause("accident"));
    long list = story.child(ROOT);
    story.commit(draft -> draft.write(list).addAll(Collections.nCopies(12_000, folder[2])));
    Supplier<?> call = wayBack(story.unlink(parent, folder[1]), relinks);
    story.commit(draft -> draft.write(list).clear());

    story.ask(call);
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFolderThatIsEditedAllTheTimeTakesItsDocumentBack(boolean relinks) {
    story.order(new Order.Pause("accident"));
    Supplier<?> call = wayBack(story.unlink(parent, folder[1]), relinks);
    keepTheFolderBusy();

    story.ask(call);
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  @Test
  void aHubThatOthersDropDuringTheCallIsNotInTheWay() {
    story.order(new Order.Pause("accident"));
    long hub = folder[2];
    long page = story.child(ROOT);
    story.commit(draft -> draft.link(ROOT, hub).link(page, hub));
    long tid = story.commit(draft -> draft.unlink(parent, folder[1]).unlink(parent, hub));
    Supplier<?> call = wayBack(tid, false);
    story.unlink(page, hub);

    story.ask(call);
    assertThat(newest(parent).refs()).startsWith(folder[1], hub);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsOneThatIsDroppedAllTheTime(boolean relinks) {
    story.order(new Order.SetGrace(60_000));
    long page = story.child(ROOT);
    story.link(ROOT, folder[1]);
    Supplier<?> call = wayBack(story.unlink(parent, folder[1]), relinks);
    story.world.wires().delay(it -> it.request() instanceof CommitCalls.Relink ? 50 : 0);
    story.client.loop().repeat(1, () -> toggle(page, folder[1]));
    story.world.runFor(200);

    story.ask(call);
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butADeleteBesideAHubStandsAndSoDoesThatOfTheHubItself(boolean deletesTheHub) {
    story.order(new Order.Pause("accident"));
    long hub = folder[2];
    long page = story.child(ROOT);
    long shelf = story.child(ROOT);
    story.commit(draft -> draft.link(shelf, hub).link(page, hub));
    long tid = story.commit(draft -> draft.unlink(parent, folder[1]).unlink(parent, hub));
    Supplier<?> call = wayBack(tid, false);
    story.commit(draft -> draft.unlink(page, hub).link(page, folder[1]));
    boolean[] isChecked = {false};
    story
        .world
        .wires()
        .delay(
            message -> {
              boolean held =
                  message.reply() == null
                      && message.request() instanceof CommitCalls.Relink relink
                      && relink.parents().length > 0;
              isChecked[0] |= held;
              return held ? 300 : 0;
            });
    meanwhile(call);
    story.world.runFor(150);
    assertThat(isChecked[0]).as("the second try is on its way to the ledger").isTrue();

    story.unlink(deletesTheHub ? ROOT : page, deletesTheHub ? shelf : folder[1]);
    story.world.runFor(5_000);
    assertThat(newest(parent).tid()).isEqualTo(tid);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/busy-folder-refused-rescues.md",
      withExceptions = AssertionError.class)
  void aRelinkThatChecksItsParentIsTakenByABusyFolder() {
    story.order(new Order.Pause("accident"));
    story.unlink(parent, folder[1]);
    Order.Ticket ticket = ticket();
    long[] ids = {folder[1]};
    story.oracle.undos().rescues().relink(ticket, ids, parent);
    Database lane = story.fleet.nodes(Role.GATEWAY).getFirst().lanes().getFirst();
    Rescues rescues = new Rescues(lane);
    keepTheFolderBusy();

    assertThatNoException()
        .isThrownBy(
            () ->
                story.world.call(
                    lane.loop(),
                    () -> rescues.relink(Optional.of(ticket), ids, parent, List.of(_ -> {}))));
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  @Test
  void aBurstOfEditsDoesNotCostADocumentItsPlace() {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(parent, folder[1]);
    keepTheFolderBusy(8);

    undo(tid, true);
    assertThat(newest(parent).refs()).startsWith(folder[1]);
  }

  @Test
  void aQuietListGetsItsOrderBackBesideABusyOne() {
    story.order(new Order.Pause("accident"));
    long[] quiet = story.folder(3, 16);
    long tid = story.commit(draft -> draft.unlink(parent, folder[1]).unlink(quiet[0], quiet[1]));
    story.commit(draft -> draft.write(quiet[0]));
    keepTheFolderBusy();

    undo(tid, true);
    assertThat(newest(quiet[0]).refs()).containsExactly(quiet[1], quiet[2], quiet[3]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDetachThatShortenedABodyIsTakenBackOnAFullDisk(boolean byOperator) {
    story.order(new Order.SetGrace(60_000));
    leaveFree(600_000);
    long tid = story.commit(180, draft -> draft.unlink(parent, folder[1]));

    if (byOperator) {
      story.rest.within("an answer", story.client.undo(ticket(), tid, false));
    } else {
      story.tryOnce(story.transaction(200, draft -> draft.link(parent, folder[1])));
    }
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  @Test
  void aLinkThatAFullDiskRefusesKeepsItsTargetWhileOtherOrphansGo() {
    long below = story.child(folder[1]);
    Api.Transaction link = linkThatFindsNoRoom();
    story.world.runFor(2_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(120_000);
    assertThat(story.present(folder[1], below, folder[2])).containsExactly(folder[1], below);
    assertThat(story.status().blockers()).anyMatch(it -> it.contains("refused links to 1 objects"));

    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().disk().relent());
    story.world.runFor(5_000);
    story.ask(() -> story.client.commit(link));
    assertThat(story.oracle.graph().isReachable(below)).isTrue();
  }

  @Test
  void butNotForEverNorOneThatTheRootReachedAtTheTime() {
    linkThatFindsNoRoom();
    story.unlink(parent, folder[3]);
    story.world.runFor(60_000);
    assertThat(story.present(folder[1], folder[3])).containsExactly(folder[1]);

    story.world.runFor(600_000);
    assertThat(story.present(folder[1])).isEmpty();
  }

  @Test
  void andAnOutageDoesNotCountTowardItsWindow() {
    Api.Transaction link = linkThatFindsNoRoom();
    story.world.runFor(40_000);
    List<Node> gateways = story.fleet.nodes(Role.GATEWAY);
    gateways.forEach(gateway -> gateway.machine().crash());
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().disk().relent());
    story.world.runFor(60_000);
    gateways.forEach(Node::start);
    story.world.runFor(3_000);

    assertThat(story.present(folder[1], folder[2])).containsExactly(folder[1]);
    story.ask(() -> story.client.commit(link));
  }

  @Test
  void aTransactionWhoseFirstPartFindsNoRoomKeepsItsTargetsToo() {
    story.order(new Order.SetGrace(20_000));
    story.commit(draft -> draft.unlink(parent, folder[1]).unlink(parent, folder[2]));
    leaveFree(600_000);
    Api.Transaction part = story.transaction(400_000, draft -> draft.write(folder[9]));
    assertThatThrownBy(() -> story.rest.within("an answer", () -> story.client.stage(part, 5_000)))
        .hasMessageContaining("is full");

    keep(folder[1]);
    story.unlink(parent, folder[3]);
    story.world.runFor(400_000);
    keep(folder[1]);
    story.world.runFor(300_000);
    assertThat(story.present(folder[1], folder[2], folder[3])).containsExactly(folder[1]);
  }

  @Test
  void aKeepHoldsOnlyWhatWasAnOrphanAtTheTime() {
    story.order(new Order.SetGrace(20_000));
    story.commit(draft -> draft.unlink(parent, folder[1]).unlink(parent, folder[2]));
    leaveFree(600_000);

    keep(folder[1], folder[3]);
    story.unlink(parent, folder[3]);
    story.world.runFor(60_000);

    assertThat(story.present(folder[1], folder[2], folder[3])).containsExactly(folder[1]);
  }

  /** What is refused comes ahead of its transaction, so the cluster never hears of the link. */
  @ParameterizedTest
  @ValueSource(strings = {"a part", "an upload's first chunk", "its next chunk"})
  void noWindowEndsWhileWorkWithUnseenLinksWaitsForRoom(String refused) {
    refusalAheadOfItsLink(refused).run();
    story.world.runFor(2_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(120_000);

    assertThat(story.present(folder[1])).containsExactly(folder[1]);
    assertThat(story.status().blockers()).anyMatch(it -> it.contains("an upload or a part"));
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().disk().relent());
    story.world.runFor(10_000);
    story.link(ROOT, folder[1]);
    story.world.runFor(60_000);
    assertThat(story.present(folder[1], folder[2])).containsExactly(folder[1]);
  }

  @Test
  void butSuchWorkCannotKeepADiskFullHoweverOftenItIsTried() {
    Runnable attempt = refusalAheadOfItsLink("a part");
    for (int i = 0; i < 45; i++) {
      attempt.run();
      story.world.runFor(15_000);
    }

    assertThat(story.present(folder[1], folder[2])).isEmpty();
  }

  @Test
  void norDoesALongWindowMakeThatLastLonger() {
    Runnable attempt = refusalAheadOfItsLink("a part", 900_000);
    story.world.runFor(890_000);
    for (int i = 0; i < 21; i++) {
      attempt.run();
      story.world.runFor(60_000);
    }

    assertThat(story.present(folder[1], folder[2])).isEmpty();
  }

  private Runnable refusalAheadOfItsLink(String refused) {
    return refusalAheadOfItsLink(refused, 20_000);
  }

  private Runnable refusalAheadOfItsLink(String refused, long graceMs) {
    story.order(new Order.SetGrace(graceMs));
    long chunk = story.newId();
    long manifest = story.newId();
    story.commit(draft -> draft.create(manifest));
    story.commit(draft -> draft.unlink(parent, folder[1]).unlink(parent, folder[2]));
    leaveFree(600_000);
    Api.Transaction work =
        story.transaction(
            400_000,
            draft -> {
              switch (refused) {
                case "a part" -> draft.write(folder[9]);
                case "its next chunk" -> draft.create(chunk).link(manifest, chunk);
                default -> draft.create(chunk);
              }
            });
    return () ->
        assertThatThrownBy(
                () -> {
                  if (refused.equals("a part")) {
                    story.rest.within("an answer", () -> story.client.stage(work, 5_000));
                  } else {
                    story.tryOnce(work);
                  }
                })
            .hasMessageContaining("is full");
  }

  /** As a paste does that also writes a catalog. It links the orphan 1 and the live 3. */
  private Api.Transaction linkThatFindsNoRoom() {
    story.order(new Order.SetGrace(20_000));
    long entry = story.newId();
    story.commit(draft -> draft.unlink(parent, folder[1]).unlink(parent, folder[2]));
    leaveFree(600_000);
    Api.Transaction link =
        story.transaction(
            5_000, it -> it.link(ROOT, entry).link(entry, folder[1]).link(entry, folder[3]));
    assertThatThrownBy(() -> story.tryOnce(link)).hasMessageContaining("is full");
    return link;
  }

  @Test
  void anAttachmentCanBeReplacedByAnEmptyOneOnAFullDisk() {
    leaveFree(600_000);
    long empty = story.newId();
    Life.Version blob = newest(parent);
    List<Long> refs = new ArrayList<>(blob.refs());
    refs.set(0, empty);
    var save = new Api.Put(parent, blob.tid(), Longs.toArray(refs), blob.body());
    var manifest = new Api.Put(empty, 0, new long[0], new byte[21]);

    story.tryOnce(new Api.Transaction("empty", List.of(save, manifest), List.of()));
    assertThat(newest(parent).refs()).startsWith(empty);
  }

  @Test
  void theWindowStandsStillWhileNoRelinkHasRoom() {
    story.order(new Order.SetGrace(20_000));
    long tid = story.unlink(parent, folder[1]);
    leaveFree(60_000);
    assertItWaitsForRoom(folder, tid);
  }

  @Test
  void soItDoesOnceALargeUndoHasFoundNone() {
    assertItWaitsForRoom(folder, detachWhoseUndoFindsNoRoom(folder));
  }

  @Test
  void andUnderTheNextLeaderToo() {
    long tid = detachWhoseUndoFindsNoRoom(folder);
    story.world.runFor(500);
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertItWaitsForRoom(folder, tid);
  }

  @Test
  void anOrphanThatDropsItsReferenceToItselfIsStillRelinked() {
    story.link(folder[1], folder[1]);
    Supplier<?> call = wayBack(story.unlink(parent, folder[1]), true);
    story.unlink(folder[1], folder[1]);

    story.ask(call);
    assertThat(newest(parent).refs()).contains(folder[1]);
  }

  private void keepTheFolderBusy() {
    keepTheFolderBusy(Integer.MAX_VALUE);
  }

  /** Each try of a rescue begins by asking whether bodies hold ids. */
  private void keepTheFolderBusy(int forTries) {
    int[] tries = {0};
    story
        .world
        .wires()
        .delay(
            message -> {
              if (message.reply() == null && message.request() instanceof UndoCalls.Declare) {
                tries[0]++;
              }
              return message.request() instanceof CommitCalls.Relink ? 50 : 0;
            });
    story
        .client
        .loop()
        .repeat(
            1,
            () -> {
              if (tries[0] <= forTries) {
                toggle(parent, folder[2]);
              }
            });
  }

  private void toggle(long list, long id) {
    long[] one = {id};
    long[] none = {};
    boolean has = newest(list).refs().contains(id);
    var edit = new Api.Edit(list, has ? none : one, has ? one : none);
    long after = story.client.known();
    story.client.commit(
        new Api.Transaction(
            "edit-" + after, List.of(), List.of(edit), List.of(), Longs.toByteArray(after), after));
  }

  private Supplier<?> wayBack(long tid, boolean relinks) {
    return relinks
        ? story.client.relink(ticket(), folder[1], parent)
        : story.client.undo(ticket(), tid, true);
  }
}
