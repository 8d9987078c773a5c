package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.ArrayDeque;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.Notice;

/** Orphans that a sweep leaves to a release: how soon they go, and what the lag says meanwhile. */
class CascadeTest {
  private final Scene scene = new Scene();
  private final long holder = scene.plant(ROOT, 1, 1, false)[0];

  /** Each revision has more referrers than its row holds: the parts of the next. */
  @Test
  void aChainOfHubsGoesInAFewSweeps() {
    long newest = scene.nearId();
    scene.edit().link(newest).link(holder, newest).commit();
    for (int revision = 0; revision < 40; revision++) {
      long older = newest;
      newest = scene.farId();
      Scene.Edit edit = scene.edit().unlink(holder, older).link(holder, newest);
      for (int i = 0; i < 1_100; i++) {
        long part = scene.nearId();
        edit.link(newest, part).link(part, older);
      }
      edit.commit();
    }
    scene.settle();

    scene.edit().unlink(holder, newest).commit();

    assertGoneInAFewSweeps();
  }

  /** Each issue's 2,100 entries lead to articles that stay, and that come before the next issue. */
  @Test
  void aChainAmongManySurvivorsGoesInAFewSweeps() {
    long catalogue = scene.plant(ROOT, 1, 1, false)[0];
    long first = scene.farId();
    long above = holder;
    for (int issues = 0; issues < 10; issues++) {
      long issue = issues == 0 ? first : scene.farId();
      long[] articles = LongStream.generate(scene::nearId).limit(2_100).toArray();
      Scene.Edit edit = scene.edit().link(above, issue);
      for (long article : articles) {
        long entry = scene.nearId();
        edit.link(issue, entry).link(entry, issue, article).link(article);
      }
      edit.commit();
      scene.edit().link(catalogue, articles).commit();
      above = issue;
    }
    scene.settle();

    scene.edit().unlink(holder, first).commit();

    assertGoneInAFewSweeps();
  }

  /**
   * The first sweep leaves the hub to its release. A pause keeps it waiting, and all copies
   * restart. An older orphan must not pass its time on to the hub.
   */
  @ParameterizedTest
  @ValueSource(strings = {"nowhere", "beside the folder", "above the folder"})
  void theLagOfWhatAReleaseQueuesRunsFromTheWindowsEnd(String olderOrphan) {
    long[] folder = scene.plant(holder, 101, 100, false);
    long older = scene.nearId();
    long hub = scene.farId();
    Scene.Edit edit = scene.edit().link(hub).link(holder, older).link(older);
    LongStream.of(folder).forEach(id -> edit.link(id, hub));
    edit.commit();
    scene.settle();
    if (olderOrphan.startsWith("above")) {
      scene.edit().link(older, folder[0]).commit();
    }
    scene.ledger.append(new Notice.Pause("so that the orphans are long overdue"));
    if (!olderOrphan.equals("nowhere")) {
      scene.edit().unlink(holder, older).commit();
      scene.world.runFor(60_000);
    }
    scene.edit().unlink(holder, folder[0]).commit();
    long dueMs = scene.world.millis() + SmallLedger.GRACE_MS;
    scene.world.runFor(30_000);
    scene.ledger.append(new Notice.Resume());
    while (scene.graph.has(folder[0])) {
      scene.world.runFor(1);
    }
    scene.ledger.append(new Notice.Pause("so that what is released waits"));
    // The cursors pass the folder.
    scene.world.runFor(20_000);
    Scene.NODES.forEach(scene::crash);
    scene.world.runFor(3_000);
    Scene.NODES.forEach(scene::restart);
    scene.world.runFor(10_000);

    assertThat(scene.graph.garbage().contains(hub)).isTrue();
    long waitedMs = scene.world.millis() - dueMs;
    assertThat(scene.ledger.lagMs()).isBetween(waitedMs - 1_000, waitedMs + waitedMs / 8);
  }

  /** Versions share their parts, so old releases and new detaches keep meeting in one sweep. */
  @Test
  void aSteadyLoadPassesNoOldDueTimeOnForEver() {
    Random random = new Random(1);
    long[][] files = new long[4][6];
    long[] folders = new long[files.length];
    ArrayDeque<Long> versions = new ArrayDeque<>();
    long worstMs = 0;
    for (int version = 0; version < 2_400; version++) {
      Scene.Edit edit = scene.edit();
      for (int folder = 0; folder < files.length; folder++) {
        if (version == 0 || random.nextInt(3) == 0) {
          for (int file = 0; file < files[folder].length; file++) {
            if (version == 0 || random.nextInt(4) == 0) {
              files[folder][file] = scene.farId();
              edit.link(files[folder][file]);
            }
          }
          folders[folder] = scene.farId();
          edit.link(folders[folder], files[folder]);
        }
      }
      versions.add(scene.farId());
      edit.link(versions.getLast(), folders).link(holder, versions.getLast());
      if (versions.size() > 20) {
        edit.unlink(holder, versions.remove());
      }
      edit.commit();
      scene.world.runFor(25);
      worstMs = Math.max(worstMs, scene.ledger.lagMs());
    }

    assertThat(scene.counter("survivors_queued")).isGreaterThan(1_000);
    assertThat(worstMs).isLessThan(10_000);
  }

  private void assertGoneInAFewSweeps() {
    scene.world.runFor(SmallLedger.GRACE_MS + 10_000);

    assertThat(scene.graph.garbage().size()).as("orphans 10 s after their window").isZero();
    assertThat(scene.counter("sweeps_executed")).isLessThanOrEqualTo(3);
    scene.settle();
    scene.assertIndexIsTheGraph();
  }
}
