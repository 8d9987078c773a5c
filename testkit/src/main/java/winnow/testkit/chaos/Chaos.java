package winnow.testkit.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.check.Checker;
import winnow.testkit.chaos.check.Verdict;
import winnow.testkit.chaos.fault.Disks;
import winnow.testkit.chaos.fault.Fault;
import winnow.testkit.chaos.fault.Namespaces;
import winnow.testkit.chaos.fault.Nemesis;
import winnow.testkit.chaos.load.Wire;
import winnow.testkit.chaos.load.Workload;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.RecordFile;
import winnow.testkit.chaos.record.Recorder;

/** One recorded run: load, faults if there are any, and a last look. */
public record Chaos(long seed, int rate, Duration duration, List<Fault> faults) {
  /** {@code network} is where the cluster's nodes are, if links are to be cut. */
  public void record(
      TestCluster cluster, @Nullable Namespaces network, Path file, Consumer<String> progress) {
    try (var recorder = new Recorder(file, progress);
        var wire = new Wire(cluster.access(), recorder)) {
      recorder.note(
          Entry.Kind.BEGAN,
          "",
          "seed %d, %,d commits a second, from %s".formatted(seed, rate, Instant.now()));
      Workload workload = Workload.start(wire, recorder, seed, rate);
      try {
        if (faults.isEmpty()) {
          Time.sleep(duration);
        } else {
          new Nemesis(cluster, wire, recorder, network, faults, seed).run(duration);
        }
      } finally {
        workload.stop();
      }
      workload.lookLast();
    } finally {
      if (cluster.isLocal()) {
        Disks.copy(cluster.local().dir().resolve("logs"), Path.of(file + ".logs"));
      }
    }
  }

  public static Verdict check(Path file) {
    return Checker.check(each -> RecordFile.read(file, each));
  }
}
