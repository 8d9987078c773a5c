package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;

/**
 * A pointer jumps across a ring, and the judge gives new ranks to a path of which it can hold only
 * 2,048 objects.
 */
class LongPathTest {
  private static final int LINKS = 6_000;

  private final Scene scene =
      new Scene(
          1,
          new CollectorTuning(8, 256, 4, 16_384, 50_000, 32_768, 131_072, 16_384, 2 << 20)
              .with(new CollectorTuning.Spreading(65_536, 16, 64, 131_072, 256, 120_000, 8)));
  private final long holder = scene.plant(ROOT, 1, 1, false)[0];
  private final long[] ring = LongStream.generate(scene::farId).limit(LINKS).toArray();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlainRing(boolean fromTheRoot) {
    long parent = fromTheRoot ? ROOT : holder;
    ringUnder(parent, 1).commit();

    jump(parent);

    assertFoundBySamples();
  }

  @Test
  void aRingThatIsLinkedBothWays() {
    ringUnder(holder, 1, LINKS - 1).commit();

    jump(holder, LINKS / 2);

    assertFoundBySamples();
  }

  /** Its pieces are several times as large as their length, and some of its rows are wide. */
  @Test
  void linksWithChildrenThatPointBack() {
    Random random = new Random(1);
    Scene.Edit edit = ringUnder(holder, 1);
    for (long link : ring) {
      int children = random.nextInt(100) == 0 ? 10 : 2;
      LongStream.generate(scene::nearId)
          .limit(children)
          .forEach(child -> edit.link(link, child).link(child, link));
    }
    edit.commit();

    jump(holder);

    assertFoundBySamples();
  }

  @Test
  void theCollectorsCrashWhenAPartOfThePathIsLowered() {
    ringUnder(holder, 1).commit();
    jump(holder);
    long before = scene.counter("ranks_lowered");
    scene.world.runUntil(() -> scene.counter("ranks_lowered") > before);
    assertThat(scene.counter("ranks_lowered") - before).isLessThan(LINKS - 1_000);

    Scene.NODES.forEach(scene::crash);
    Scene.NODES.forEach(scene::restart);

    assertFoundBySamples();
  }

  /** A climb goes around a sample, so the path is still lowered a link or two at a time. */
  @Test
  @ExpectedToFail(value = "journal/bugs/slow-shapes.md", withExceptions = AssertionError.class)
  void linksThatReferToTheNextFour() {
    ringUnder(holder, 1, 2, 3, 4).commit();

    jump(holder);

    assertFoundBySamples();
  }

  @Test
  void suchARingIsStillJudgedExactly() {
    ringUnder(holder, 1, 2, 3, 4).commit();

    jump(holder);

    assertKeptUntilItIsDropped();
  }

  private Scene.Edit ringUnder(long parent, int... steps) {
    Scene.Edit edit = scene.edit().link(parent, ring[0]);
    for (int i = 0; i < LINKS; i++) {
      for (int step : steps) {
        edit.link(ring[i], ring[(i + step) % LINKS]);
      }
    }
    return edit;
  }

  private void jump(long parent) {
    jump(parent, 100);
  }

  private void jump(long parent, int to) {
    scene.settle();
    scene.world.wires().delay(message -> message.reply() == null ? 2 : 0);
    scene.edit().unlink(parent, ring[0]).link(parent, ring[to]).commit();
  }

  private void assertFoundBySamples() {
    assertKeptUntilItIsDropped();
    assertThat(scene.counter("paths_found_by_samples")).as("paths found by samples").isPositive();
  }

  private void assertKeptUntilItIsDropped() {
    scene.settle();
    assertThat(scene.graph.reclaimed().size()).isZero();
    scene.assertEachObjectIsSupported();

    scene.edit().unlink(ROOT, ring).unlink(holder, ring).commit();
    scene.settle();
    assertThat(scene.graph.reclaimed().size()).isGreaterThanOrEqualTo(LINKS);
  }
}
