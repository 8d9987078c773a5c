package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.world.RequestNames;

/** Every page of a site shows the same assets, and the oldest page, their support, keeps going. */
class HubBacklogCostTest {
  private static final int ASSETS = 40;
  private static final int COMMITS_A_DELETION = 20;
  private static final int MEASURED_COMMITS = 300;

  /** What judging took. Allocated bytes stand for all the work that no counter knows of. */
  private record Cost(long allocated, long rows, long references, long rounds) {}

  /** Both backlogs are longer than the longest epoch. */
  @Test
  void theFirstCommitsOfABacklogCostTheSameHoweverLongItIs() {
    Cost shorter = new Site().judgeTheFirstOf(4 * MEASURED_COMMITS);
    Cost longer = new Site().judgeTheFirstOf(24 * MEASURED_COMMITS);

    assertThat(longer.allocated()).isLessThan(shorter.allocated() * 3 / 2);
    assertThat(longer.rows()).isBetween(1L, shorter.rows() * 5 / 4);
    assertThat(longer.references()).isBetween(1L, shorter.references() * 5 / 4);
    assertThat(longer.rounds()).isBetween(1L, shorter.rounds() * 5 / 4);
  }

  @Test
  void aJudgeThatKeepsUpCausesNoEntry() {
    Site site = new Site();
    for (int i = 0; i < MEASURED_COMMITS; i++) {
      site.edit(i);
      site.scene.world.runFor(20);
    }
    site.awaitVerdict(site.scene.ledger.position());

    assertThat(site.scene.counter("past_pages_entered")).isZero();
  }

  @Test
  void norDoesABacklogOfHubsThatFillsManyEpochs() {
    Site site = new Site();
    site.judgeTheFirstOf(MEASURED_COMMITS);

    assertThat(site.scene.counter("past_pages_entered")).isZero();
  }

  /** Each commit changes an object of its own, which takes seven times the memory. */
  @Test
  void norDoesSuchABacklogOfOrdinaryCommits() {
    Site site = new Site();
    site.scene.world.wires().drop(message -> RequestNames.is("GetEvents", message.request()));
    long parent = ROOT;
    for (int i = 0; i < 3_000; i++) {
      long child = site.scene.nearId();
      site.scene.edit().link(parent, child).link(child).commit();
      parent = child;
      site.scene.world.runFor(5);
    }
    site.scene.world.runFor(5_000);

    assertThat(site.scene.counter("past_pages_entered")).isZero();
  }

  private static final class Site {
    final Scene scene =
        new Scene(
            1, new CollectorTuning(64, 256, 2_048, 1_024, 3_000, 2_048, 8_192, 1_024, 32_000));
    private final long[] assets = LongStream.generate(scene::nearId).limit(ASSETS).toArray();

    /** Each is the only page of its folder. */
    private final Deque<long[]> foldersAndPages = new ArrayDeque<>();

    private long newestFolder = ROOT;
    private long lastCommit;

    Site() {
      scene.ledger.append(new Notice.Pause("only the judge's work is counted"));
      Scene.Edit creation = publication();
      LongStream.of(assets).forEach(creation::link);
      creation.commit();
      for (int i = 0; i < 100; i++) {
        publication().commit();
        scene.world.runFor(20);
      }
      scene.world.runFor(2_000);
    }

    Cost judgeTheFirstOf(int commits) {
      scene.world.wires().drop(message -> RequestNames.is("GetEvents", message.request()));
      long measured = 0;
      for (int i = 0; i < commits; i++) {
        edit(i);
        measured = i < MEASURED_COMMITS ? lastCommit : measured;
        scene.world.runFor(5);
      }
      scene.world.runFor(2_000);
      scene.world.wires().heal();
      Cost before = spent();
      awaitVerdict(measured);
      Cost after = spent();
      return new Cost(
          after.allocated() - before.allocated(),
          after.rows() - before.rows(),
          after.references() - before.references(),
          after.rounds() - before.rounds());
    }

    void edit(int turn) {
      if (turn % COMMITS_A_DELETION == 0) {
        long[] oldest = foldersAndPages.remove();
        scene.edit().unlink(oldest[0], oldest[1]).commit();
      } else {
        publication().commit();
      }
      lastCommit = scene.ledger.position();
    }

    void awaitVerdict(long tid) {
      long wanted = Math.min(tid, lastCommit);
      scene.world.runUntil(
          () ->
              scene.ledger.log.getLast().record() instanceof JudgeRecord.Verdict verdict
                  && verdict.result().through() >= wanted);
    }

    /** Sparse ids, as among other objects. */
    private Scene.Edit publication() {
      long parent = newestFolder;
      newestFolder = scene.farId();
      long page = scene.nearId();
      foldersAndPages.add(new long[] {newestFolder, page});
      return scene.edit().link(parent, newestFolder).link(newestFolder, page).link(page, assets);
    }

    private Cost spent() {
      return new Cost(
          ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes(),
          scene.counter("index_rows_read"),
          scene.counter("past_references_read"),
          scene.counter("judge_rounds"));
    }
  }
}
