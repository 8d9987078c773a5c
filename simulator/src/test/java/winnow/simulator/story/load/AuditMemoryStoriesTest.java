package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.audit.AuditTuning;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** The ids are so far apart that no two share a word of a bitmap. */
class AuditMemoryStoriesTest {
  private static final int OBJECTS = 12_000;
  private static final long HOUR_MS = 3_600_000;

  private final Story story =
      new Story(1, new Layout(1, 0, 1, 1, 1, 1, HOUR_MS, CollectorTuning.STANDARD));
  private final long folder = sparseFolder();

  @Test
  void marksThatDoNotFitOnAStoreEndTheAudit() {
    giveMarks(OBJECTS);

    assertThatThrownBy(() -> story.rest.within("an audit", story.client::unjudgedAudit))
        .hasMessageContainingAll("store-1", "raise its memory-mib");
    assertThat(story.counted("audit_mark_bytes")).isZero();
  }

  @Test
  void soDoOrphansThatDoNotFitOnTheCollector() {
    giveMarks(22L * OBJECTS);
    assertThat(story.ask(story.client::audit).reachable()).isEqualTo(OBJECTS + 2);

    story.unlink(Story.ROOT, folder);

    assertThatThrownBy(() -> story.rest.within("an audit", story.client::unjudgedAudit))
        .hasMessageContaining("do not fit on a collector");
  }

  @Test
  void theStatusNamesTheNodeThatKeepsABuildFromEnding() {
    // A build marks the objects as of the window's start.
    story.order(new Order.SetGrace(Story.GRACE_MS));
    giveMarks(OBJECTS);

    story.order(new Order.Rebuild());
    story.world.runFor(60_000);

    assertThat(story.status().blockers())
        .anyMatch(it -> it.contains("memory-mib") && it.contains("store-1"));
    giveMarks(AuditTuning.STANDARD.markBytes());
    story.rest.await("health", () -> story.client.status().healthy());
    story.settle();
    assertThat(story.status().blockers()).noneMatch(it -> it.contains("memory-mib"));
  }

  @Test
  void theAuditorOfANewIndexHoldsNoLivingObjectsId() {
    story.order(new Order.SetGrace(Story.GRACE_MS));
    giveMarks(22L * OBJECTS);

    story.order(new Order.Rebuild());
    story.world.runFor(60_000);

    assertThat(story.status().blockers()).isEmpty();
  }

  private void giveMarks(long bytes) {
    AuditTuning usual = AuditTuning.STANDARD;
    story.world.tune(
        new AuditTuning(
            usual.requestIds(),
            usual.suspectIds(),
            usual.callTimeoutMs(),
            usual.chainHops(),
            usual.sampleEvery(),
            usual.verdictGroups(),
            bytes));
    story.restart(story.fleet.nodes(Role.COLLECTOR));
    story.world.runFor(10_000);
  }

  private long sparseFolder() {
    long top = story.child(Story.ROOT);
    long first = story.ask(() -> story.client.allocate((long) Long.SIZE * OBJECTS));
    long[] ids = LongStream.range(0, OBJECTS).map(i -> first + Long.SIZE * i).toArray();
    story.commit(draft -> LongStream.of(ids).forEach(draft.create(ids).write(top)::add));
    return top;
  }
}
