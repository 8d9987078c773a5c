package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.model.message.LimitCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.story.Story;

/**
 * A commit past the sweep limit is asked about whatever else keeps its orphans, and they then stay
 * until the operator has decided.
 */
class SweepQuestionStoriesTest extends SweepLimitStories {
  @Test
  void aRefusalMayRelinkOneTopAfterAnother() {
    story.order(new Order.SetSweepLimit(10));
    long[] tops = folders(3, 4);
    long dropped = drop(ROOT, tops);
    assertWaiting(dropped, 15);
    assertThat(story.status().blockers()).anyMatch(it -> it.contains("15 objects is past the"));

    story.link(ROOT, tops[0]);
    assertWaiting(dropped, 10);
    assertThat(story.status().blockers()).anyMatch(it -> it.contains("10 objects may be part of"));
    story.link(ROOT, tops[1]);
    assertWaiting(dropped, 5);
    story.link(ROOT, tops[2]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
    assertThat(story.status().objectsReclaimed()).isZero();
  }

  @Test
  void aRelinkBeforeTheFirstCountLetsNothingGo() {
    story.order(new Order.SetSweepLimit(10));
    long[] tops = folders(3, 4);
    long dropped = drop(ROOT, tops);

    story.link(ROOT, tops[0]);

    assertWaiting(dropped, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneOfAnInnerFolder(boolean underTheRoot) {
    long home = underTheRoot ? ROOT : story.child(ROOT);
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 6);
    long dropped = story.unlink(ROOT, project[0]);

    story.link(home, project[1]);

    assertWaiting(dropped, 8);
  }

  @Test
  void norDoesOneOfATreeWithParentPointersIntoANewFolder() {
    long[] first = story.treeWithParentPointers(200, 100);
    long[] second = story.treeWithParentPointers(8, 2);
    story.order(new Order.SetSweepLimit(205));
    long dropped = drop(ROOT, new long[] {first[0], second[0]});

    long[] home = story.newIds(1);
    story.commit(draft -> draft.create(home).link(ROOT, home[0]).link(home[0], first[0]));

    assertWaiting(dropped, 8);
  }

  @Test
  void norDoesOneDuringAPause() {
    story.order(new Order.SetSweepLimit(10));
    long[] tops = folders(3, 4);
    story.order(new Order.Pause("an accident"));
    long dropped = drop(ROOT, tops);

    story.link(ROOT, tops[0]);
    story.link(ROOT, tops[1]);
    assertWaiting(dropped, 5);
    story.order(new Order.Resume());

    assertWaiting(dropped, 5);
  }

  @Test
  void norDoesAMoveOutOfTheDetachedSet() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 6);
    long dropped = story.unlink(ROOT, project[0]);

    story.commit(draft -> draft.unlink(project[0], project[1]).link(ROOT, project[1]));

    assertWaiting(dropped, 8);
  }

  @Test
  void aCutAndPasteWithinTheLimitIsNotAskedAbout() {
    story.order(new Order.SetSweepLimit(15));
    long[] tops = folders(3, 4);
    story.folder(20, 1);
    drop(ROOT, tops);

    story.link(ROOT, tops[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(tops)).containsExactly(tops[0]);
    assertThat(waiting()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasNeverDetachedDoesNotCountForBeingLinkedLater(boolean losesItsOldParent) {
    long[] shelves = {story.child(ROOT), story.child(ROOT)};
    long[] large = story.folder(20, 1);
    long note = story.child(ROOT);
    story.commit(
        draft -> draft.unlink(ROOT, large[0]).link(shelves[0], large[0]).link(note, large[0]));
    story.order(new Order.SetSweepLimit(10));
    story.unlink(ROOT, note);

    story.link(shelves[1], large[0]);
    if (losesItsOldParent) {
      story.unlink(ROOT, shelves[0]);
    }
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(note)).isEmpty();
    assertThat(waiting()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFoldersCutAndPasteDoesNotCountForADeletionInIt(boolean afterTheCut) {
    long shelf = story.child(ROOT);
    long[] folder = story.treeWithParentPointers(20, 19);
    story.order(new Order.SetSweepLimit(10));

    if (afterTheCut) {
      story.unlink(ROOT, folder[0]);
      story.unlink(folder[0], folder[19]);
    } else {
      story.unlink(folder[0], folder[19]);
      story.unlink(ROOT, folder[0]);
    }
    story.link(shelf, folder[0]);

    assertGoUnasked(folder[19]);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 60})
  void aSharedObjectDoesNotCountForItsOldestUsers(int users) {
    long[] documents = folders(users, 0);
    long keeper = chain(400)[399];
    long newUser = story.child(ROOT);
    long library = story.child(documents[0]);
    long[] files = story.newIds(200);
    story.commit(
        draft -> {
          draft.create(files).link(keeper, library);
          Arrays.stream(files).forEach(id -> draft.link(library, id));
          Arrays.stream(documents).skip(1).forEach(id -> draft.link(id, library));
        });
    story.order(new Order.SetSweepLimit(100));

    drop(ROOT, documents);
    story.link(newUser, library);

    assertGoUnasked(documents);
  }

  @ParameterizedTest
  @ValueSource(strings = {"created", "moved", "pasted"})
  void whatComesIntoARelinkedFolderDoesNotCount(String how) {
    long[] tops = folders(2, 1);
    long large = story.folder(20, 1)[0];
    story.order(new Order.SetSweepLimit(10));
    if (how.equals("pasted")) {
      story.unlink(ROOT, large);
    }
    drop(ROOT, tops);
    story.link(ROOT, tops[0]);

    switch (how) {
      case "created" -> LongStream.range(0, 20).forEach(_ -> story.child(tops[0]));
      case "moved" -> story.commit(draft -> draft.unlink(ROOT, large).link(tops[0], large));
      default -> story.link(tops[0], large);
    }

    assertGoUnasked(tops[1]);
  }

  private void assertGoUnasked(long... ids) {
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(waiting()).isEmpty();
    assertThat(story.present(ids)).isEmpty();
  }

  @Test
  void anApprovalAfterARelinkTakesOnlyTheRest() {
    story.order(new Order.SetSweepLimit(10));
    long[] tops = folders(3, 4);
    long dropped = drop(ROOT, tops);
    assertWaiting(dropped, 15);
    story.link(ROOT, tops[0]);
    assertWaiting(dropped, 10);

    story.order(new Order.SetSweepLimit(12));
    assertWaiting(dropped, 10);
    story.order(new Order.Approve(dropped));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(10);
  }

  @Test
  void aSaveInsideADetachThatWaitsLetsNothingGo() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 6);
    long dropped = story.unlink(ROOT, project[0]);
    assertWaiting(dropped, 15);

    story.child(project[1]);

    assertWaiting(dropped, 15);
  }

  @Test
  void aSaveInsideTheWindowDoesNotSplitTheCount() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 6);
    long dropped = story.unlink(ROOT, project[0]);
    story.world.runFor(Story.GRACE_MS / 2);
    story.child(project[1]);

    assertWaiting(dropped, 15);
  }

  @Test
  void aPathThatWasClimbedBeforeTheDetachProvesNothing() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 6);
    long[] oneInEachPartition = story.newIds(Story.PARTITIONS);
    for (long shared : oneInEachPartition) {
      story.commit(draft -> draft.create(shared).link(project[1], shared).link(ROOT, shared));
    }
    drop(ROOT, oneInEachPartition);
    story.world.runFor(LONG_ENOUGH_MS);

    long dropped = story.unlink(ROOT, project[0]);
    story.world.runFor(Story.GRACE_MS / 2);
    story.child(project[1]);

    assertWaiting(dropped, 15 + Story.PARTITIONS);
  }

  @Test
  void savesInsideALongRingDoNotSplitTheCount() {
    story.order(new Order.SetSweepLimit(250));
    long[] ring = ring(200);
    long folder = story.folder(149, 1)[0];
    long dropped = drop(ROOT, new long[] {ring[0], folder});
    for (long ms = 0; ms < 2 * Story.GRACE_MS; ms += 20) {
      story.commit(draft -> draft.write(ring[100]));
      story.world.runFor(20);
    }

    assertWaiting(dropped, 350);
  }

  @Test
  void aMoveInsideADetachThatWaitsAsksNothingMore() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 12);
    long dropped = story.unlink(ROOT, project[0]);
    assertWaiting(dropped, 27);

    story.commit(draft -> draft.unlink(project[0], project[1]).link(project[2], project[1]));

    assertWaiting(dropped, 27);
  }

  /** The document's old parent pointer must not make its folder look cut off by the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveOutOfADetachedFolderDoesNotSplitTheCount(boolean inTwoCommits) {
    long home = story.child(ROOT);
    long[] first = story.treeWithParentPointers(8, 7);
    long[] second = story.treeWithParentPointers(8, 7);
    story.order(new Order.SetSweepLimit(10));
    long dropped = drop(ROOT, new long[] {first[0], second[0]});
    long document = first[7];

    if (inTwoCommits) {
      story.commit(draft -> draft.unlink(first[0], document).unlink(document, first[0]));
      story.link(home, document);
    } else {
      story.commit(
          draft ->
              draft.unlink(first[0], document).unlink(document, first[0]).link(home, document));
    }

    assertWaiting(dropped, 15);
  }

  /** The document was reachable at the detach, but its new parent pointer was not there. */
  @Test
  void aMoveIntoADetachedFolderDoesNotTakeOverItsQuestion() {
    long[] inbox = story.treeWithParentPointers(2, 1);
    long[] folder = story.folder(14, 1);
    long document = inbox[1];
    story.order(new Order.SetSweepLimit(10));
    long dropped = story.unlink(ROOT, folder[0]);
    story.commit(
        draft ->
            draft
                .unlink(inbox[0], document)
                .unlink(document, inbox[0])
                .link(folder[0], document)
                .link(document, folder[0]));
    story.world.runFor(LONG_ENOUGH_MS);

    waiting().stream()
        .filter(sweep -> sweep.id() != dropped)
        .forEach(sweep -> story.order(new Order.Approve(sweep.id())));

    assertWaiting(dropped, 15);
    story.order(new Order.Approve(dropped));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void aDeletionInsideADetachedFolderDoesNotSplitTheCount() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 6);
    story.unlink(ROOT, project[0]);
    story.unlink(project[0], project[1]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(project[2])).as("reclaimed unasked").hasSize(1);
  }

  @Test
  void aDocumentThatWasDeletedBeforeItsFolderIsNotAskedAbout() {
    long site = story.child(ROOT);
    long section = story.child(site);
    long[] folder = story.treeWithParentPointers(20, 19);
    story.commit(draft -> draft.unlink(ROOT, folder[0]).link(section, folder[0]));
    story.order(new Order.SetSweepLimit(10));
    story.unlink(folder[0], folder[19]);
    long dropped = story.unlink(section, folder[0]);
    story.commit(draft -> LongStream.of(ROOT, site, section).forEach(draft::write));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(folder)).hasSize(19);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(dropped);
  }

  @Test
  void aRebuildDoesNotWidenAnApproval() {
    story.order(new Order.SetSweepLimit(10));
    long[] archive = story.folder(14, 1);
    long[] project = story.folder(40, 1);
    story.link(archive[1], project[0]);
    long meant = story.unlink(ROOT, archive[0]);
    assertWaiting(meant, 15);
    story.unlink(ROOT, project[0]);
    story.order(new Order.Rebuild());
    story.world.runFor(LONG_ENOUGH_MS);

    story.order(new Order.Approve(meant));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(project)).as("reclaimed unasked").hasSize(project.length);
    story.order(new Order.Approve(waiting().getFirst().id()));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(project)).isEmpty();
  }

  @Test
  void anApprovalTakesNothingOfAnotherCommit() {
    story.order(new Order.SetSweepLimit(5));
    long[] archive = story.folder(8, 1);
    long[] folder = story.folder(20, 1);
    story.link(folder[1], archive[1]);
    long accident = story.unlink(ROOT, folder[0]);
    long meant = story.unlink(ROOT, archive[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    story.order(new Order.Approve(meant));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(folder)).as("reclaimed unasked").hasSize(folder.length);
    assertThat(story.present(archive)).containsExactly(archive[1]);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(accident);
  }

  @Test
  void aCommitThatDropsTwoReferencesToItsTopNeedsItsOwnApproval() {
    story.order(new Order.SetSweepLimit(2));
    long[] ids = story.newIds(3);
    long top = ids[2];
    long parent = story.child(ROOT);
    story.commit(
        draft ->
            draft
                .create(ids)
                .link(parent, top)
                .link(top, ids[0])
                .link(top, ids[1])
                .link(ids[1], top));
    story.commit(draft -> draft.unlink(ids[1], top).link(ids[0], top));
    story.world.runFor(Story.GRACE_MS / 4);
    long dropped = story.commit(draft -> draft.unlink(parent, top).unlink(ids[0], top));
    story.world.runFor(LONG_ENOUGH_MS);

    waiting().stream()
        .filter(sweep -> sweep.id() != dropped)
        .forEach(sweep -> story.order(new Order.Approve(sweep.id())));

    assertWaiting(dropped, 3);
  }

  @Test
  void nothingGoesWhileTheQuestionCannotBeLogged() {
    story.order(new Order.SetSweepLimit(5));
    long[] folder = story.folder(8, 1);
    long shared = story.child(ROOT);
    story.link(folder[1], shared);
    story.world.wires().drop(message -> message.request() instanceof LimitCalls.Ask);
    long emptied = empty(folder);
    story.unlink(ROOT, shared);
    story.world.runFor(LONG_ENOUGH_MS);
    story.world.wires().heal();

    assertWaiting(emptied, 8);
  }

  @Test
  void listsThatComeAfterManyVainClimbsAreCounted() {
    long[] files = story.newIds(40);
    long[] heads = story.newIds(20);
    long folder = story.child(ROOT);
    story.commit(
        draft -> {
          draft.create(files).create(heads);
          LongStream.concat(Arrays.stream(files), Arrays.stream(heads))
              .forEach(id -> draft.link(folder, id));
          for (long head : heads) {
            long[] revisions = story.newIds(59);
            draft.create(revisions);
            for (int i = 0; i < revisions.length; i++) {
              long before = i == 0 ? head : revisions[i - 1];
              draft.link(before, revisions[i]).link(revisions[i], before);
            }
          }
        });
    long far = chain(70)[69];
    story.commit(draft -> Arrays.stream(files).forEach(id -> draft.link(far, id)));
    story.order(new Order.SetSweepLimit(1_000));

    assertWaiting(story.unlink(ROOT, folder), 1_201);
  }

  @Test
  void whatAnEarlierCommitsOrphanLinksToCountsForTheCommitThatCutItOff() {
    story.order(new Order.SetSweepLimit(5_000));
    long[] project = project(4, 1_500);
    long[] index = story.folder(4_500, 1);
    story.commit(draft -> Arrays.stream(project).skip(1).forEach(id -> draft.link(index[0], id)));
    story.unlink(ROOT, index[0]);
    story.world.runFor(Story.GRACE_MS / 2);
    long dropped = story.unlink(ROOT, project[0]);
    story.world.runFor(4 * LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isEqualTo(index.length);
    assertThat(waiting())
        .extracting(Status.Sweep::id, Status.Sweep::objects)
        .containsExactly(tuple(dropped, 6_005L));
  }

  @Test
  void candidatesThatAnEarlierCommitsOrphanSupportsCountTogether() {
    story.order(new Order.SetSweepLimit(10));
    long draft = story.child(ROOT);
    long[] tops = folders(3, 4);
    story.commit(edit -> Arrays.stream(tops).forEach(id -> edit.link(draft, id)));
    story.unlink(ROOT, draft);
    story.child(draft);
    long dropped = drop(ROOT, tops);
    for (int saves = 0; saves < 4; saves++) {
      story.world.runFor(Story.GRACE_MS / 2);
      story.child(draft);
    }
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(tops)).as("reclaimed unasked").hasSize(3);
    assertThat(story.present(draft)).isEmpty();
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(dropped);
  }

  @Test
  void aLimitThatIsLoweredInsideTheWindowStopsSetsThatWereFoundBefore() {
    long[] tops = folders(8, 4_200);
    long dropped = drop(ROOT, tops);
    story.runUntil(SweepRecord.Close.class::isInstance);
    story.order(new Order.SetSweepLimit(30_000));

    assertWaiting(dropped, 33_608);
  }

  /** The search keeps these tops for another commit's orphan, so the gate never sees them. */
  @Test
  void aLimitThatIsLoweredJustBeforeTheWindowEndsCountsWhatTheSearchKeeps() {
    long draft = story.child(ROOT);
    long[] tops = folders(3, 4);
    long[] others = story.folder(2 * Story.PARTITIONS, 1);
    story.commit(edit -> Arrays.stream(tops).forEach(id -> edit.link(draft, id)));
    story.unlink(ROOT, draft);
    // Its sweeps make every partition fetch the old limit.
    long earlier = empty(others);
    story.world.runFor(500);
    long dropped = drop(ROOT, tops);
    story.world.runFor(500);
    story.child(draft);
    story.runUntilFloorPasses(earlier);
    story.world.runFor(350);
    story.order(new Order.SetSweepLimit(10));
    assertThat(story.oracle.window().time().floor()).isLessThan(dropped);
    for (int saves = 0; saves < 6; saves++) {
      story.child(draft);
      story.world.runFor(Story.GRACE_MS / 2);
    }
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(tops)).as("reclaimed unasked").hasSize(3);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(dropped);
  }

  @Test
  void noneOfManyApprovalsDuringOnePauseIsForgotten() {
    long[] tops = folders(260, 2);
    story.order(new Order.SetSweepLimit(2));
    Arrays.stream(tops).forEach(top -> story.unlink(ROOT, top));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(waiting()).hasSize(tops.length);

    story.order(new Order.Pause("while they are looked through"));
    waiting().forEach(sweep -> story.order(new Order.Approve(sweep.id())));
    assertThat(waiting()).isEmpty();
    story.order(new Order.Resume());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(tops)).isEmpty();
  }

  /** An upgrade leaves the same: due candidates, a pause, and no question in the log. */
  @Test
  void aDetachThatFallsDueDuringAPauseIsAskedAboutMeanwhile() {
    story.order(new Order.SetSweepLimit(10));
    long[] tops = folders(2, 8);
    long[] small = folders(3, 4);
    story.order(new Order.Pause("for an upgrade"));
    Arrays.stream(small).forEach(top -> story.unlink(ROOT, top));
    long dropped = drop(ROOT, tops);
    assertWaiting(dropped, 18);

    story.link(ROOT, tops[0]);
    story.order(new Order.Resume());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(small)).isEmpty();
    assertThat(story.present(tops)).as("reclaimed unasked").hasSize(2);
  }

  @Test
  void aLimitThatIsLoweredDuringAHoldAsksAboutWhatIsDue() {
    story.order(new Order.SetSweepLimit(12));
    story.folder(20, 1);
    story.order(new Order.Pause("so that it falls due"));
    long dropped = story.unlink(ROOT, story.folder(8, 1)[0]);
    story.world.runFor(LONG_ENOUGH_MS);
    story.order(new Order.Hold("backup", 3_600_000, 0, false));
    story.order(new Order.Resume());

    story.order(new Order.SetSweepLimit(5));

    assertWaiting(dropped, 9);
  }

  @Test
  void aQuestionCanBeAnsweredAfterARestartWithNoCollectorUp() {
    story.order(new Order.SetSweepLimit(5));
    long dropped = story.unlink(ROOT, story.folder(8, 1)[0]);
    assertWaiting(dropped, 9);

    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().crash());
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(dropped);
    story.order(new Order.Approve(dropped));
    assertThat(waiting()).isEmpty();
  }

  @Test
  void aQuestionOutlivesARebuildAndHoldsUpNothingElse() {
    story.order(new Order.SetSweepLimit(10));
    long[] large = story.folder(20, 1);
    long[] small = story.folder(4, 1);
    long accident = story.unlink(ROOT, large[0]);
    assertWaiting(accident, 21);

    story.unlink(ROOT, small[0]);
    story.order(new Order.Rebuild());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(small)).isEmpty();
    assertThat(story.present(large)).hasSize(large.length);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(accident);

    story.order(new Order.Approve(accident));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(large)).isEmpty();
  }

  @Test
  void smallDetachesThatARebuildOvertakesNeedNoApproval() {
    story.order(new Order.SetSweepLimit(10));
    long[] tops = folders(3, 4);
    Arrays.stream(tops).forEach(top -> story.unlink(ROOT, top));
    story.order(new Order.Rebuild());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(tops)).isEmpty();
  }

  @Test
  void aRebuildDoesNotPartWhatOneCommitDroppedFromWhatItLeftUnlinked() {
    story.order(new Order.SetSweepLimit(10));
    long[] folder = story.folder(8, 1);
    long[] upload = story.newIds(9);
    story.commit(
        draft -> {
          draft.create(upload).unlink(ROOT, folder[0]);
          Arrays.stream(upload).skip(1).forEach(id -> draft.link(upload[0], id));
        });
    story.order(new Order.Rebuild());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
    assertThat(waiting()).extracting(Status.Sweep::objects).containsExactly(18L);
  }

  @Test
  void whatHangsFromALongChainOfAnotherCommitsOrphansIsCounted() {
    story.order(new Order.SetSweepLimit(150));
    long[] chain = chain(100);
    long[] project = project(2, 100);
    story.link(chain[chain.length - 1], project[1]);
    story.unlink(ROOT, chain[0]);
    long dropped = story.unlink(ROOT, project[0]);
    for (int saves = 0; saves < 4; saves++) {
      story.commit(draft -> draft.write(chain[0]));
      story.world.runFor(Story.GRACE_MS / 2);
    }
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(project)).as("reclaimed unasked").hasSize(project.length);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactly(dropped);
  }

  @Test
  void aDetachOfNothingButLongRingsInUseIsCounted() {
    story.order(new Order.SetSweepLimit(250));
    long[] first = ring(200);
    long[] second = ring(200);
    long dropped = drop(ROOT, new long[] {first[0], second[0]});
    for (long ms = 0; ms < 6 * Story.GRACE_MS; ms += 50) {
      if (ms < 2 * Story.GRACE_MS) {
        story.commit(draft -> draft.write(first[100]));
      }
      story.commit(draft -> draft.write(second[100]));
      story.world.runFor(50);
    }

    assertWaiting(dropped, 400);
  }

  @ParameterizedTest
  @CsvSource({"4000, 0", "4000, 1100", "12000, 0"})
  void deletionsFromALongLiveListNeedNoWalkToTheRoot(int links, int fromTheEnd) {
    long[] list = chain(links);
    story.order(new Order.SetSweepLimit(1_000));
    long[] deleted = new long[40];
    for (int i = 0; i < deleted.length; i++) {
      int at = list.length - fromTheEnd - 2 - 3 * i;
      deleted[i] = list[at];
      story.commit(draft -> draft.unlink(list[at - 1], list[at]).link(list[at - 1], list[at + 1]));
      story.world.runFor(Story.GRACE_MS / deleted.length / 2);
    }
    story.world.runFor(4 * LONG_ENOUGH_MS);

    assertThat(story.present(deleted)).isEmpty();
    assertThat(waiting()).isEmpty();
    assertThat(story.counted("index_rows_read")).isLessThan(10L * deleted.length);
  }
}
