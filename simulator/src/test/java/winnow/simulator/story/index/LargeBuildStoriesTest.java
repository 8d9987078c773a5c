package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.audit.Auditor;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.CollectorRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** Bounds on a build's memory and time, which only a very large database meets by itself. */
class LargeBuildStoriesTest {
  private static final int LEVEL_IDS = 8;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, Story.GRACE_MS, smallLevels()));

  @Test
  void leavesCrowdNoFolderOutOfTheFloodOfSupports() {
    long[] ids = story.newIds(25 * LEVEL_IDS);
    Arrays.sort(ids);
    long document = ids[0];
    long top = ids[1];
    long folder = ids[ids.length - 1];
    story.runUntilFloorPasses(
        story.commit(
            draft -> {
              draft.create(ids).link(ROOT, top).link(folder, document).link(document, folder);
              Arrays.stream(ids).skip(2).forEach(id -> draft.link(top, id).link(id, top));
            }));
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.settle();
    List<CollectorRecord.Lowered> lines = story.watchVerdictLines();

    story.unlink(document, folder);
    story.settle();

    assertThat(lines).as("objects that were given a support").isEmpty();
  }

  @Test
  void anAuditThatFirstFailsAfterTenMinutesIsTriedAgain() {
    story.folder(8, 16);
    List<Long> attempts = story.watchBuildAttempts();
    story.world.wires().drop(LargeBuildStoriesTest::isOfTheAudit);
    story.order(new Order.Rebuild());
    story.world.runFor(660_000);
    story.world.wires().heal();

    story.runUntil(Notice.Marker.class::isInstance);
    story.world.wires().drop(LargeBuildStoriesTest::isOfTheAudit);
    story.world.runFor(90_000);
    story.world.wires().heal();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(attempts).as("builds begun").hasSize(1);
  }

  private static boolean isOfTheAudit(Wires.Message message) {
    return message.request().getClass().getPackage().equals(Auditor.class.getPackage());
  }

  private static CollectorTuning smallLevels() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    var hinting = new CollectorTuning.Hinting(LEVEL_IDS, 131_072, 512);
    return new CollectorTuning(
        64,
        256,
        2_048,
        16_384,
        50_000,
        32_768,
        131_072,
        16_384,
        2 << 20,
        usual.paging(),
        usual.searching(),
        usual.sweeping(),
        usual.early(),
        usual.spreading(),
        new CollectorTuning.Storage(256, 8, 131_072, 2_048, 65_536, hinting));
  }
}
