package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.world.RequestNames;

/** When a dead chain beside a much larger live tree has the whole index scanned for shortcuts. */
class ScanCostTest {
  private static final int LIVE_TREES = 16;
  private static final int LIVE_OBJECTS_EACH = 20_000;

  private final Scene scene =
      new Scene(
          1,
          CollectorTuning.STANDARD.with(
              new CollectorTuning.Spreading(65_536, 16, 16, 131_072, 256, 120_000, 8)));

  ScanCostTest() {
    for (int tree = 0; tree < LIVE_TREES; tree++) {
      scene.plant(ROOT, LIVE_OBJECTS_EACH, 16, false);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChainThatCostsLessThanAScanIsOnlyWalked(boolean bothWays) {
    reclaimAChain(400, bothWays, 2);

    assertThat(scene.counter("searches_spread")).isPositive();
    assertThat(scene.counter("survey_rows_read")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChainThatCostsMoreIsJumped(boolean bothWays) {
    assertThat(reclaimAChain(20_000, bothWays, 2)).isLessThan(20_000 * 2 / 4);
    assertThat(scene.counter("survey_rows_read")).isPositive();
  }

  @Test
  void aWalkThatWouldEndangerThePromiseIsNotWaitedFor() {
    reclaimAChain(1_000, false, 300);

    assertThat(scene.counter("survey_rows_read")).isPositive();
  }

  @Test
  void aShortSiftIsOnlyWalked() {
    long top = scene.plant(ROOT, 5_000, 16, false)[0];
    long[] links = LongStream.generate(scene::farId).limit(200).toArray();
    Scene.Edit edit = scene.edit().link(top, links[0]).link(links[links.length - 1], links[0]);
    for (int i = 1; i < links.length; i++) {
      edit.link(links[i - 1], links[i]);
    }
    edit.commit();
    reclaim(top, 5_000 + links.length, 2);

    assertThat(scene.counter("searches_sifted")).isPositive();
    assertThat(scene.counter("survey_rows_read")).isZero();
  }

  /** It hangs from a tree that is too large to be judged in a batch. Returns how long it took. */
  private long reclaimAChain(int length, boolean bothWays, long hopMs) {
    long top = scene.plant(ROOT, 5_000, 16, false)[0];
    Scene.Edit edit = scene.edit();
    long before = top;
    for (long link : LongStream.generate(scene::farId).limit(length).toArray()) {
      edit.link(before, link).link(link, bothWays ? new long[] {before} : new long[0]);
      before = link;
    }
    edit.commit();
    return reclaim(top, 5_000 + length, hopMs);
  }

  private long reclaim(long top, int objects, long hopMs) {
    scene.world.runFor(5_000);
    scene
        .world
        .wires()
        .delay(it -> it.reply() == null && RequestNames.is("Follow", it.request()) ? hopMs : 0);
    scene.edit().unlink(ROOT, top).commit();
    long beganMs = scene.world.millis();
    assertThat(scene.world.runUntil(() -> scene.graph.reclaimed().size() == objects, 600_000))
        .isTrue();
    return scene.world.millis() - beganMs;
  }
}
