package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.collector.index.CollectorTuning;

/**
 * Keeping live candidates costs a few rows a commit, and delays no other garbage. It prints its
 * figures; {@code -Dlinks=N}, {@code -Dchanges=N} and {@code -DpauseMs=N} try other sizes and
 * rates.
 */
class LiveShapeCostTest {
  private static final int LINKS = Integer.getInteger("links", 2_000);
  private static final int CHANGES = Integer.getInteger("changes", 400);
  private static final int PAUSE_MS = Integer.getInteger("pauseMs", 50);

  private final Scene scene = new Scene(1, CollectorTuning.STANDARD);

  @ParameterizedTest
  @CsvSource({
    "LIST, 5",
    "DOUBLE_LIST, 5",
    "QUEUE, 10",
    "VERSIONS, 10",
    "RECENTLY_USED, 10",
    "B_TREE, 10",
    "MOVES, 10",
    // These lower the whole chain: the first once, and the ring again and again.
    "OLD_PAYLOADS, 40",
    "RING, 80"
  })
  void aCommitCostsAFewRows(LiveShape.Kind kind, double mostRows) {
    LiveShape shape = new LiveShape(scene, kind, LINKS, CHANGES);
    long unrelated = scene.plant(ROOT, 10, 3, true)[0];
    for (int i = 0; i < CHANGES; i++) {
      shape.change();
      scene.world.runFor(PAUSE_MS);
    }
    long dueMs = scene.world.millis() + SmallLedger.GRACE_MS;
    scene.edit().unlink(ROOT, unrelated).commit();
    scene.world.runUntil(() -> !scene.graph.has(unrelated));
    long lateMs = scene.world.millis() - dueMs;
    scene.settle();

    double rows = scene.counter("index_rows_read") / (double) CHANGES;
    System.out.printf(
        "cost of %s: %.1f rows read and %.1f lowered a commit; other garbage %d ms late%n",
        kind, rows, scene.counter("ranks_lowered") / (double) CHANGES, lateMs);
    assertThat(rows).as("rows a commit").isLessThanOrEqualTo(mostRows);
    assertThat(lateMs).isLessThan(1_000);
    scene.assertIndexIsTheGraph();
  }
}
