package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Notice;

/** The work for each hard shape stays near the garbage freed, counted in index rows read. */
class ShapeCostTest {
  private static final int SIZE = 20_000;

  /** What happened to the object that keeps a detached set. */
  enum Keeper {
    WRITTEN,
    LINKED,
    DROPPED_AGAIN
  }

  /** The standard limits, scaled down as the shapes are. */
  static final CollectorTuning LIMITS =
      new CollectorTuning(32, 256, 256, 512, 1_000, 2_048, 4_096, 2_048, 100_000);

  private final Scene scene = new Scene(1, LIMITS);

  @Test
  void aTreeGoesInOneSweepAndReleasesNothing() {
    detach(scene.plant(ROOT, SIZE, 10, false)[0]);
    assertCost(SIZE, 2.2 * SIZE);
    assertThat(scene.counter("sweeps_executed")).isOne();
    assertThat(scene.counter("survivors_released")).isZero();
  }

  @Test
  void aTreeWithParentPointersReleasesOnlyItsReferenceToTheLiving() {
    detach(scene.plant(ROOT, SIZE, 10, true)[0]);
    assertCost(SIZE, 2.3 * SIZE);
    assertThat(scene.counter("survivors_released")).isOne();
  }

  @Test
  void aDeadChainGoesInOneSweep() {
    detach(scene.plant(ROOT, SIZE, 1, false)[0]);
    assertCost(SIZE, 2.2 * SIZE);
    assertThat(scene.counter("sweeps_executed")).isOne();
  }

  @Test
  void aBTreeWhoseLeavesAreChainedGoesInOneSweep() {
    long[] ids = scene.plant(ROOT, SIZE, 10, false);
    Scene.Edit edit = scene.edit();
    for (int leaf = SIZE / 10 + 1; leaf < SIZE; leaf++) {
      edit.link(ids[leaf - 1], ids[leaf]).link(ids[leaf], ids[leaf - 1]);
    }
    edit.commit();
    detach(ids[0]);
    assertCost(SIZE, 2.6 * SIZE);
    assertThat(scene.counter("sweeps_executed")).isOne();
  }

  @Test
  void aMovedSubtreeIsNotEntered() {
    long[] home = scene.plant(ROOT, 5, 1, true);
    long oldHome = scene.plant(ROOT, 1, 1, true)[0];
    long top = scene.plant(oldHome, SIZE, 10, true)[0];
    scene.edit().link(home[4], top).commit();
    detach(oldHome);
    scene.edit().unlink(top, oldHome).commit();
    assertCost(1, 50);
  }

  @Test
  void aFolderWhoseChildrenPointBackIsKeptWithoutReadingThem() {
    long[] home = scene.plant(ROOT, 5, 1, false);
    long folder = scene.plant(ROOT, SIZE, SIZE, true)[0];
    scene.edit().link(home[4], folder).commit();
    detach(folder);
    assertCost(0, 20);
  }

  @Test
  void aFolderThatLostItsHintIsSearchedOnlyOnce() {
    long folder = scene.plant(ROOT, SIZE, SIZE, true)[0];
    long[] children = scene.graph.refs(folder);
    scene.edit().link(scene.plant(ROOT, 5, 1, false)[4], folder).commit();
    Scene.Edit moveIn = scene.edit();
    Arrays.stream(scene.plant(folder, 100, 100, false)).forEach(id -> moveIn.link(id, folder));
    moveIn.commit();
    scene.settle();
    detach(folder);
    scene.settle();
    long searched = scene.counter("index_rows_read");
    assertThat(searched).isGreaterThan(1_000);

    scene.edit().link(ROOT, children[7]).commit();
    detach(children[7]);
    assertCost(0, searched + 20.0);
  }

  @Test
  void partitionsShareTheirWalksUpADeepLiveChain() {
    long[] chain = scene.plant(ROOT, SIZE, 1, false);
    long[] candidates =
        IntStream.rangeClosed(1, 20).mapToLong(i -> chain[SIZE - i * 170]).toArray();
    scene.edit().link(ROOT, candidates).commit();
    detach(candidates);
    assertCost(0, 0.6 * Scene.PARTITIONS * SIZE);
  }

  @Test
  void manyCandidatesInOneComponentDoNotEachWalkIt() {
    long[] ids = scene.plant(ROOT, SIZE, 10, true);
    long[] entrances = IntStream.range(0, 1_000).mapToLong(i -> ids[i * (SIZE / 1_000)]).toArray();
    scene.edit().link(ROOT, entrances).commit();
    detach(entrances);
    assertCost(SIZE, 5 * SIZE);
  }

  @Test
  void aDeadTreeWhoseEveryObjectIsQueuedIsNotExtendedByEach() {
    detachAndSuspectAll(scene.plant(ROOT, SIZE, 10, false));
    assertCost(SIZE, 10 * SIZE);
  }

  @Test
  void aDeadComponentWhoseEveryObjectIsQueuedIsNotClimbedByEach() {
    detachAndSuspectAll(scene.plant(ROOT, SIZE, 10, true));
    assertCost(SIZE, 10 * SIZE);
  }

  @ParameterizedTest
  @EnumSource
  void aQueuedComponentThatOneLeafKeepsIsNotClimbedByEach(Keeper keeper) {
    long folder = scene.plant(ROOT, 2, 1, false)[1];
    long[] tree = scene.plant(ROOT, SIZE, 10, true);
    long leaf = tree[SIZE - 1];
    detachAndSuspectAll(
        tree,
        () -> {
          switch (keeper) {
            case WRITTEN -> scene.edit().link(leaf).commit();
            case LINKED -> scene.edit().link(folder, leaf).commit();
            case DROPPED_AGAIN -> {
              scene.edit().link(folder, leaf).commit();
              scene.edit().unlink(folder, leaf).commit();
            }
          }
        });
    scene.world.runFor(SmallLedger.GRACE_MS - 500);
    assertThat(scene.counter("candidates_kept")).isGreaterThanOrEqualTo(SIZE);
    assertCost(keeper == Keeper.LINKED ? 0 : SIZE, 12 * SIZE);
  }

  @Test
  void partitionsShareTheirWalksUpAChainWhoseTopIsInUse() {
    long[] chain = scene.plant(ROOT, SIZE, 1, false);
    detachAndSuspectAll(chain, () -> scene.edit().link(chain[0]).commit());
    scene.world.runFor(SmallLedger.GRACE_MS - 500);
    assertThat(scene.counter("candidates_kept")).isGreaterThanOrEqualTo(SIZE);
    assertCost(SIZE, 12 * SIZE);
  }

  @Test
  void itemsUnderAChainThatIsHeldByItsTailAreNotClimbedByEach() {
    long[] home = scene.plant(ROOT, 3, 1, false);
    long[] chain = scene.plant(home[1], SIZE, 1, true);
    long[] items = Arrays.copyOfRange(scene.plant(chain[0], 201, 200, false), 1, 201);
    scene
        .edit()
        .unlink(chain[0], home[1])
        .link(ROOT, items)
        .link(home[2], chain[SIZE - 1])
        .commit();
    scene.edit().unlink(home[1], chain[0]).commit();
    scene.settle();
    detach(items);
    assertCost(0, 12 * SIZE);
  }

  @Test
  void aTreeThatIsMadeBeforeItIsLinkedCostsWhatACutAndPasteDoes() {
    long top = scene.farId();
    scene.plant(top, SIZE, 10, false);
    scene.edit().link(ROOT, top).commit();
    assertCost(0, 3.2 * SIZE);
  }

  @Test
  void aTreeThatIsNeverLinkedIsQueuedByItsTopAlone() {
    scene.plant(scene.farId(), SIZE, 10, true);
    assertCost(SIZE + 1, 2.3 * SIZE);
  }

  @Test
  void aHubOutlivesNearlyAllItsReferrers() {
    long hub = scene.plant(scene.plant(ROOT, 1, 1, false)[0], 1, 1, false)[0];
    long[] ids = scene.plant(ROOT, SIZE, 10, false);
    Scene.Edit edit = scene.edit();
    Arrays.stream(ids).forEach(id -> edit.link(id, hub));
    edit.commit();
    assertThat(scene.referrers(hub, ids[700], 3)).containsExactly(ids[700], ids[701], ids[702]);
    detach(ids[0]);
    assertCost(SIZE, 2.2 * SIZE);
    assertThat(scene.referrers(hub, 0, 10)).hasSize(1);
  }

  @Test
  void survivorsThatKeepTheirSupportsAreNotQueued() {
    long[] doomed = scene.plant(ROOT, SIZE, 10, true);
    long[] living = scene.plant(ROOT, SIZE, 10, true);
    Scene.Edit edit = scene.edit();
    IntStream.range(1, SIZE / 10).forEach(i -> edit.link(doomed[10 * i], living[10 * i]));
    edit.commit();
    detach(doomed[0]);
    assertCost(SIZE, 2.4 * SIZE);
    assertThat(scene.counter("survivors_released")).isGreaterThanOrEqualTo(SIZE / 10);
    assertThat(scene.counter("survivors_queued")).isZero();
  }

  @Test
  void survivorsThatHangFromTheEndOfANewerChainShareOneClimb() {
    long[] inbox = scene.plant(ROOT, 101, 100, false);
    long[] chain = scene.plant(ROOT, SIZE, 1, false);
    Scene.Edit edit = scene.edit();
    IntStream.range(1, inbox.length).forEach(i -> edit.link(chain[SIZE - i], inbox[i]));
    edit.commit();
    detach(inbox[0]);
    assertCost(1, 3 * SIZE);
  }

  @Test
  void aWideObjectIsEditedOneReferenceAtATime() {
    long[] ids = scene.plant(ROOT, SIZE, SIZE, false);
    for (int i = 1; i <= 10; i++) {
      scene.edit().unlink(ids[0], ids[i * 1_000]).commit();
    }
    assertCost(10, 30);
  }

  private void detachAndSuspectAll(long[] tree) {
    detachAndSuspectAll(tree, () -> {});
  }

  private void detachAndSuspectAll(long[] tree, Runnable onceDue) {
    scene.ledger.append(new Notice.Pause("so that all falls due at once"));
    detach(tree[0]);
    scene.ledger.append(new CollectorRecord.Suspect(IdSet.of(tree)));
    scene.world.runFor(2 * SmallLedger.GRACE_MS);
    onceDue.run();
    scene.ledger.append(new Notice.Resume());
  }

  private void detach(long... ids) {
    scene.edit().unlink(ROOT, ids).commit();
  }

  private void assertCost(long reclaimed, double mostRows) {
    scene.settle();
    assertThat(scene.graph.reclaimed().size()).isEqualTo(reclaimed);
    assertThat(scene.counter("index_rows_read")).isLessThanOrEqualTo((long) mostRows);
    scene.assertIndexIsTheGraph();
  }
}
