package winnow.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.chaos.check.Verdict;
import winnow.testkit.chaos.fault.Fault;
import winnow.testkit.chaos.fault.Rig;
import winnow.testkit.chaos.load.Mix;

class ChaosTest {
  @Test
  void promisesHoldWhileNodesDieFreezeAndLoseTheirDisks(@TempDir Path scratch) {
    Path record = scratch.resolve("record");
    var faults = List.of(Fault.KILL_LEADER, Fault.PAUSE_ONE_OF_EACH, Fault.WIPE_ONE_OF_EACH);
    var options = new LocalCluster.Options().port(0).grace(Duration.ofSeconds(2));
    try (var cluster = TestCluster.throwaway(scratch, options)) {
      new Chaos(1, new Mix(200, 0, 0, false), Duration.ZERO, faults)
          .record(cluster, Rig.NONE, true, record, System.out::println);
    }

    Verdict verdict = Chaos.check(record);

    String report =
        "./winnow chaos --seed 1 --rate 200 --window 2s --duration 0s --faults %s%n%s"
            .formatted(
                faults.stream().map(Fault::toString).collect(Collectors.joining(",")),
                String.join("\n", verdict.lines()));
    assertThat(verdict.broken()).as(report).isEmpty();
    assertThat(verdict.untested()).as(report).isEmpty();
  }
}
