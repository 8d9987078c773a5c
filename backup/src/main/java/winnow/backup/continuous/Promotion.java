package winnow.backup.continuous;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.RestoredSafeguards;
import winnow.ledger.StandbyCalls;
import winnow.ledger.StandbyCalls.Stage;
import winnow.model.Standby;
import winnow.model.log.LedgerRecord.Followed;
import winnow.transfer.TransferFailure;

/**
 * Makes a standby an open database, once it has all that the backup has. Nothing tells a dead
 * follower or a lost backup from a slow one, so only a caller that names a TID can do without them.
 *
 * @param patience for the follower, and for a standby that is in the middle of a step
 */
public record Promotion(DirectClient cluster, Duration patience, Consumer<String> notes) {
  private static final Duration GLANCE = Duration.ofMillis(100);

  /**
   * @param tid the primary's last that the database has
   * @param isNew false if the standby had been promoted before, so that nothing was changed
   */
  public record Result(long tid, boolean isNew) {}

  /** The database then has the primary's TID {@code least}. */
  public Result run(long least) {
    Stopwatch waited = Stopwatch.createStarted();
    Stage stage = Follower.stageOf(cluster);
    if (stage == Stage.NO_STANDBY) {
      throw new TransferFailure("this cluster is not a standby");
    }
    if (stage == Stage.FOLLOWING && least == 0) {
      awaitTheBackup(waited);
    } else if (stage == Stage.FOLLOWING) {
      awaitTid(least, waited);
    }
    long tid = promote(waited);
    if (tid < least) {
      throw new TransferFailure("the standby was promoted already, as of TID " + tid);
    }
    boolean isNew = stage != Stage.PROMOTED;
    if (isNew) {
      // The ledger has taken them with the promotion, unless it runs 0.5.0.
      RestoredSafeguards.apply(cluster, last().standby().primary().safeguards().stream().findAny())
          .forEach(notes);
    }
    return new Result(tid, isNew);
  }

  private long promote(Stopwatch waited) {
    while (true) {
      switch (cluster.askLedger(new StandbyCalls.Promote())) {
        case StandbyCalls.Done(long tid) -> {
          return tid;
        }
        case StandbyCalls.Refused(String reason) -> throw new TransferFailure(reason);
        case StandbyCalls.NotNow(String reason) -> pause(waited, reason);
      }
    }
  }

  private void awaitTid(long least, Stopwatch waited) {
    for (Standby standby = last().standby();
        standby.place().through() < least;
        standby = last().standby()) {
      pause(waited, "it has only reached TID " + standby.place().through());
    }
  }

  /** The follower's present round may have read its catalog before this call, but not the next. */
  private void awaitTheBackup(Stopwatch waited) {
    Standby standby = last().standby();
    for (long wanted = standby.rounds() + 2;
        standby.rounds() < wanted;
        standby = last().standby()) {
      long tid = standby.place().through();
      String why =
          standby.problem().isEmpty() ? "its follower is slow, or does not run" : standby.problem();
      pause(
          waited,
          ("the backup may have commits after TID %d, which it lacks: %s. Try again with a follower"
                  + " running, or give those commits up with --at-least %d")
              .formatted(tid, why, tid));
    }
  }

  private Followed last() {
    return cluster.askLedger(new StandbyCalls.Get()).last().getFirst();
  }

  private void pause(Stopwatch waited, String reason) {
    if (waited.elapsed().compareTo(patience) > 0) {
      throw new TransferFailure("the standby was not promoted, because " + reason);
    }
    Uninterruptibles.sleepUninterruptibly(GLANCE);
  }
}
