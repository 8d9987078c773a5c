package winnow.backup.continuous;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.StorageFailure;
import winnow.ledger.StandbyCalls;
import winnow.ledger.StandbyCalls.Stage;
import winnow.model.log.LedgerRecord.Followed;
import winnow.transfer.ReclaimedSet;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;

/**
 * Keeps a loaded standby up to date with a backup, until it is promoted. It waits out any failure
 * of either, and says why in the standby's status. It may be killed at any moment.
 */
public final class Follower {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(2);

  private final DirectClient cluster;
  private final BackupFiles files;
  private final Consumer<String> notes;
  private final long name = BackupFiles.newNameKey() >>> 2;
  private boolean hasClaimed;
  private String lastProblem = "";
  private boolean isDeclared;

  public Follower(DirectClient cluster, BackupFiles files, Consumer<String> notes) {
    this.cluster = cluster;
    this.files = files;
    this.notes = notes;
  }

  public static Stage stageOf(DirectClient cluster) {
    cluster.call(TransferClient::partitions);
    return cluster.askLedger(new StandbyCalls.Get()).stage();
  }

  /**
   * Returns when the standby is promoted, or when {@code goesOn} says no. Throws if the backup is
   * of another database, or another follower takes over.
   */
  public void run(BooleanSupplier goesOn) {
    StandbyCalls.State before = cluster.askLedger(new StandbyCalls.Get());
    if (Catalog.read(files).founded() != before.last().getFirst().standby().founded()) {
      throw new TransferFailure("this standby follows another database than the one in " + files);
    }
    // Each turn has a number of its own, so a late step of an earlier one is refused.
    for (long turn = name; goesOn.getAsBoolean(); turn++) {
      try {
        StandbyCalls.State state = cluster.askLedger(new StandbyCalls.Get());
        if (state.stage() == Stage.PROMOTED) {
          return;
        }
        long owner = state.last().getFirst().follower();
        if (hasClaimed && (owner < name || owner > turn)) {
          break;
        }
        state = cluster.askLedger(new StandbyCalls.Claim(turn));
        hasClaimed = true;
        if (state.last().getFirst().follower() == turn) {
          follow(state.last().getFirst(), goesOn);
        }
      } catch (StandbyWriter.Dismissed _) {
        // The ledger's state says why.
      } catch (TransferFailure e) {
        note(String.valueOf(e.getMessage()));
        Uninterruptibles.sleepUninterruptibly(AFTER_A_FAILURE);
      }
    }
    if (goesOn.getAsBoolean()) {
      throw new TransferFailure("another follower has taken over this standby");
    }
  }

  /** Returns after a failure of the backup, since what was read of it is then in doubt. */
  private void follow(Followed claimed, BooleanSupplier goesOn) {
    var writer = new StandbyWriter(cluster::askLedger, claimed, this::note);
    var replay = new BackupReplay(files, writer, this::reclaimedBy, notes);
    while (goesOn.getAsBoolean()) {
      try {
        Catalog catalog = Catalog.read(files);
        if (!isDeclared
            && catalog.bodiesHoldIds()
            && catalog.founded() == claimed.standby().founded()) {
          isDeclared = cluster.declare(true);
        }
        replay.catchUpWith(catalog);
        note("");
      } catch (BackupReplay.Gap e) {
        report(writer, e);
      } catch (BadFile | StorageFailure e) {
        report(writer, e);
        Uninterruptibles.sleepUninterruptibly(AFTER_A_FAILURE);
        return;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private void report(StandbyWriter writer, RuntimeException failure) {
    String problem = String.valueOf(failure.getMessage());
    note(problem);
    writer.report(problem);
  }

  private void note(String problem) {
    if (!problem.equals(lastProblem)) {
      notes.accept(
          problem.isEmpty()
              ? "The standby has caught up."
              : "The standby does not follow: " + problem + ".");
    }
    lastProblem = problem;
  }

  private ReclaimedSet reclaimedBy(long marker) {
    ReclaimedSet reclaimed = new ReclaimedSet();
    cluster.readReclaimed(
        marker,
        ids -> {
          synchronized (reclaimed) {
            reclaimed.addAll(ids);
          }
        });
    return reclaimed;
  }
}
