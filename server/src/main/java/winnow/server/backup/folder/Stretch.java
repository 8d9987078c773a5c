package winnow.server.backup.folder;

import java.util.List;
import winnow.database.backup.Pass;
import winnow.database.ledger.BackupCalls;

/**
 * One folder of a backup: a scan of the stores at a TID, and the log of every commit from there on.
 * The two are taken side by side, since a scan may last far longer than the window.
 *
 * <p>The scan has all objects if it is a base, and otherwise those that were written since the
 * stretch before. It ends with all the reclaimed ids. It misses versions that die before it reads
 * them, but the log has what replaced them.
 *
 * @param wholeFrom 0 until the scan is done. From this TID on, nothing that it missed is needed
 * @param scannedMs the time of day at which it was done
 */
public record Stretch(Start start, long wholeFrom, long scannedMs, Head head, List<LogFile> log) {
  /**
   * @param key random, so that no two backups' files have the same name
   * @param after where the stretch before ends, or 0 if this one does not go on from it
   */
  public record Start(int number, long key, boolean base, long after, long tid, long begunMs) {}

  /** The log has every commit through a TID, and all that was reclaimed up to a place. */
  public record Head(long through, BackupCalls.Place place, long nextId) {}

  /** It holds commits after a TID. */
  public record LogFile(long after, long begunMs, Extent durable) {}

  public boolean isScanned() {
    return wholeFrom != 0;
  }

  public Stretch scanned(long from, long nowMs) {
    return new Stretch(start, from, nowMs, head, log);
  }

  public Stretch logged(Head newHead, List<LogFile> newLog) {
    return new Stretch(start, wholeFrom, scannedMs, newHead, newLog);
  }

  public Pass pass() {
    return new Pass(start.base() ? 0 : start.after(), start.tid(), head.nextId());
  }

  /** A scan that only makes up for reclaimed ids which the log missed has no objects. */
  public boolean hasObjects() {
    return pass().after() < start.tid();
  }

  public String folder() {
    return "%06d-%s-%016x".formatted(start.number(), start.base() ? "base" : "more", start.key());
  }

  public String objectsFile(int partition) {
    return folder() + "/objects-%04d".formatted(partition);
  }

  public String reclaimedFile() {
    return folder() + "/reclaimed";
  }

  public String logFile(int number) {
    return folder() + "/log-%06d".formatted(number);
  }
}
