package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.search.SearchCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.LedgerCalls;
import winnow.model.message.SweepStep;

/** Small graphs on which collectors have gone wrong. The scene checks every reclaim as it comes. */
class SweepStoriesTest {
  private final Scene scene = new Scene();
  private final long a = scene.farId();
  private final long b = scene.farId();
  private final long x = scene.farId();

  @Test
  void anObjectWithASecondPathSurvivesWithAllBelowIt() {
    scene.edit().link(ROOT, a, x).link(a, x).link(x, b).link(b).commit();
    scene.edit().unlink(ROOT, x).commit();
    assertReclaims();
  }

  @Test
  void aDetachedObjectDoesNotTakeWhatItRefersTo() {
    scene.edit().link(ROOT, a).link(a, x).link(x, a, ROOT).commit();
    scene.edit().unlink(a, x).commit();
    assertReclaims(x);
  }

  @Test
  void aCycleThatWasNeverLinkedGoes() {
    scene.edit().link(a, b).link(b, x).link(x, a).commit();
    assertReclaims(a, b, x);
  }

  @Test
  void aSecondDetachStartsTheWindowAgain() {
    scene.edit().link(ROOT, x).link(x).commit();
    scene.edit().unlink(ROOT, x).commit();
    scene.world.runFor(SmallLedger.GRACE_MS - 500);
    scene.edit().link(ROOT, x).commit();
    scene.edit().unlink(ROOT, x).commit();
    scene.world.runFor(SmallLedger.GRACE_MS - 100);
    assertThat(scene.graph.has(x)).isTrue();
    assertReclaims(x);
  }

  @Test
  void aLinkJustBeforeTheSealSparesItsTargetAndWhatThatReaches() {
    scene.edit().link(ROOT, a).link(a, b).link(b, x).link(x).commit();
    scene.edit().unlink(ROOT, a).commit();
    before(SweepStep.Seal.class, () -> scene.edit().link(ROOT, b).commit());
    assertReclaims(a);
    assertThat(scene.counter("objects_spared")).isEqualTo(2);
  }

  @Test
  void aWriteUnderALapsedSealIsSeenBeforeAnythingGoes() {
    scene.edit().link(a, b).link(b).commit();
    before(
        SweepStep.Execute.class,
        () -> {
          scene.ledger.lapseSeals();
          scene.edit().link(ROOT, b).commit();
        });
    assertReclaims(a);
  }

  @Test
  void anotherCopyFinishesWhatACrashedOneBegan() {
    scene.edit().link(a, b).link(b, ROOT).commit();
    String leader = Scene.NODES.get(Ids.partition(a, Scene.PARTITIONS) % Scene.NODES.size());
    before(SweepStep.Seal.class, () -> scene.world.after(0, () -> scene.crash(leader)));
    scene.settle();
    assertThat(scene.graph.reclaimed()).isEqualTo(IdSet.of(a, b));
    scene.restart(leader);
    assertReclaims(a, b);
  }

  @Test
  void aPauseKeepsEverythingAndShowsAsLag() {
    scene.ledger.append(new Notice.Pause("a test"));
    scene.edit().link(x).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 20_000);
    assertThat(scene.graph.has(x)).isTrue();
    assertThat(scene.ledger.lagMs()).isBetween(19_000L, 20_000L);
    scene.ledger.append(new Notice.Resume());
    assertReclaims(x);
  }

  @Test
  void anUnreleasedReferenceShowsAsLag() {
    scene.edit().link(ROOT, a).link(a).link(x, a).commit();
    scene
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof CollectorRecord.Release);
    scene.world.runFor(SmallLedger.GRACE_MS + 20_000);
    assertThat(scene.referrers(a, 0, 10)).containsExactly(ROOT, x);
    assertThat(scene.ledger.lagMs()).isGreaterThan(18_000);
    scene.world.wires().heal();
    assertReclaims(x);
  }

  @Test
  void aMissingRowRaisesTheAlarmAndKeepsWhatIsBelow() {
    scene.edit().link(x).commit();
    Write byAStranger = Write.replacing(a, new long[0], new long[] {x}, new byte[0]);
    scene.ledger.append(new Commit(new RequestKey(0, 0, 0), List.of(byAStranger)));
    scene.world.runFor(SmallLedger.GRACE_MS + 20_000);

    assertThat(scene.graph.has(x)).isTrue();
    assertThat(scene.ledger.log)
        .map(Entry::record)
        .filteredOn(LedgerRecord.IndexFault.class::isInstance)
        .isNotEmpty()
        .allMatch(fault -> fault.toString().contains("object " + a + ", which has no index row"));
    assertThat(scene.ledger.lagMs()).isGreaterThan(18_000);
  }

  @Test
  void aChainThatTakesSecondsShowsAsLagAndHoldsUpNoOther() {
    scene.world.wires().delay(_ -> 5);
    Scene.Edit edit = scene.edit().link(ROOT, a);
    long end = a;
    for (int link = 0; link < 10_000; link++) {
      long next = scene.farId();
      edit.link(end, next);
      end = next;
    }
    edit.link(end).commit();
    scene.edit().unlink(ROOT, a).commit();
    scene.edit().link(a + 1).commit();

    scene.world.runFor(SmallLedger.GRACE_MS + 3_000);

    assertThat(scene.graph.reclaimed()).isEqualTo(IdSet.of(a + 1));
    assertThat(scene.ledger.lagMs()).isGreaterThan(2_000);
    scene.settle();
  }

  @Test
  void aCopyThatFailsASearchCostsTheSweepOnlyThatRequest() {
    long below = scene.farId();
    while (Ids.partition(below, Scene.PARTITIONS) == Ids.partition(a, Scene.PARTITIONS)) {
      below = scene.farId();
    }
    scene.edit().link(ROOT, a).link(a, below).link(below).commit();
    scene.edit().unlink(ROOT, a).commit();
    scene.world.runFor(SmallLedger.GRACE_MS - 500);
    int partition = Ids.partition(below, Scene.PARTITIONS);
    String first = Scene.NODES.get(partition % Scene.NODES.size());
    List<Object> lost = new ArrayList<>();
    scene
        .world
        .wires()
        .drop(
            message ->
                message.to().equals(first)
                    && message.request() instanceof SearchCalls.Follow follow
                    && follow.partition() == partition
                    && lost.add(follow));

    scene.settle();

    assertThat(lost).isNotEmpty();
    assertThat(scene.counter("sweeps_retried")).isZero();
  }

  @Test
  void aLargeSetsRowsGoSoonAfterIt() {
    long[] tree = scene.plant(ROOT, 20_000, 8, true);
    scene.edit().unlink(ROOT, tree[0]).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 15_000);
    assertThat(scene.graph.reclaimed().size()).isEqualTo(tree.length);
    assertThat(scene.counter("index_dead_rows")).isZero();

    scene.settle();
    scene.assertIndexIsTheGraph();
  }

  @Test
  void aSweepThatIsDroppedInAStallLeavesNoClaimInTheWayOfTheNextTry() {
    int home = Ids.partition(a, Scene.PARTITIONS);
    String stalled = Scene.NODES.get((home + 1) % Scene.NODES.size());
    scene.edit().link(ROOT, a).link(a).commit();
    scene.plant(a, 80_000, 8, true);
    scene.settle();
    long[] others = LongStream.generate(scene::farId).limit(20).toArray();
    Scene.Edit small = scene.edit().link(a + 2, others);
    Arrays.stream(others).forEach(small::link);
    small.link(ROOT, a + 2).commit();
    scene.edit().unlink(ROOT, a).commit();
    boolean[] condemning = {false};
    before(SweepStep.Condemn.class, () -> condemning[0] = true);
    scene.world.runUntil(() -> condemning[0]);

    scene.world.machine(stalled).pause();
    scene.edit().unlink(ROOT, a + 2).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + 2_500);
    scene.announce(stalled, false);
    scene.ledger.append(new Notice.Pause("to drop the sweep"));
    scene.world.runFor(500);
    scene.world.machine(stalled).resume();
    scene.world.runFor(2_000);
    scene.announce(stalled, true);
    scene.world.runFor(7_500);
    scene.ledger.append(new Notice.Resume());
    scene.world.runFor(3_000);

    assertThat(scene.counter("sweeps_retried")).isPositive();
    assertThat(scene.counter("candidates_parked")).isZero();
    assertThat(scene.graph.garbage()).isEqualTo(IdSet.of());
  }

  @Test
  void anIdleCollectorWritesNothing() {
    scene.edit().link(x).commit();
    scene.settle();
    int written = scene.ledger.log.size();
    scene.world.runFor(30_000);
    assertThat(scene.ledger.log.stream().skip(written))
        .allMatch(entry -> entry.record() instanceof Notice.Tick);
  }

  private void before(Class<? extends SweepStep.Step> step, Runnable once) {
    scene.ledger.beforeStep =
        asked -> {
          if (step.isInstance(asked)) {
            scene.ledger.beforeStep = _ -> {};
            once.run();
          }
        };
  }

  private void assertReclaims(long... ids) {
    scene.settle();
    assertThat(scene.graph.reclaimed()).isEqualTo(IdSet.of(ids));
    scene.assertIndexIsTheGraph();
  }
}
