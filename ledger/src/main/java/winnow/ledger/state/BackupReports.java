package winnow.ledger.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import winnow.model.log.LedgerRecord.BackedUp;

/** The last report of each backup, so that a new leader knows of one that has stopped. */
public final class BackupReports {
  private static final int MOST_BACKUPS = 16;

  private static final Comparator<BackedUp> FURTHEST_FIRST =
      Comparator.comparingLong(BackedUp::tid).thenComparingLong(BackedUp::position).reversed();

  private final List<BackedUp> reports;

  BackupReports(List<BackedUp> saved) {
    reports = new ArrayList<>(saved);
  }

  /** That of the backup which can restore the newest state. */
  public Optional<BackedUp> furthest() {
    return reports.stream().findFirst();
  }

  /** Whether some backup last ran a program that does not know this cluster version. */
  public boolean anyLacks(int clusterVersion) {
    return reports.stream().anyMatch(report -> report.newestClusterVersion() < clusterVersion);
  }

  void apply(BackedUp report) {
    reports.removeIf(earlier -> earlier.backup() == report.backup());
    reports.add(report);
    reports.sort(FURTHEST_FIRST);
    if (reports.size() > MOST_BACKUPS) {
      reports.removeLast();
    }
  }

  void forget() {
    reports.clear();
  }

  List<BackedUp> save() {
    return List.copyOf(reports);
  }
}
