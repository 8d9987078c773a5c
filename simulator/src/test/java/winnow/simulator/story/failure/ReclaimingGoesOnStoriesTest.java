package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.RequestCodecs;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** What must not hold up the reclaiming of orphans, or waste its work. */
class ReclaimingGoesOnStoriesTest {
  private static final String LEADS = "journal/open-leads.md";

  private final Story story =
      new Story(1, new Layout(3, 1, 3, 3, 1, Story.PARTITIONS, 20_000, CollectorTuning.STANDARD));
  private final long[] folder = story.folder(8, 16);

  @Test
  void anotherCopyActsForAJudgeThatHearsTheLogButCannotReachTheLeader() {
    story.world.runFor(5_000);
    story.world.wires().cut(story.judge().name(), story.fleet.quorum().leader().orElseThrow());
    story.unlink(ROOT, folder[0]);
    story.world.runFor(120_000);

    assertThat(story.present(folder)).isEmpty();
    story.world.wires().heal();
    story.settle();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/build-holds-back-due-orphans.md",
      withExceptions = AssertionError.class)
  void anOrphanGoesWithinTenMinutesThoughABuildTakesLonger() {
    story.unlink(ROOT, folder[0]);
    story.world.wires().drop(message -> RequestNames.is("Calls$Mark", message.request()));
    story.order(new Order.Rebuild());
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.runFor(630_000);

    assertThat(story.present(folder)).isEmpty();
  }

  /**
   * A collector serves none of the calls that only collectors make, if they are another release's.
   */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/mixed-collectors-stopped-unnamed.md",
      withExceptions = AssertionError.class)
  void anOrphanGoesWhileOneCollectorRunsAnotherRelease() {
    story.world.runFor(5_000);
    story
        .world
        .wires()
        .refuse(
            it ->
                RequestCodecs.isAmongCollectors(it.request().getClass())
                    && it.from().equals("collector-1") != it.to().equals("collector-1"));
    story.unlink(ROOT, folder[0]);
    story.world.runFor(620_000);

    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void aWindowGoesOnThoughThereIsAnElectionEverySecond() {
    long detach = story.unlink(ROOT, folder[0]);
    for (int second = 0; second < 120; second++) {
      story.fleet.quorum().depose(0);
      story.world.runFor(1_000);
    }

    assertThat(story.oracle.window().time().floor()).isGreaterThanOrEqualTo(detach);
  }

  @Test
  @ExpectedToFail(value = LEADS, withExceptions = AssertionError.class)
  void anOrphanThatAPreparedTransactionLinksIsNotSweptAgainAndAgain() {
    story.unlink(ROOT, folder[0]);
    Api.Transaction link = story.transaction(16, draft -> draft.link(ROOT, folder[0]));
    story.ask(() -> story.client.prepare(link, new Api.Lease(60_000, false)));
    List<Long> condemned = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof SweepRecord.Condemn) {
            condemned.add(entry.tid());
          }
        });
    story.world.runFor(55_000);

    assertThat(condemned).hasSizeLessThanOrEqualTo(2);
  }
}
