package winnow.testkit.chaos.backup;

import com.google.common.io.MoreFiles;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.Restore;
import winnow.backup.folder.Catalog;
import winnow.backup.storage.BadFile;
import winnow.platform.Folders;
import winnow.testkit.JavaProcess;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.load.Exporter;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.testkit.chaos.record.Sums;
import winnow.transfer.TransferFailure;

/**
 * Runs a backup beside the faults, kills it at random, and records what it restores at random TIDs.
 * Some absences outlast the window, so that it must catch up.
 */
public final class BackupTrial {
  private static final int LONGEST_LIFE_MS = 25_000;
  private static final int LONGEST_ABSENCE_MS = 10_000;
  private static final Duration LAST_CATCH_UP = Duration.ofMinutes(3);

  private final TestCluster cluster;
  private final Path folder;
  private final Path notes;
  private final Recorder recorder;
  private final SplittableRandom random;
  private boolean failed;

  /** It leaves {@code folder} behind only if the backup fails, whose notes are among the logs. */
  public BackupTrial(TestCluster cluster, Path folder, Recorder recorder, long seed) {
    this.cluster = cluster;
    this.folder = folder;
    this.recorder = recorder;
    notes = cluster.local().dir().resolve("logs/backup.out");
    random = new SplittableRandom(seed);
    delete();
  }

  public void runUntil(BooleanSupplier stopped) {
    while (!stopped.getAsBoolean()) {
      Process backup = start();
      rest(LONGEST_LIFE_MS, stopped);
      if (!backup.isAlive()) {
        fail("it ended by itself; see logs/backup.out");
      }
      backup.destroyForcibly().onExit().join();
      if (random.nextBoolean() && Files.exists(folder.resolve("catalog"))) {
        attempt(() -> anyCoveredTid().ifPresent(tid -> recorder.add(read(OptionalLong.of(tid)))));
        rest(LONGEST_ABSENCE_MS, stopped);
      }
    }
  }

  /** After the load: the backup must catch up, and a random TID goes into a real cluster. */
  public void finish() {
    attempt(
        () -> {
          long sent = recorder.now();
          try (DirectClient visit = cluster.visit();
              Backup backup = new Backup(visit, folder, BackupProcess.RETENTION, _ -> {})) {
            if (!backup.catchUpWithin(LAST_CATCH_UP)) {
              throw new TransferFailure("it did not catch up");
            }
          }
          recorder.add(new Entry.Restored(true, summarise(OptionalLong.empty(), sent)));
          recorder.add(new Entry.Restored(false, loadAndExport(anyCoveredTid())));
        });
    if (!failed) {
      delete();
    }
  }

  private void delete() {
    try {
      if (Files.exists(folder)) {
        MoreFiles.deleteRecursively(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + folder + ": " + e, e);
    }
  }

  private Process start() {
    try {
      return JavaProcess.of(
              BackupProcess.class, cluster.local().dir().toString(), folder.toString())
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.appendTo(notes.toFile()))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start a backup: " + e, e);
    }
  }

  private void rest(int longestMs, BooleanSupplier stopped) {
    Duration length = Duration.ofMillis(random.nextInt(longestMs));
    for (long start = System.nanoTime();
        !stopped.getAsBoolean() && Time.since(start).compareTo(length) < 0; ) {
      Time.sleep(Duration.ofMillis(50));
    }
  }

  private void attempt(Runnable work) {
    try {
      work.run();
    } catch (BadFile | TransferFailure e) {
      fail(String.valueOf(e.getMessage()));
    }
  }

  private void fail(String why) {
    failed = true;
    recorder.note(Entry.Kind.BACKUP_FAILED, "", why);
  }

  /** Half of the time, the very edge of a range. */
  private OptionalLong anyCoveredTid() {
    List<Catalog.Covered> ranges = Catalog.read(folder).coverage();
    if (ranges.isEmpty()) {
      return OptionalLong.empty();
    }
    Catalog.Covered range = ranges.get(random.nextInt(ranges.size()));
    return OptionalLong.of(
        switch (random.nextInt(4)) {
          case 0 -> range.from();
          case 1 -> range.through();
          default -> random.nextLong(range.from(), range.through() + 1);
        });
  }

  private Entry read(OptionalLong at) {
    return new Entry.Restored(false, summarise(at, recorder.now()));
  }

  /** What a restore would load, without a cluster. */
  private Entry.Export summarise(OptionalLong at, long sent) {
    Restore restore = new Restore(folder, at, (_, _, _) -> {});
    Sums sums = new Sums();
    restore.read(
        items -> {
          synchronized (sums) {
            items.forEach(
                item ->
                    sums.add(
                        item.id(),
                        item.refs(),
                        Digest.value(Digest.of(UnsafeByteOperations.unsafeWrap(item.body())))));
          }
        });
    LongList runs = new LongArrayList();
    restore.reclaimed().forEachRun((first, count) -> runs.addAll(LongList.of(first, count)));
    long nextId = Catalog.read(folder).stretches().getLast().head().nextId();
    return new Entry.Export(
        sent, recorder.now(), restore.tid(), nextId, restore.objects(), runs, sums.pairs());
  }

  private Entry.Export loadAndExport(OptionalLong at) {
    Restore restore = new Restore(folder, at, (_, _, _) -> {});
    try (TestCluster fresh = TestCluster.throwaway(Folders.parent(folder), TestCluster.smallest());
        DirectClient visit = fresh.visit()) {
      restore.loadInto(visit);
      Entry.Export export =
          new Exporter(fresh::visit, folder.resolve("restored.jsonl"), recorder).export();
      return new Entry.Export(
          export.sent(),
          export.received(),
          restore.tid(),
          export.nextId(),
          export.objects(),
          export.reclaimed(),
          export.sums());
    }
  }
}
