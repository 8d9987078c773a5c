package winnow.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Assistant;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.ReadLimit;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.storage.Patience;
import winnow.cli.operator.BackupPlace;
import winnow.transfer.TransferFailure;

@Command(
    name = "backup",
    description = "Backs up continuously, until it is stopped. Run again, it goes on where it was.")
final class BackupCommand extends TransferCommand {
  private static final Duration LAST_STEP = Duration.ofSeconds(8);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final double LEAST_RATE = 0.01;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      description = "A folder or s3://BUCKET/PREFIX that is empty, or has this database's backup.")
  BackupPlace place = BackupPlace.NONE;

  @Mixin BackupPlace.Access access = new BackupPlace.Access();

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description =
          "How far back it can restore (7d, or as in the last run if that was longer). Older files are deleted.")
  @Nullable Duration givenKeep;

  @Option(
      names = "--base-every",
      paramLabel = "TIME",
      description =
          "How often it copies the whole database (1d for each 8.6 TB, at least 1d, and at most --keep).")
  @Nullable Duration baseEvery;

  @Option(
      names = "--max-rate",
      paramLabel = "MB/S",
      description =
          "The most megabytes a second that this process reads for bases, and to catch up. New commits are never held back.")
  @Nullable Double maxRate;

  @Option(
      names = "--once",
      description = "Stops once it has every commit so far, and any base that is due.")
  boolean once;

  @Option(
      names = "--assist",
      description =
          "Copies a part of each base for the backup that runs in this place, until it is stopped. Run one on each of several machines.")
  boolean assist;

  @Override
  public void run() {
    ReadLimit limit = limit();
    BackupFiles files =
        once
            ? access.open(place, this::say)
            : access.open(place, new Patience(ChronoUnit.FOREVER.getDuration(), this::say));
    if (assist) {
      assist(files, limit);
    } else {
      backUp(files, limit);
    }
  }

  @Override
  boolean waitsForItsCluster() {
    return !once || assist;
  }

  private void assist(BackupFiles files, ReadLimit limit) {
    if (givenKeep != null || baseEvery != null) {
      throw new ParameterException(
          spec.commandLine(), "give --keep and --base-every to the backup, not to --assist");
    }
    Assistant assistant = new Assistant(visit(), files, limit, this::say);
    say("Assisting the backup in %s.".formatted(files));
    do {
      awaitAnswer(assistant::copyWhatIsLeft, this::say);
      Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(4));
    } while (!once);
  }

  private void backUp(BackupFiles files, ReadLimit limit) {
    Backup.Retention retention = retention(files);
    DirectClient cluster = visitUnlessAStandby("back it up once it is promoted");
    Backup backup = new Backup(cluster, files, retention, limit, this::say);
    say("Backing up to %s; %s.".formatted(files, backup.catalog().describeCoverage()));
    if (once) {
      try (backup) {
        backup.finishOneRun();
      }
      sayStopped(backup);
      return;
    }
    Thread onSignal = new Thread(() -> stop(backup));
    Runtime.getRuntime().addShutdownHook(onSignal);
    try {
      backup.awaitEnd();
    } finally {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    }
  }

  private ReadLimit limit() {
    if (maxRate == null) {
      return ReadLimit.NONE;
    }
    if (maxRate.isNaN() || maxRate < LEAST_RATE) {
      throw new ParameterException(spec.commandLine(), "--max-rate is at least " + LEAST_RATE);
    }
    return new ReadLimit(maxRate * 1_000_000);
  }

  /** A backup may start before its cluster does. The question itself waits for a while. */
  static void awaitAnswer(Runnable question, Consumer<String> notes) {
    while (true) {
      try {
        question.run();
        return;
      } catch (TransferFailure e) {
        notes.accept("Trying again, because " + e.getMessage() + ".");
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  private Backup.Retention retention(BackupFiles files) {
    Duration keep = givenKeep != null ? givenKeep : usualKeep(files);
    Duration usual = Backup.Retention.STANDARD.baseEvery();
    Duration every = baseEvery != null ? baseEvery : keep.compareTo(usual) < 0 ? keep : usual;
    if (every.toSeconds() < 1 || keep.toSeconds() < 1) {
      throw new ParameterException(spec.commandLine(), "--keep and --base-every are at least 1s");
    }
    return new Backup.Retention(keep, every, baseEvery == null);
  }

  /** A run without the option must not delete what the last one kept. */
  private Duration usualKeep(BackupFiles files) {
    long lastMs = Catalog.lastKeepMs(files);
    return Duration.ofMillis(Math.max(lastMs, Backup.Retention.STANDARD.keep().toMillis()));
  }

  private void stop(Backup backup) {
    boolean current = backup.catchUpWithin(LAST_STEP);
    if (!current) {
      say("The backup may lack the newest commits. Run it again to go on.");
    }
    sayStopped(backup);
    Runtime.getRuntime().halt(current ? 0 : 1);
  }

  private void sayStopped(Backup backup) {
    say("The backup has stopped; " + backup.catalog().describeCoverage() + ".");
  }
}
