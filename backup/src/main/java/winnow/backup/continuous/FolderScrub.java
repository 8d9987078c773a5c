package winnow.backup.continuous;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Stretch;

/**
 * Reads a backup's files from the disk again, so that damage inside one stops counting as covered
 * before a restore meets it. For one thread.
 *
 * <p>Each round reads all that the newest state needs, and then one older base with the stretches
 * that follow it. The older bases take turns. The first is drawn at random, so a backup that is
 * often restarted still gets to all of them.
 */
final class FolderScrub {
  /** A round at leisure rests this many times as long as it reads. */
  private static final int REST_FACTOR = 9;

  private static final Duration READ_AT_ONCE = Duration.ofMillis(10);

  private final BackupFolder folder;
  private final Runnable goOn;
  private int turn = ThreadLocalRandom.current().nextInt();
  private long restedNanos;

  /** {@code goOn} throws if the backup has been stopped. */
  FolderScrub(BackupFolder folder, Runnable goOn) {
    this.folder = folder;
    this.goOn = goOn;
  }

  void roundAtFullSpeed() {
    round(goOn);
  }

  void roundAtLeisure() {
    restedNanos = System.nanoTime();
    round(this::restIfDue);
  }

  private void round(Runnable afterEachPiece) {
    List<List<Stretch>> bases = folder.catalog().byFinishedBase();
    bases.getLast().forEach(stretch -> folder.scrub(stretch, afterEachPiece));
    if (bases.size() > 1) {
      bases
          .get(Math.floorMod(turn++, bases.size() - 1))
          .forEach(stretch -> folder.scrub(stretch, afterEachPiece));
    }
  }

  private void restIfDue() {
    goOn.run();
    long turnsOfReading = (System.nanoTime() - restedNanos) / READ_AT_ONCE.toNanos();
    for (long i = 0; i < turnsOfReading; i++) {
      Uninterruptibles.sleepUninterruptibly(READ_AT_ONCE.multipliedBy(REST_FACTOR));
      goOn.run();
      restedNanos = System.nanoTime();
    }
  }
}
