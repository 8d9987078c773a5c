package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.GRACE_MS;

import java.lang.management.ManagementFactory;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** A stretch holds all the rows that it has read, and one node may lead every partition. */
class OvertakingMemoryStoriesTest extends SweepLimitStories {
  OvertakingMemoryStoriesTest() {
    super(new Story(1, new Layout(3, 0, 1, 1, 1, 16, GRACE_MS, CollectorTuning.STANDARD)));
  }

  @Test
  void aNodeHoldsFewStretchesWhileItsLongSearchesFindNothing() throws Exception {
    long[] chain = chain(1_000);
    story.world.runUntil(
        () -> story.oracle.verdicts().judged().through() >= story.oracle.lastCommit());
    story
        .world
        .wires()
        .drop(
            it ->
                it.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof JudgeRecord);
    story.world.wires().delay(it -> is("GetSpans", it.request()) ? 2 : 0);
    long ofOtherTests = stretchesInMemory();

    for (int i = 0; i < 50; i++) {
      story.link(chain[999], chain[900]);
      story.unlink(chain[999], chain[900]);
      story.world.runFor(150);
    }

    assertThat(stretchesInMemory()).isLessThanOrEqualTo(ofOtherTests + 3);
  }

  private static long stretchesInMemory() throws Exception {
    String stretch = Class.forName("winnow.collector.judge.Overtaker$Stretch").getName();
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    return histogram
        .toString()
        .lines()
        .filter(line -> line.endsWith(stretch))
        .mapToLong(line -> Long.parseLong(line.strip().split(" +", 3)[1]))
        .sum();
  }
}
