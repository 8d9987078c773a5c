package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.StoreTuning;

/** A few survivors keep a whole segment. Seeds write too little to fill one. */
class ChurnStoriesTest {
  private static final long EVACUATION_MS = 600_000;
  private static final int SIZE = 500;

  private final Story story =
      new Story(1, new Layout(1, 0, 1, 1, 1, 1, Story.GRACE_MS, EarlySweepStoriesTest.LIMITS));
  private final Node store = story.fleet.node("store-1");
  private final long[] survivors = story.folder(200, SIZE);
  private long restartedMs;

  ChurnStoriesTest() {
    for (int i = 0; i < 5; i++) {
      story.unlink(ROOT, story.folder(13, 1 << 20)[0]);
    }
    story.settle();
    restartWith(StoreTuning.STANDARD.checking());
  }

  private void restartWith(StoreTuning.Checking checking) {
    story.world.tune(
        new StoreTuning(
            new StoreTuning.Planning(1, 4_096, 64, 70, 0),
            new StoreTuning.Purging(32_768, 1, 1, 256, 32, 3_600_000),
            new StoreTuning.Cleaning(250, 2_000, 65_536, 4_096, 2_048, 16 << 20, 1_000, 8, 256, 1),
            new StoreTuning.Reading(0, 0, 256 << 10, 4_096, 2 << 20),
            checking));
    story.restart(List.of(store));
    restartedMs = story.world.millis();
  }

  @Test
  void theyAreAppendedAgainAndTheirSegmentGoes() {
    assertThat(files()).anyMatch(it -> it.endsWith("/0.seg"));
    runUntil(EVACUATION_MS + 20_000);

    assertThat(files()).noneMatch(it -> it.contains("/files/0"));
    story.restart(List.of(store));
    story.settle();
    assertThat(store.counter("store_damaged_reads")).isZero();
  }

  @Test
  void oneThatIsRewrittenWhileItIsReadKeepsItsNewVersion() {
    runUntil(EVACUATION_MS - 1_000);
    store.machine().setSlowestOffload(1_500);
    for (int i = 1; i < survivors.length; i++) {
      long id = survivors[i];
      story.commit(SIZE, draft -> draft.write(id));
      story.world.runFor(20);
    }
    store.machine().setSlowestOffload(2);

    // Settling does not wait for an evacuation, and must judge the bodies after it.
    story.world.runUntil(() -> store.counter("store_evacuated_bytes") > 0, 30_000);
    story.settle();
    assertThat(store.counter("store_evacuated_bytes")).isPositive();
  }

  /** The same with five slices, and commits that each write into all, so that some must meet. */
  @Test
  void thoseRewrittenDuringAnyOfSeveralReadsKeepTheirNewVersions() {
    int rounds = 40;
    restartWith(new StoreTuning.Checking(5_000, 512, (long) rounds * SIZE, 64, 2_000));
    long[] ascending = Arrays.stream(survivors).skip(1).sorted().toArray();
    runUntil(EVACUATION_MS - 1_000);
    story.world.runUntil(() -> store.counter("store_evacuated_bytes") > 0);
    store.machine().setSlowestOffload(500);
    // One in every slice is left alone, so that there is more to move however the reads fall.
    for (int round = 0; round < rounds - 1; round++) {
      long[] some =
          IntStream.iterate(round, i -> i < ascending.length, i -> i + rounds)
              .mapToLong(i -> ascending[i])
              .toArray();
      story.commit(SIZE, draft -> Arrays.stream(some).forEach(draft::write));
      story.world.runFor(250); // The commits must outlast the saves between several reads.
    }
    store.machine().setSlowestOffload(2);

    story.settle();
    assertThat(store.counter("store_evacuated_bytes")).isGreaterThan((long) rounds * SIZE);
  }

  @Test
  void oneThatAPlanHasFoundStaysWhereItIsAndIsErasedOnTime() {
    story.order(new Order.SetGrace(120_000));
    runUntil(EVACUATION_MS - 100_000);
    long[] doomed = Arrays.copyOfRange(survivors, 1, 100);
    long top = story.child(ROOT);
    story.commit(
        draft -> Arrays.stream(doomed).forEach(id -> draft.unlink(survivors[0], id).link(top, id)));
    story.unlink(ROOT, top);
    runUntil(EVACUATION_MS - 1_000);
    assertThat(story.oracle.condemned()).hasSize(1 + doomed.length);
    runUntil(EVACUATION_MS + 60_000);

    assertThat(story.present(doomed)).isEmpty();
    assertThat(store.counter("store_evacuated_bytes")).isPositive();
    assertThat(store.counter("store_live_bytes"))
        .as("live bytes")
        .isEqualTo(
            story.oracle.graph().present().stream()
                .mapToLong(it -> it.newest().body().length)
                .sum());
  }

  private void runUntil(long sinceRestartMs) {
    story.world.runFor(restartedMs + sinceRestartMs - story.world.millis());
  }

  private List<String> files() {
    return store.machine().disk().files("partitions");
  }
}
