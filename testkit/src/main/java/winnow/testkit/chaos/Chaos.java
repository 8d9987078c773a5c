package winnow.testkit.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.backup.BackupTrial;
import winnow.testkit.chaos.check.Checker;
import winnow.testkit.chaos.check.ErasureCheck;
import winnow.testkit.chaos.check.Verdict;
import winnow.testkit.chaos.fault.Disks;
import winnow.testkit.chaos.fault.Fault;
import winnow.testkit.chaos.fault.Nemesis;
import winnow.testkit.chaos.fault.Rig;
import winnow.testkit.chaos.load.Exporter;
import winnow.testkit.chaos.load.Mix;
import winnow.testkit.chaos.load.Wire;
import winnow.testkit.chaos.load.Workload;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.RecordFile;
import winnow.testkit.chaos.record.Recorder;

/** One recorded run: load, faults if there are any, and a last look. */
public record Chaos(long seed, Mix mix, Duration duration, List<Fault> faults) {
  private static final Duration BETWEEN_BURSTS = Duration.ofMinutes(2);

  /** {@code exports} says whether the nodes themselves can be reached, as an export needs. */
  public void record(
      TestCluster cluster, Rig rig, boolean exports, Path file, Consumer<String> progress) {
    try (var recorder = new Recorder(file, progress);
        var wire = Wire.grpc(cluster.access(), recorder);
        var json = Wire.json(cluster.access(), recorder)) {
      recorder.note(
          Entry.Kind.BEGAN,
          "",
          "seed %d, %,d commits a second, from %s".formatted(seed, mix.rate(), Instant.now()));
      var workload = new Workload(wire, json, recorder, seed, mix);
      var exporter = new Exporter(cluster::visit, Path.of(file + ".jsonl"), recorder);
      workload.start(cluster.client(), exports ? Optional.of(exporter) : Optional.empty());
      Optional<BackupTrial> backup =
          cluster.isLocal()
              ? Optional.of(new BackupTrial(cluster, Path.of(file + ".backup"), recorder, seed))
              : Optional.empty();
      backup.ifPresent(trial -> workload.runBeside(trial::runUntil));
      try {
        if (faults.isEmpty()) {
          awaitOthersFaults(workload);
        } else {
          new Nemesis(cluster, wire, recorder, rig, faults, seed).run(duration, workload);
        }
      } finally {
        workload.stop();
      }
      workload.lookLast();
      backup.ifPresent(BackupTrial::finish);
      if (cluster.isLocal()) {
        long start = System.nanoTime();
        ErasureCheck.await(cluster);
        progress.accept(
            "No file holds a reclaimed body, after " + Time.since(start).toSeconds() + " s.");
      }
    } finally {
      if (cluster.isLocal()) {
        Disks.copy(cluster.local().dir().resolve("logs"), Path.of(file + ".logs"));
      }
    }
  }

  private void awaitOthersFaults(Workload workload) {
    long end = System.nanoTime() + duration.toNanos();
    for (long next = System.nanoTime();
        workload.hasBursts() && (next += BETWEEN_BURSTS.toNanos()) - end < 0; ) {
      Time.sleepUntil(next);
      workload.burstInPassing();
    }
    Time.sleepUntil(end);
  }

  public static Verdict check(Path file) {
    return Checker.check(each -> RecordFile.read(file, each));
  }
}
