package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.store.segments.SegmentFiles;

/** The first segment has small objects, and is the last that a round of the check comes to. */
class FileCheckTest {
  private static final int SMALL = 10_000;
  private static final int SEGMENTS = 12;
  private static final long SLOW_TURN_MS = 5_000;
  private static final String SPARE = "files/0-spare.seg";

  private final Stores stores = new Stores(1, "a");
  private final ScriptedLog log = stores.log;

  FileCheckTest() {
    stores.fill(SMALL, 300);
    log.reclaim(everyOther(0));
    byte[] filler = new byte[(int) SegmentFiles.SEGMENT_BYTES];
    for (long id = SMALL; id < SMALL + 2 * SEGMENTS; id += 2) {
      log.write(id, filler).write(id + 1, stores.body(10)).commit();
      stores.passWindow();
      log.reclaim(LongStream.of(id));
    }
    stores.settle();
  }

  private static LongStream everyOther(long from) {
    return LongStream.range(from, from + 1_000).filter(id -> id % 2 == 0);
  }

  private void startSlowlyAndEraseInTheFirstSegment() {
    stores.start("a");
    stores.replica().turnMs = SLOW_TURN_MS;
    log.reclaim(everyOther(8_000));
    stores.world.runUntil(() -> stores.counter("store_rewritten_bytes") > 0);
  }

  @Test
  void aStartErasesBeforeItHasCheckedEverySegment() {
    stores.world.machine("a").crash();

    startSlowlyAndEraseInTheFirstSegment();

    assertThat(stores.replica().store.upkeep().unchecked()).isTrue();
    assertThat(stores.disk().files(ScriptedReplica.FILES)).doesNotContain("files/unchecked");
  }

  @Test
  void aFileThatWasCutShortMeanwhileIsNoticedBeforeAMoveLengthensIt() {
    stores.world.machine("a").crash();
    long length = stores.disk().size(SPARE);
    stores.disk().shorten(SPARE, 1);

    startSlowlyAndEraseInTheFirstSegment();

    assertThat(stores.disk().size(SPARE)).isGreaterThan(length);
    assertThat(stores.disk().files(ScriptedReplica.FILES)).contains("files/unchecked");
  }

  @Test
  void aRoundReadsNoMapThatIsAsItWas() {
    long before = stores.replica().mapsRead;

    stores.settle();

    assertThat(stores.replica().mapsRead - before).isLessThan(64L * SEGMENTS);
  }
}
