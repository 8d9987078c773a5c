package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Order;
import winnow.replica.ReplicaTuning;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** A build waits for as long as its work goes on, and no longer once it is known to be lost. */
class BuildPatienceStoriesTest {
  private static final long MINUTE_MS = 60_000;
  private static final long SLICE_MS = 15_000;

  /** Sending takes ten minutes, and the copy then gains half a minute on the log in each. */
  @Test
  void copiesThatGainOnTheLogAreWaitedFor() {
    Story story = small();
    ReplicaTuning usual = ReplicaTuning.STANDARD;
    story.world.tune(
        new ReplicaTuning(
            new ReplicaTuning.Scans(1, 1, 4_000, 1_024, 256 << 10),
            usual.hedging(),
            new ReplicaTuning.Following(1 << 20, 20, 2_000),
            usual.folding()));
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.restart(story.fleet.nodes(Role.STORE));
    story.folder((int) (10 * MINUTE_MS / SLICE_MS), 8);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    story.world.wires().delay(BuildPatienceStoriesTest::delayOfALargeBuild);
    List<Long> attempts = story.watchBuildAttempts();
    var isBuilt = new AtomicBoolean();
    story.oracle.watch(
        entry -> isBuilt.compareAndSet(false, entry.record() instanceof LedgerRecord.Rebuilt));
    long beganMs = story.world.millis();

    story.order(new Order.Rebuild());
    story.world.runUntil(() -> isBuilt.get() || attempts.size() > 1, 120 * MINUTE_MS);

    assertThat(attempts).as("builds begun").hasSize(1);
    assertThat(isBuilt).isTrue();
    assertThat(story.world.millis() - beganMs).isGreaterThan(25 * MINUTE_MS);
  }

  @Test
  void aBuildWhoseAuditNeverGetsAnAnswerBeginsAgain() {
    Story story = small();
    story.folder(8, 16);
    List<Long> attempts = story.watchBuildAttempts();
    story.order(new Order.Rebuild());
    story.runUntil(Notice.Marker.class::isInstance);
    story
        .world
        .wires()
        .refuse(message -> is("Checkpoints$Keep", message) && isToACollector(story, message));

    story.world.runUntil(() -> attempts.size() > 1, 25 * MINUTE_MS);

    assertThat(attempts).as("builds begun").hasSize(2);
  }

  @Test
  void aPartialBuildThatIsNoLongerWantedWaitsForNoPartition() {
    Story story = new Story();
    story.folder(8, 16);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    story.world.wires().refuse(message -> is("LostReleases$Release", message));
    story.order(new Order.RebuildPartitions(IdSet.of(1)));
    story.runUntil(Notice.Marker.class::isInstance);
    long beganMs = story.world.millis();

    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(story.world.millis() - beganMs).as("ms until it was built").isLessThan(MINUTE_MS);
  }

  @Test
  void norDoesOneWhoseCheckpointsAreLostWaitForTheStores() {
    Story story = new Story();
    story.folder(8, 16);
    List<Long> attempts = story.watchBuildAttempts();
    story.world.wires().refuse(message -> attempts.size() < 2 && readsACheckpoint(message));
    long beganMs = story.world.millis();

    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(story.world.millis() - beganMs).as("ms until it was built").isLessThan(MINUTE_MS);
  }

  @Test
  void noDeputyTakesOverALostAttemptFromAnOwnerThatIsSlowToEndIt() {
    Story story = new Story();
    story.folder(8, 16);
    List<Long> attempts = story.watchBuildAttempts();
    story.world.wires().refuse(message -> attempts.size() < 2 && readsACheckpoint(message));
    story.world.wires().drop(message -> attempts.size() < 2 && is("RefillCalls$Begin", message));

    story.order(new Order.Rebuild());
    story.world.runUntil(() -> attempts.size() > 1, 5 * MINUTE_MS);

    assertThat(attempts).as("builds begun").hasSize(2);
  }

  private static Story small() {
    return new Story(1, new Layout(1, 0, 1, 1, 1, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  }

  private static long delayOfALargeBuild(Wires.Message message) {
    if (message.request() instanceof StreamCalls.Pull pull
        && pull.audience() == Role.COLLECTOR
        && message.reply() instanceof StreamCalls.Records records
        && records.lagMs() > 1_000) {
      long spanMs = (records.through() - pull.positions().getFirst().tid()) / 1_000;
      return Math.min(1_900, spanMs * 2 / 3);
    }
    return is("GraphSender$Send", message) && message.reply() == null ? SLICE_MS : 0;
  }

  private static boolean readsACheckpoint(Wires.Message message) {
    return is("Checkpoints$Keep", message)
        || is("GraphSender$Send", message)
        || is("GraphSender$GetEdits", message);
  }

  private static boolean isToACollector(Story story, Wires.Message message) {
    return story.fleet.node(message.to()).role() == Role.COLLECTOR;
  }

  private static boolean is(String request, Wires.Message message) {
    return RequestNames.is(request, message.request());
  }
}
