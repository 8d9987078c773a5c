package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.model.Ids.ROOT;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.collector.safety.Evidence;
import winnow.collector.safety.EvidenceGatherer;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.SweepStep;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * What witnesses say of sets that the test condemns, rightly or not. The graph is the chain of the
 * root, a, b and c, each in a block of its own.
 */
class WitnessTest {
  private static final long SWEEP = 77;
  private static final int[] EVERYWHERE = IntStream.range(0, Scene.PARTITIONS).toArray();
  private static final IdSet NONE = IdSet.of();

  private final Scene scene = new Scene();
  private final long a = scene.farId();
  private final long b = scene.farId();
  private final long c = scene.farId();
  private SweepRecord.Close close;

  @BeforeEach
  void keepTheCollectorsFromSweeping() {
    scene.world.wires().drop(message -> message.request() instanceof SweepStep);
    scene.edit().link(ROOT, a).link(a, b).link(b, c).link(c).commit();
  }

  @Test
  void aDeadSetIsReadOnceAndWeighedExactly() {
    detachAndCondemn();

    assertThat(gather()).isEqualTo(evidence(3, NONE, NONE, NONE, a, b, c));
    long rowsRead = scene.counter("index_rows_read");
    assertThat(gather()).isEqualTo(evidence(3, NONE, NONE, NONE, a, b, c));
    assertThat(scene.counter("index_rows_read")).isEqualTo(rowsRead);
  }

  @Test
  void aReferrerOutsideTheSetIsNamedEveryTime() {
    condemn(b, c);

    assertThat(gather()).isEqualTo(evidence(2, IdSet.of(a), NONE, NONE, b, c));
    assertThat(gather().outsiders()).isEqualTo(IdSet.of(a));
  }

  @Test
  void aReferrerThatAnotherSweepHasReclaimedSinceIsNoOutsider() {
    scene.edit().unlink(ROOT, a).commit();
    condemn(b, c);
    assertThat(gather().outsiders()).isEqualTo(IdSet.of(a));

    scene.world.runFor(2 * SmallLedger.GRACE_MS);
    reclaimTheTop(close.horizon());

    assertThat(gather().outsiders()).isEqualTo(NONE);
  }

  @Test
  void ifThatSweepHasOvertakenTheJudgeTheEvidenceWaitsForIt() {
    scene.edit().unlink(ROOT, a).commit();
    condemn(b, c);
    scene.world.runFor(2 * SmallLedger.GRACE_MS);

    long unjudged = scene.ledger.position();
    reclaimTheTop(unjudged);
    Promise<Evidence> evidence = beginGathering();
    scene.world.runFor(10_000);
    assertThat(evidence.isDone()).isFalse();

    scene.edit().link(ROOT).commit();
    scene.world.runFor(10_000);

    assertThat(evidence.succeeded()).isTrue();
    assertThat(gather().outsiders()).isEqualTo(NONE);
  }

  private void reclaimTheTop(long horizon) {
    long other = SWEEP + 1;
    scene.ledger.append(new SweepRecord.Condemn(other, IdSet.of(a), horizon));
    scene.ledger.append(
        new SweepRecord.Close(other, horizon, 1, 0, EVERYWHERE, SweepRecord.Handover.NONE));
    scene.ledger.append(new SweepRecord.Execute(other, 1, scene.graph.bytes(a), EVERYWHERE));
  }

  @Test
  void theRootIsNoticed() {
    condemn(ROOT, a, b, c);

    assertThat(gather().holdsRoot()).isTrue();
  }

  @Test
  void aUseIsSeenWhetherItComesBeforeOrAfterTheReading() {
    detachAndCondemn();
    scene.edit().link(c).commit();
    assertThat(gather()).isEqualTo(evidence(3, NONE, IdSet.of(c), NONE, a, b));

    scene.edit().link(ROOT, b).commit();
    scene.edit().unlink(ROOT, b).commit();

    assertThat(gather()).isEqualTo(evidence(3, NONE, IdSet.of(b, c), NONE, a));
  }

  @Test
  void whatASparedObjectRefersToMustBeSparedToo() {
    detachAndCondemn();
    gather();

    scene.ledger.append(new SweepRecord.Spare(SWEEP, IdSet.of(b)));
    assertThat(gather()).isEqualTo(evidence(2, NONE, NONE, IdSet.of(c), a, c));

    scene.ledger.append(new SweepRecord.Spare(SWEEP, IdSet.of(c)));
    assertThat(gather()).isEqualTo(evidence(1, NONE, NONE, NONE, a));
  }

  @Test
  void aRestartedWitnessSaysTheSame() {
    detachAndCondemn();
    gather();
    scene.edit().link(ROOT, b).commit();
    scene.ledger.append(new SweepRecord.Spare(SWEEP, IdSet.of(b)));
    scene.edit().link(a).commit();
    Evidence before = gather();

    Scene.NODES.forEach(scene::crash);
    Scene.NODES.forEach(scene::restart);
    scene.world.runFor(3_000);

    assertThat(before).isEqualTo(evidence(2, NONE, IdSet.of(a), IdSet.of(c), c));
    assertThat(gather()).isEqualTo(before);
  }

  @Test
  void thereIsNoEvidenceOnASetThatHasEnded() {
    detachAndCondemn();
    gather();

    scene.ledger.append(new SweepRecord.End(SWEEP, EVERYWHERE));

    assertThatThrownBy(this::gather).isInstanceOf(Unavailable.class).hasMessageContaining("ended");
  }

  private void detachAndCondemn() {
    scene.edit().unlink(ROOT, a).commit();
    condemn(a, b, c);
  }

  private void condemn(long... ids) {
    long horizon = scene.ledger.position();
    close =
        new SweepRecord.Close(SWEEP, horizon, ids.length, 0, EVERYWHERE, SweepRecord.Handover.NONE);
    scene.ledger.append(new SweepRecord.Condemn(SWEEP, IdSet.of(ids), horizon));
    scene.ledger.append(close);
  }

  private Evidence gather() {
    return scene.world.call(scene.replica(0).loop(), this::gatherNow);
  }

  private Promise<Evidence> beginGathering() {
    return scene.replica(0).loop().fork(this::gatherNow);
  }

  private Evidence gatherNow() {
    Replica asker = scene.replica(0);
    var gatherer =
        new EvidenceGatherer(
            asker,
            new IndexClient(asker, CollectorTuning.STANDARD),
            close,
            CollectorTuning.STANDARD);
    var view = new Viewpoint(scene.ledger.position(), close.horizon(), false, 0);
    return gatherer.gather(view);
  }

  private Evidence evidence(
      long members, IdSet outsiders, IdSet used, IdSet reached, long... weighed) {
    return new Evidence(members, scene.graph.bytes(weighed), false, outsiders, used, NONE, reached);
  }
}
