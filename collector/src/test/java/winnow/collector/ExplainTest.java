package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.model.Ids.ROOT;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.Commit;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Request;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

class ExplainTest {
  private final Scene scene = new Scene();
  private final Host operator = scene.world.host("operator");
  private final Loop loop = operator.newLoop("questions");
  private final Network network = operator.network(loop);

  @Test
  void aLivingObjectHasItsPathFromTheRoot() {
    long[] tree = scene.plant(ROOT, 2_000, 10, true);

    assertThat(explain(tree[1_111]).path())
        .containsExactly(ROOT, tree[0], tree[1], tree[11], tree[111], tree[1_111]);
    assertThat(explain(ROOT).path()).containsExactly(ROOT);
    assertThat(explain(scene.farId()).fate()).isEqualTo(Fate.ABSENT);
  }

  @Test
  void aHubIsReachableThroughItsOneLivingReferrer() {
    long hub = scene.farId();
    long[] tree = scene.plant(ROOT, 6_000, 10, false);
    Scene.Edit edit = scene.edit().link(hub);
    Arrays.stream(tree).forEach(id -> edit.link(id, hub));
    edit.commit();
    long survivor = tree[5_999];
    scene.edit().unlink(ROOT, tree[0]).link(ROOT, survivor).commit();

    assertThat(explain(hub).path()).containsExactly(ROOT, survivor, hub);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDetachingCommitIsKnownBeforeAndAfterTheReclaim(boolean parentPointers) {
    long[] tree = scene.plant(ROOT, 2_000, 10, parentPointers);
    long leaf = tree[1_999];
    scene.edit().unlink(tree[199], leaf).link(tree[150], leaf).commit();
    long detach = detach(tree[0]);

    Explanation waiting = explain(leaf);
    assertThat(waiting.fate()).isEqualTo(Fate.DETACHED);
    assertThat(waiting.detachedBy()).isEqualTo(detach);
    assertThat(waiting.path()).startsWith(tree[0]).endsWith(leaf);

    scene.settle();
    Scene.NODES.forEach(scene::crash);
    Scene.NODES.forEach(scene::restart);
    scene.settle();

    Explanation gone = explain(leaf);
    assertThat(gone.fate()).isEqualTo(Fate.RECLAIMED);
    assertThat(gone.detachedBy()).isEqualTo(detach);
    assertThat(scene.ledger.log)
        .filteredOn(entry -> entry.tid() == gone.reclaimedAt())
        .singleElement()
        .matches(entry -> entry.record() instanceof SweepRecord.Execute);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDocumentThatIsMovedIntoADetachedFolderDidNotDetachTheFolder(boolean inTwoCommits) {
    long inbox = scene.farId();
    long folder = scene.farId();
    long[] documents = {scene.farId(), scene.farId()};
    Scene.Edit edit = scene.edit().link(ROOT, inbox).link(ROOT, folder).link(folder);
    Arrays.stream(documents).forEach(id -> edit.link(inbox, id).link(id));
    edit.commit();
    long detach = detach(folder);
    long lastMove = 0;
    for (long id : documents) {
      Scene.Edit cut = scene.edit().unlink(inbox, id);
      if (inTwoCommits) {
        cut.commit();
        lastMove = scene.ledger.position();
        scene.edit().link(folder, id).link(id, folder).commit();
      } else {
        cut.link(folder, id).link(id, folder).commit();
        lastMove = scene.ledger.position();
      }
    }

    assertThat(explain(folder).detachedBy()).isEqualTo(detach);
    assertThat(explain(folder).detachment().parent()).isEqualTo(ROOT);
    assertThat(explain(documents[1]).detachedBy()).isEqualTo(lastMove);
  }

  @Test
  void aMoveBeforeTheDetachIsNotBlamedThoughTheFolderIsLinkedToLater() {
    long folder = scene.farId();
    long early = scene.farId();
    long late = scene.farId();
    scene.edit().link(ROOT, folder, early, late).link(folder).link(early).link(late).commit();
    scene.edit().unlink(ROOT, early).commit();
    scene.edit().link(folder, early).commit();
    long detach = detach(folder);
    scene.edit().unlink(ROOT, late).commit();
    scene.edit().link(folder, late).link(late, folder).commit();

    assertThat(explain(early).detachedBy()).isEqualTo(detach);
  }

  @Test
  void aSubtreeThatOverflowsTheHistoryKeepsItsTopAndGuessesNothing() {
    long[] scattered =
        LongStream.iterate(Ids.FIRST, id -> id + 2)
            .filter(id -> Ids.partition(id, Scene.PARTITIONS) == 0)
            .limit(100_000)
            .toArray();
    Scene.Edit edit = scene.edit().link(ROOT, scattered[0]);
    for (int i = 1; i < scattered.length; i++) {
      edit.link(scattered[(i - 1) / 10], scattered[i]).link(scattered[i]);
    }
    edit.commit();
    long detach = detach(scattered[0]);
    scene.settle();

    assertThat(explain(scattered[0]).detachedBy()).isEqualTo(detach);
    assertThat(explain(scattered[9_999]).detachedBy()).isZero();
    for (int i = 9_999; i < scattered.length; i += 10_000) {
      assertThat(explain(scattered[i]).reclaimedAt()).isGreaterThan(detach);
      assertThat(explain(scattered[i]).detachedBy()).isIn(0L, detach);
    }
  }

  @Test
  void aUseOfAnOrphanIsShownAsTheStartOfItsWindow() {
    long[] tree = scene.plant(ROOT, 20, 2, false);
    long detach = detach(tree[0]);
    scene.edit().link(tree[1]).commit();

    assertThat(explain(tree[3]).lastUse()).isGreaterThan(detach);
    assertThat(explain(tree[2]).lastUse()).isEqualTo(detach);
  }

  @Test
  void aLaterSaveIsNotBlamedForADetachEvenAfterTheFirstWindow() {
    long folder = scene.plant(ROOT, 1, 1, false)[0];
    long[] site = scene.plant(folder, 20, 2, true);
    scene.edit().unlink(folder, site[0]).commit();
    var cut = new Detachment(Cause.CUT_OFF, site[0], folder, scene.ledger.position());
    scene.world.runFor(SmallLedger.GRACE_MS - 500);
    scene.edit().link(site[19]).commit();
    scene.world.runFor(1_500);

    assertThat(explain(site[19]).detachment()).isEqualTo(cut);
    assertThat(preview(0, 100).subtrees()).extracting(Subtree::detachment).containsExactly(cut);

    scene.settle();
    assertThat(explain(site[19]).detachedBy()).isEqualTo(cut.commit());
  }

  @Test
  void neitherAMoveInsideWhatIsDetachedNorANewReferrerIsBlamed() {
    long[] site = scene.plant(ROOT, 20, 2, true);
    var cut = new Detachment(Cause.CUT_OFF, site[0], ROOT, detach(site[0]));
    scene.edit().unlink(site[9], site[19]).link(site[5], site[19]).commit();
    scene.edit().link(scene.farId(), site[19]).commit();

    assertThat(explain(site[19]).detachment()).isEqualTo(cut);
  }

  @Test
  void anOldMoveIsNotBlamedThoughTheTopHasLostAnotherReferrerSince() {
    long[] site = scene.plant(ROOT, 20, 2, true);
    long moved = scene.plant(ROOT, 1, 1, false)[0];
    scene.edit().unlink(ROOT, moved).link(site[9], moved).commit();
    scene.edit().link(site[7], site[0]).commit();
    var cut = new Detachment(Cause.CUT_OFF, site[0], ROOT, detach(site[0]));
    scene.edit().unlink(site[7], site[0]).commit();

    assertThat(explain(moved).detachment()).isEqualTo(cut);
  }

  @Test
  void aParentThatIsDetachedItselfIsNoAdvice() {
    long[] tree = scene.plant(ROOT, 7, 2, false);
    scene.edit().unlink(tree[0], tree[1]).commit();
    detach(tree[0]);

    assertThat(explain(tree[3]).detachment().cause()).isEqualTo(Cause.DROPPED);
    assertThat(preview(0, 100).subtrees())
        .extracting(Subtree::top, subtree -> subtree.detachment().cause())
        .containsExactlyInAnyOrder(tuple(tree[0], Cause.CUT_OFF), tuple(tree[1], Cause.DROPPED));
  }

  @Test
  void whatIsDeletedInsideADetachedFolderGetsNoAdviceAndOutlastsItsRelink() {
    long[] tree = scene.plant(ROOT, 7, 2, false);
    long detach = detach(tree[0]);
    scene.edit().unlink(tree[0], tree[1]).commit();

    assertThat(explain(tree[3]).detachment()).isEqualTo(Detachment.unknown(tree[1], detach));

    scene.edit().link(ROOT, tree[0]).commit();
    assertThat(preview(0, 100).subtrees())
        .extracting(Subtree::objects, Subtree::detachedBy, subtree -> subtree.detachment().cause())
        .containsExactly(tuple(3L, detach, Cause.UNKNOWN));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPreviewCountsWhatWillGoEvenWhilePaused(boolean parentPointers) {
    long[] doomed = scene.plant(ROOT, 3_000, 100, parentPointers);
    long[] moved = scene.plant(ROOT, 50, 3, parentPointers);
    long[] small = scene.plant(ROOT, 7, 3, parentPointers);
    scene.edit().link(doomed[5], moved[4]).link(small[1], moved[0]).commit();
    scene.edit().unlink(ROOT, moved[0]).commit();
    scene.ledger.append(new Notice.Pause("a test"));
    long detach = detach(doomed[0]);
    scene.world.runFor(3 * SmallLedger.GRACE_MS);

    Pending pending = preview(0, 1_000);

    assertThat(pending.complete()).isTrue();
    assertThat(pending.subtrees())
        .extracting(Subtree::top, Subtree::objects, Subtree::detachedBy)
        .containsExactly(tuple(doomed[0], 3_000L, detach));
    assertThat(preview(detach, 1_000).subtrees()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderOrphanThatLinksToANewerDetachDoesNotAbsorbIt(boolean noteHasLowerId) {
    long first = scene.farId();
    long[] folder = scene.plant(ROOT, 50, 49, true);
    long note = noteHasLowerId ? first : scene.farId();
    scene.edit().link(ROOT, note).link(note, folder[0]).commit();
    var onPurpose = new Detachment(Cause.CUT_OFF, note, ROOT, detach(note));
    var accident = new Detachment(Cause.CUT_OFF, folder[0], ROOT, detach(folder[0]));

    assertThat(preview(0, 100).subtrees())
        .extracting(Subtree::detachment, Subtree::objects)
        .containsExactly(tuple(accident, 50L), tuple(onPurpose, 1L));
  }

  @Test
  void eachTopOfOneCommitHasItsRowThoughOneLinksToTheOther() {
    long[] first = scene.plant(ROOT, 5, 4, false);
    long[] second = scene.plant(ROOT, 3, 2, false);
    scene.edit().link(first[1], second[0]).commit();
    scene.edit().unlink(ROOT, first[0], second[0]).commit();
    long commit = scene.ledger.position();

    assertThat(preview(0, 100).subtrees())
        .extracting(Subtree::detachment, Subtree::objects)
        .containsExactly(
            tuple(new Detachment(Cause.CUT_OFF, first[0], ROOT, commit), 5L),
            tuple(new Detachment(Cause.CUT_OFF, second[0], ROOT, commit), 3L));
  }

  @Test
  void aMoveInsideWhatIsDetachedMakesNoRowOfItsOwn() {
    long[] site = scene.plant(ROOT, 20, 2, false);
    detach(site[0]);
    scene.edit().unlink(site[9], site[19]).link(site[1], site[19]).commit();

    assertThat(preview(0, 100).subtrees())
        .extracting(Subtree::top, Subtree::objects)
        .containsExactly(tuple(site[0], 20L));
  }

  @Test
  void aSaveOfOneDocumentDoesNotPutOffTheDueTimeOfItsFolder() {
    long moved = scene.plant(ROOT, 1, 1, false)[0];
    long[] folder = scene.plant(ROOT, 10, 9, false);
    scene.edit().unlink(ROOT, moved).link(folder[0], moved).commit();
    long detach = detach(folder[0]);
    scene.edit().link(moved).commit();

    assertThat(preview(0, 100).subtrees())
        .extracting(Subtree::top, Subtree::objects, Subtree::lastUse)
        .containsExactly(tuple(folder[0], 11L, detach));
  }

  @Test
  void aSaveOfALeafWithAParentPointerPutsOffTheDueTimeOfItsTree() {
    long[] tree = scene.plant(ROOT, 200, 3, true);
    long detach = detach(tree[0]);
    scene.edit().link(tree[199]).commit();

    long lastUse = explain(tree[0]).lastUse();

    assertThat(lastUse).isGreaterThan(detach);
    assertThat(preview(0, 100).subtrees()).extracting(Subtree::lastUse).containsExactly(lastUse);
  }

  @Test
  void aSlowNetworkDoesNotChangeTheAnswerForTheEndOfALongChain() {
    long[] chain = scene.plant(ROOT, 1_200, 1, false);
    long detach = detach(chain[0]);
    scene.ledger.append(new Notice.Pause("a test"));
    scene.world.runFor(1_000);
    scene.world.wires().delay(_ -> 3);

    Explanation found = explain(chain[1_199]);

    assertThat(found.detachment()).isEqualTo(new Detachment(Cause.CUT_OFF, chain[0], ROOT, detach));
    assertThat(found.path()).isEqualTo(chain);
  }

  @Test
  void aFloodOfLongWalksIsTurnedAwayInPart() {
    restartWithASmallHeap();
    long end = scene.plant(ROOT, 200, 1, false)[199];
    scene.settle();
    scene.world.wires().delay(_ -> 1);
    var question =
        new ExplainCalls.Explain(Ids.partition(end, Scene.PARTITIONS), lastCommit(), end);

    assertThat(answeredInAFloodOf(question)).isBetween(1L, 1_000L);
    assertThat(explain(end).path()).hasSize(201);
  }

  @Test
  void theEndOfAVeryLongChainGetsItsFormerParentToo() {
    long[] chain = scene.plant(ROOT, 2_200, 1, false);
    detach(chain[0]);

    assertThat(explain(chain[2_199]).detachment().cause()).isEqualTo(Cause.CUT_OFF);
  }

  @Test
  void aFloodOfPreviewsIsTurnedAwayInPart() {
    restartWithASmallHeap();
    long top = scene.plant(ROOT, 20, 3, false)[0];
    scene.settle();
    detach(top);
    scene.world.wires().delay(_ -> 1);
    var question =
        new ExplainCalls.Preview(
            0, scene.ledger.position(), lastCommit(), Selection.firstPage(0, 10));

    assertThat(answeredInAFloodOf(question)).isBetween(1L, 1_000L);
    assertThat(preview(0, 10).complete()).isTrue();
  }

  private void restartWithASmallHeap() {
    String node = Scene.NODES.getFirst();
    scene.crash(node);
    scene.world.machine(node).setHeapBytes(500 << 20);
    scene.restart(node);
  }

  private <R> long answeredInAFloodOf(Request<R> question) {
    List<Promise<R>> answers =
        scene.world.call(
            loop,
            () ->
                Stream.generate(() -> network.call(Scene.NODES.getFirst(), question, 60_000))
                    .limit(2_000)
                    .toList());
    scene.world.runUntil(() -> answers.stream().allMatch(Promise::isDone));
    return answers.stream().filter(Promise::succeeded).count();
  }

  @Test
  void totalsThatLeaveCandidatesOutSaySo() {
    scene.ledger.append(new Notice.Pause("a test"));
    long since = scene.ledger.position();
    for (int i = 0; i < 1_200; i++) {
      scene.edit().link(scene.nearId()).commit();
    }

    assertThat(preview(since, 4).complete()).isFalse();
    for (Pending whole : List.of(preview(since, 100_000), preview(0, 4))) {
      assertThat(whole.complete()).isTrue();
      assertThat(whole.totals().subtrees()).isEqualTo(1_200);
      assertThat(whole.totals().objects()).isEqualTo(1_200);
    }
  }

  @Test
  void aFolderThatIsEmptiedAndThenDroppedIsListedWithAllItsDocuments() {
    scene.ledger.append(new Notice.Pause("a test"));
    long[] folder = scene.plant(ROOT, 1_101, 1_100, false);
    Arrays.stream(folder).skip(1).forEach(id -> scene.edit().unlink(folder[0], id).commit());
    var cut = new Detachment(Cause.CUT_OFF, folder[0], ROOT, detach(folder[0]));

    Pending first = preview(0, 1);
    Pending second = preview(new Selection(0, 1, ExplainCalls.MOST_COMMITS, first.next()));

    assertThat(first.subtrees().getFirst().detachment()).isEqualTo(cut);
    assertThat(second.next()).isEqualTo(Cursor.END);
    assertThat(second.subtrees()).allMatch(row -> row.detachment().parent() == folder[0]);
    assertThat(Stream.of(first, second).flatMap(page -> page.subtrees().stream()).map(Subtree::top))
        .containsExactlyInAnyOrderElementsOf(LongArrayList.wrap(folder));
  }

  @Test
  void pagesGoFromTheLargestCommitToTheSmallestAndLeaveOutOlderOnes() {
    scene.ledger.append(new Notice.Pause("a test"));
    List<long[]> trees =
        Stream.of(9, 5, 5, 3, 6_000, 5, 700).map(n -> scene.plant(ROOT, n, 10, false)).toList();
    List<Long> commits = trees.stream().map(tree -> detach(tree[0])).toList();

    List<Long> listed = new ArrayList<>();
    for (Cursor after = Cursor.START; !after.equals(Cursor.END); ) {
      Pending page = preview(new Selection(commits.get(1), 100_000, 2, after));
      assertThat(page.totals().objects()).isEqualTo(6_713);
      page.subtrees().forEach(row -> listed.add(row.detachedBy()));
      after = page.next();
    }

    assertThat(listed).isEqualTo(Stream.of(4, 6, 5, 2, 3).map(commits::get).toList());
  }

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void onRandomGraphsBothAgreeWithBruteForce(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    scene.ledger.append(new Notice.Pause("a test"));
    LongArrayList ids = LongArrayList.of(ROOT);
    LongSupplier any = () -> ids.getLong(random.nextInt(ids.size()));
    for (int step = 0; step < 120; step++) {
      long from = any.getAsLong();
      switch (random.nextInt(5)) {
        case 0 -> scene.edit().unlink(from, scene.graph.refs(from)).commit();
        case 1 -> scene.edit().link(from, any.getAsLong()).link(ROOT, any.getAsLong()).commit();
        default -> {
          long id = random.nextBoolean() ? scene.farId() : scene.nearId();
          scene
              .edit()
              .link(id, any.getAsLong())
              .link(random.nextInt(6) == 0 ? id : from, id)
              .commit();
          ids.add(id);
        }
      }
    }
    IdSet garbage = scene.graph.garbage();

    assertThat(preview(0, 1_000).subtrees().stream().mapToLong(Subtree::objects).sum())
        .isEqualTo(garbage.size());
    for (long id : ids.toLongArray()) {
      Explanation found = explain(id);
      assertThat(found.fate()).isEqualTo(garbage.contains(id) ? Fate.DETACHED : Fate.REACHABLE);
      for (int step = 1; step < found.path().length; step++) {
        assertThat(scene.graph.refs(found.path()[step - 1])).contains(found.path()[step]);
      }
    }
  }

  private long detach(long top) {
    scene.edit().unlink(ROOT, top).commit();
    return scene.ledger.position();
  }

  private Explanation explain(long id) {
    int partition = Ids.partition(id, Scene.PARTITIONS);
    return ask(new ExplainCalls.Explain(partition, scene.ledger.position(), lastCommit(), id));
  }

  private Pending preview(long since, int candidates) {
    return preview(Selection.firstPage(since, candidates));
  }

  private Pending preview(Selection selection) {
    return ask(new ExplainCalls.Preview(0, scene.ledger.position(), lastCommit(), selection));
  }

  private long lastCommit() {
    return scene.ledger.log.reversed().stream()
        .filter(entry -> entry.record() instanceof Commit)
        .findFirst()
        .orElseThrow()
        .tid();
  }

  private <R> R ask(Request<R> question) {
    return scene.world.call(
        loop, () -> network.call(Scene.NODES.getFirst(), question, 60_000).await());
  }
}
