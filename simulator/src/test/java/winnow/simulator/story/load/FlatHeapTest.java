package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** A cluster with a node of every role runs for hours, and holds no more objects at the end. */
class FlatHeapTest {
  private static final long HOUR_MS = 3_600_000;

  /** The world and the oracle keep history on purpose, so only the nodes' classes are counted. */
  private static final Pattern NODES_CLASS =
      Pattern.compile("(\\d+) +\\d+ +(winnow\\.(?!world|simulator)\\S+)");

  @Test
  void noClassGainsAnInstanceEveryFewSeconds() throws JMException {
    Story story =
        new Story(1, new Layout(1, 1, 1, 1, 1, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
    story.fleet.dismissOracle();
    story.world.runFor(HOUR_MS / 4);
    Map<String, Long> before = liveInstances();

    story.world.runFor(3 * HOUR_MS);

    Map<String, Long> growth = liveInstances();
    assertThat(growth).containsKey("winnow.runtime.Promise");
    growth.replaceAll((type, count) -> count - before.getOrDefault(type, 0L));
    growth.values().removeIf(gained -> gained < 1_000);
    assertThat(growth).isEmpty();
    assertThat(story.fleet.nodes()).allMatch(node -> node.machine().isUp());
  }

  private static Map<String, Long> liveInstances() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    Map<String, Long> counts = new TreeMap<>();
    NODES_CLASS
        .matcher(histogram.toString())
        .results()
        .forEach(line -> counts.put(line.group(2), Long.parseLong(line.group(1))));
    return counts;
  }
}
