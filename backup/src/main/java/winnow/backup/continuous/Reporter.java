package winnow.backup.continuous;

import com.google.common.hash.Hashing;
import winnow.backup.DirectClient;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.ledger.BackupCalls;
import winnow.model.log.LedgerRecord;
import winnow.model.message.LedgerCalls;

/**
 * Tells the ledger what a folder can restore, for the status. Thread-safe.
 *
 * <p>The ledger keeps the last report under each name. The name stands for the bucket, or for the
 * machine and the path, so an empty disk in a lost one's place replaces its report. The folder
 * remembers the name, so a folder that was moved withdraws the report from its old place.
 */
final class Reporter {
  private final DirectClient cluster;
  private final BackupFolder folder;
  private final long name;

  /** The position in the log from which the backup's lag counts. */
  private long wholeAt;

  /** The highest TID that the ledger may have under the name. An earlier run's is not known. */
  private long reportedTid = Long.MAX_VALUE;

  Reporter(DirectClient cluster, BackupFolder folder) {
    this.cluster = cluster;
    this.folder = folder;
    name = Hashing.murmur3_128().hashUnencodedChars(folder.files().storage().identity()).asLong();
  }

  /** To be called before the first report. */
  void takeOver() {
    folder.reportAs(name, former -> send(former, 0, endOfTheLog()));
  }

  /** {@code current} says that the folder lacks no commit up to the position. */
  synchronized void report(long position, boolean current) {
    long tid = restorableTid();
    if (current || wholeAt == 0) {
      wholeAt = current || tid == 0 ? position : tid;
    }
    // A report whose answer is lost may still have arrived.
    reportedTid = Math.max(reportedTid, tid);
    send(name, tid, Math.max(tid, wholeAt));
    reportedTid = tid;
  }

  synchronized void reportIfLower() {
    if (restorableTid() < reportedTid) {
      report(endOfTheLog(), false);
    }
  }

  private long restorableTid() {
    return folder.isGone() ? 0 : folder.catalog().newest().map(Catalog.Covered::through).orElse(0L);
  }

  private long endOfTheLog() {
    return cluster.askLedger(new LedgerCalls.GetNewest()).position();
  }

  private void send(long backup, long tid, long position) {
    cluster.askLedger(new BackupCalls.Report(new LedgerRecord.BackedUp(backup, tid, position)));
  }
}
