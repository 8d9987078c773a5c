package winnow.backup.continuous;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.RestoredSafeguards;
import winnow.ledger.StandbyCalls;
import winnow.ledger.StandbyCalls.Stage;
import winnow.model.Standby;
import winnow.model.log.LedgerRecord.Followed;
import winnow.transfer.TransferFailure;

/**
 * Makes a standby an open database. It needs neither the primary nor the backup, but lets a
 * follower that runs take what the backup has.
 *
 * @param patience for that follower, and for a standby that is in the middle of a step
 */
public record Promotion(DirectClient cluster, Duration patience, Consumer<String> notes) {
  private static final Duration GLANCE = Duration.ofMillis(100);

  /** A follower takes a step at least twice a second, even if it has nothing to apply. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** Returns the primary's TID that the database has, which is at least {@code least}. */
  public long run(long least) {
    Stopwatch waited = Stopwatch.createStarted();
    Stage stage = Follower.stageOf(cluster);
    if (stage == Stage.NO_STANDBY) {
      throw new TransferFailure("this cluster is not a standby");
    }
    List<String> settings = List.of();
    if (stage == Stage.FOLLOWING) {
      Standby standby = least == 0 ? awaitTheBackup(waited) : awaitTid(least, waited);
      settings =
          RestoredSafeguards.apply(cluster, standby.primary().safeguards().stream().findAny());
    }
    while (true) {
      switch (cluster.askLedger(new StandbyCalls.Promote())) {
        case StandbyCalls.Done(long tid) when tid < least ->
            throw new TransferFailure("the standby was promoted already, as of TID " + tid);
        case StandbyCalls.Done(long tid) -> {
          settings.forEach(notes);
          return tid;
        }
        case StandbyCalls.Refused(String reason) -> throw new TransferFailure(reason);
        case StandbyCalls.NotNow(String reason) -> pause(waited, reason);
      }
    }
  }

  private Standby awaitTid(long least, Stopwatch waited) {
    Standby standby = last().standby();
    for (; standby.place().through() < least; standby = last().standby()) {
      pause(waited, "it has only reached TID " + standby.place().through());
    }
    return standby;
  }

  /** The follower's present round may have read its catalog before this call, but not the next. */
  private Standby awaitTheBackup(Stopwatch waited) {
    Followed last = last();
    long wanted = last.standby().rounds() + 2;
    Stopwatch silent = Stopwatch.createStarted();
    while (true) {
      Standby standby = last.standby();
      if (standby.rounds() >= wanted) {
        return standby;
      }
      if (silent.elapsed().compareTo(SILENCE) > 0) {
        String why = standby.problem().isEmpty() ? "no follower takes any step" : standby.problem();
        notes.accept("The backup may have later commits than the standby: " + why + ".");
        return standby;
      }
      pause(
          waited,
          "it is still catching up, at TID %d. Wait, or stop its follower to promote it as it is"
              .formatted(standby.place().through()));
      Followed now = last();
      if (!now.equals(last) && now.standby().problem().isEmpty()) {
        silent.reset().start();
      }
      last = now;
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
