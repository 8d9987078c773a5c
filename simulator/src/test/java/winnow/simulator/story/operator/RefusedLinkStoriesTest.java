package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;

/** Whatever form a link takes that a full disk refuses, its target is kept. */
class RefusedLinkStoriesTest extends RescueStories {
  private static final Api.Lease LEASE = new Api.Lease(5_000, false);

  private final long[] folder = story.folder(5, 200);
  private final long wanted = folder[1];
  private final long unwanted = folder[2];

  @BeforeEach
  void detachBoth() {
    story.order(new Order.SetGrace(20_000));
    story.commit(draft -> draft.unlink(folder[0], wanted).unlink(folder[0], unwanted));
  }

  @Test
  void aPasteThatAlsoRewritesItsTarget() {
    leaveFree(600_000);
    refuse(story.transaction(20_000, draft -> draft.link(ROOT, wanted).write(wanted)));

    assertOnlyTheWantedStays();
  }

  @Test
  void aWriteThatWouldHaveBegunItsWindowAgain() {
    leaveFree(600_000);
    refuse(story.transaction(20_000, draft -> draft.write(wanted)));

    assertOnlyTheWantedStays();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLinkInAPartWhosePrepareIsRefused(boolean hasOutlastedItsWindow) {
    leaveFree(900_000);
    if (hasOutlastedItsWindow) {
      story.order(new Order.Pause("accident"));
      story.world.runFor(30_000);
    }
    Api.Transaction whole = story.transaction(20_000, draft -> draft.link(ROOT, wanted));
    var own = new Api.Transaction(whole.requestId(), List.of(), List.of());
    long[] parts = {story.ask(() -> story.client.stage(whole, LEASE.ms()))};
    assertThatThrownBy(
            () ->
                story.rest.within(
                    "an answer", () -> story.client.prepare(whole, own, parts, LEASE)))
        .hasMessageContaining("is full");
    if (hasOutlastedItsWindow) {
      story.order(new Order.Resume());
    }

    assertOnlyTheWantedStays();
  }

  /** The ledger can list the ids of one such call, but not those of two. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLargeKeepThatNoIndexCanSort(int calls) {
    leaveFree(600_000);
    stopCollectors();
    story.world.runFor(12_000);
    for (int call = 1; call <= calls; call++) {
      long[] ids =
          LongStream.rangeClosed(call * 100_000L, call * 100_000L + 90_000)
              .map(i -> i << 20)
              .toArray();
      if (call == calls) {
        ids[0] = wanted;
      }
      keep(ids);
    }
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    story.world.runFor(120_000);

    assertThat(story.present(wanted)).containsExactly(wanted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPasteThatIsTooLargeForADiskAboveItsReserve(boolean underANewLeader) {
    leaveFree(1_400_000);
    refuse(story.transaction(600_000, draft -> draft.link(ROOT, wanted)));
    if (underANewLeader) {
      story.restart(story.fleet.nodes(Role.LEDGER));
    }
    assertOnlyTheWantedStays();

    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().disk().relent());
    story.world.runFor(60_000);
    assertThat(story.present(wanted)).as("one window after there is room").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSmallerRefusalOfItsTargetDoesNotEndTheWaitForRoom(boolean afterAKeep) {
    leaveFree(600_000);
    if (afterAKeep) {
      keep(wanted);
    } else {
      refuse(story.transaction(600_000, draft -> draft.link(ROOT, wanted)));
    }
    story.world.runFor(12_000);
    refuse(story.transaction(20_000, draft -> draft.write(wanted)));
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().disk().relent());
    leaveFree(1_400_000);

    assertOnlyTheWantedStays();
  }

  @Test
  void aKeepIsNotPutDownToAFullDisk() {
    keep(wanted);

    assertThat(story.status().blockers())
        .anyMatch(it -> it.startsWith("clients have asked to keep"));
  }

  @Test
  void aKeepDoesNotSayHowMuchRoomItWaitsFor() {
    leaveFree(1_400_000);
    keep(wanted);

    assertOnlyTheWantedStays();
  }

  @Test
  void butRoomForTheLargestTransactionIsEnough() {
    leaveFree(600_000);
    keep(wanted);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.machine().disk().setTotalBytes(1L << 40);
      store.machine().disk().relent();
    }
    story.world.runFor(15_000);
    assertThat(story.present(wanted)).containsExactly(wanted);

    story.world.runFor(45_000);
    assertThat(story.present(wanted)).as("one window after there is room").isEmpty();
  }

  /** Ids that the index cannot sort must not add up until all orphans are kept. */
  @Test
  void aRewriteOfALiveObjectAddsNothingToALongListWhileTheIndexIsDown() {
    refuseAWriteWhileTheIndexIsDown(folder[3], this::keepMany);

    assertThat(story.status().blockers()).anyMatch(it -> it.contains(" 20000 objects"));
  }

  @Test
  void onAShortListItAddsOnlyItselfAndNoOrphanWaits() {
    refuseAWriteWhileTheIndexIsDown(folder[3]);
    assertThat(story.status().blockers()).anyMatch(it -> it.contains("links to 1 objects"));

    story.world.runFor(120_000);
    assertThat(story.present(wanted, unwanted)).isEmpty();
  }

  @Test
  void aRewriteOfALiveObjectKeepsNothingWhileTheIndexIsUp() {
    leaveFree(600_000);
    refuse(story.transaction(20_000, draft -> draft.write(folder[3])));

    assertThat(story.status().blockers()).noneMatch(it -> it.contains("has refused links"));
  }

  @Test
  void butARewriteOfAnOrphanKeepsIt() {
    refuseAWriteWhileTheIndexIsDown(wanted);

    assertOnlyTheWantedStays();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-disk-kept-all-for-a-rewrite.md",
      withExceptions = AssertionError.class)
  void alsoOnceTheListIsLong() {
    refuseAWriteWhileTheIndexIsDown(wanted, this::keepMany);

    assertOnlyTheWantedStays();
  }

  @Test
  void aLinkThatWasToFollowARefusedUploadAfterItsTargetsWindow() {
    refuseAnUploadInAPause();
    story.world.runFor(15_000);

    assertThat(story.present(wanted)).containsExactly(wanted);
  }

  @Test
  void butMoreUploadsDoNotKeepItForLonger() {
    refuseAnUploadInAPause();
    story.order(new Order.Pause("again"));
    for (int attempts = 0; attempts < 2; attempts++) {
      story.world.runFor(330_000);
      refuseAnUpload();
    }
    story.order(new Order.Resume());
    story.world.runFor(30_000);

    assertThat(story.present(wanted, unwanted)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-disk-dropped-refused-links.md",
      withExceptions = AssertionError.class)
  void aLinkThatWasToFollowAnUploadOnADiskThatStaysFull() {
    refuseAnUploadInAPause();
    story.world.runFor(720_000);

    assertThat(story.present(wanted)).containsExactly(wanted);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-disk-refuses-a-deletion-that-writes.md",
      withExceptions = AssertionError.class)
  void aDeletionThatAlsoSavesASmallPageIsTaken() {
    long[] video = story.folder(1, 500_000);
    long page = story.newId();
    story.world.runFor(10_000);
    leaveFree(900_000);
    Api.Transaction small = story.transaction(10_000, draft -> draft.create(page));
    var root = new Api.Edit(ROOT, new long[] {page}, new long[] {video[0]});
    var deletion =
        new Api.Transaction(
            small.requestId(), small.writes(), List.of(root), List.of(), new byte[0]);

    assertThatNoException().isThrownBy(() -> story.tryOnce(deletion));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-disk-dropped-refused-links.md",
      withExceptions = AssertionError.class)
  void aKeptOrphanIsNotOverdue() {
    leaveFree(600_000);
    keep(wanted);
    story.world.runFor(120_000);

    assertThat(story.status().reclaimLagMs()).isLessThan(60_000);
  }

  private void refuseAnUploadInAPause() {
    story.order(new Order.Pause("accident"));
    story.world.runFor(30_000);
    leaveFree(600_000);
    refuseAnUpload();
    story.order(new Order.Resume());
  }

  private void refuseAnUpload() {
    long chunk = story.newId();
    refuse(story.transaction(400_000, draft -> draft.create(chunk)));
  }

  private void keepMany() {
    keep(LongStream.range(100_000, 120_000).map(i -> i << 20).toArray());
  }

  private void refuseAWriteWhileTheIndexIsDown(long id) {
    refuseAWriteWhileTheIndexIsDown(id, () -> {});
  }

  private void refuseAWriteWhileTheIndexIsDown(long id, Runnable before) {
    leaveFree(600_000);
    stopCollectors();
    story.world.runFor(12_000);
    before.run();
    refuse(story.transaction(20_000, draft -> draft.write(id)));
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
  }

  private void refuse(Api.Transaction transaction) {
    assertThatThrownBy(() -> story.tryOnce(transaction)).hasMessageContaining("is full");
  }

  private void assertOnlyTheWantedStays() {
    story.world.runFor(120_000);
    assertThat(story.present(wanted, unwanted)).containsExactly(wanted);
  }
}
