package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.function.Function;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.SweepRecord;
import winnow.model.message.SweepStep;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/**
 * What one kill adds to a large sweep, whenever it comes. Slow messages make each stage last for
 * seconds. {@code -DkillStepMs=N} tries more moments.
 */
class KillStoriesTest {
  private static final int OBJECTS = 400;
  private static final long DOWN_MS = 10_000;
  private static final long MOST_ADDED_MS = 5_000;
  private static final long STEP_MS = Long.getLong("killStepMs", 1_700);
  private static final CollectorTuning LIMITS =
      new CollectorTuning(
          64,
          256,
          2_048,
          8,
          8,
          32_768,
          16,
          16_384,
          2 << 20,
          CollectorTuning.STANDARD.paging(),
          CollectorTuning.STANDARD.searching(),
          CollectorTuning.STANDARD.sweeping(),
          new CollectorTuning.Early(8, 4, 120_000),
          new CollectorTuning.Spreading(8, 8, 64, 1_024, 256, 120_000, Integer.MAX_VALUE),
          CollectorTuning.STANDARD.storage());

  /** One sweep of a set that is linked both ways. */
  private static final class Run {
    final Story story = new Story(1, new Layout(3, 0, 3, 6, 2, 12, Story.GRACE_MS, LIMITS));
    final long[] ids = story.newIds(OBJECTS);
    long reclaimed;

    Run() {
      story.commit(
          draft -> {
            draft.create(ids).link(ROOT, ids[0]);
            for (int i = 1; i < OBJECTS; i++) {
              long above = ids[Math.max(0, i - 8)];
              draft.link(above, ids[i]).link(ids[i], above);
            }
          });
      story.world.runFor(2 * Story.GRACE_MS);
      story.world.wires().delay(Run::delayMs);
      story.oracle.watch(
          entry ->
              reclaimed += entry.record() instanceof SweepRecord.Execute all ? all.objects() : 0);
    }

    /** From the detach until all is reclaimed. */
    long takesMs(Function<Run, Node> victim, long killAtMs) {
      story.unlink(ROOT, ids[0]);
      long began = story.world.millis();
      story.world.after(
          killAtMs,
          () -> {
            Node node = victim.apply(this);
            node.machine().crash();
            story.world.after(DOWN_MS, node::start);
          });
      story.world.runUntil(() -> reclaimed == OBJECTS);
      assertThat(story.counted("safety_alarms")).isZero();
      return story.world.millis() - began;
    }

    Node coordinator() {
      Topology topology = story.oracle.topology().orElseThrow();
      var first = topology.copies(Role.COLLECTOR, topology.partitionOf(ids[0])).getFirst();
      return story.fleet.node(first.member().name());
    }

    Node leader() {
      return story.fleet.node(story.fleet.quorum().leader().orElseThrow());
    }

    private static long delayMs(Wires.Message message) {
      if (message.reply() != null) {
        return 0;
      }
      if (message.request() instanceof SweepStep step) {
        return step.step() instanceof SweepStep.Condemn ? 300 : 0;
      }
      if (RequestNames.is("Deliver", message.request())) {
        return 200;
      }
      return RequestNames.is("FindOutsiders", message.request()) ? 800 : 0;
    }
  }

  @Test
  void theCoordinator() {
    assertEachKillAddsLittle(Run::coordinator);
  }

  @Test
  void theLeader() {
    assertEachKillAddsLittle(Run::leader);
  }

  private static void assertEachKillAddsLittle(Function<Run, Node> victim) {
    long calmMs = new Run().takesMs(victim, Integer.MAX_VALUE);
    for (long at = 100; at < calmMs; at += STEP_MS) {
      assertThat(new Run().takesMs(victim, at) - calmMs)
          .as("added by a kill after %d ms", at)
          .isLessThan(MOST_ADDED_MS);
    }
  }
}
