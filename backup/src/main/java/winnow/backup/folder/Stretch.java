package winnow.backup.folder;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import winnow.ledger.BackupCalls;
import winnow.model.Position;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.transfer.Pass;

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
 * @param damaged whether one of its files has been found missing or unsound
 * @param hasRescued whether it must have a file of {@link RescuedBodies}
 */
public record Stretch(
    Start start,
    long wholeFrom,
    long scannedMs,
    Head head,
    List<LogFile> log,
    @Since(3) Scan scan,
    @Since(3) boolean damaged,
    @Since(4) boolean hasRescued) {
  /**
   * @param key random, so that no two backups' files have the same name
   * @param after where the stretch before ends, or 0 if this one does not go on from it
   * @param resumesAt the TIDs between {@code tid} and this may be of a history that the ledger has
   *     lost, so this stretch says nothing about them
   */
  public record Start(
      int number,
      long key,
      boolean base,
      long after,
      long tid,
      long begunMs,
      @Since(3) long resumesAt) {}

  /**
   * The log has every commit through a TID, and all that was reclaimed up to a place.
   *
   * @param term the one that the place is in
   * @param gaps oldest first. A TID inside one may be of commits that the ledger has lost
   * @param currentAt the database had no later commit at this TID; 0 if none such is known
   */
  public record Head(
      long through,
      BackupCalls.Place place,
      long nextId,
      @Since(3) long term,
      @Since(3) List<Topology.Gap> gaps,
      @Since(6) long currentAt) {
    public Head(long through, BackupCalls.Place place, long nextId, long term) {
      this(through, place, nextId, term, List.of(), 0);
    }

    public Head stillCurrentAt(long tid) {
      return new Head(through, place, nextId, term, gaps, tid);
    }

    public Position position() {
      return new Position(place.position(), term);
    }
  }

  /**
   * @param seen sums up where the stores stood when they gave what the scan's files keep
   * @param marker the TID as of which it lists the reclaimed ids; 0 until it is done
   * @param clockMs the ledger's own clock at its end
   * @param key is in the name of its file of reclaimed ids; 0 before format 5
   * @param bytes the size of its objects before compression; 0 before format 5
   */
  public record Scan(
      List<Position> seen, long marker, long clockMs, @Since(6) long key, @Since(6) long bytes) {
    static final Scan NONE = new Scan(List.of(), 0, 0, 0, 0);
  }

  /**
   * It holds commits after a TID.
   *
   * @param key is in its name; 0 before format 5, when it had no parts
   */
  public record LogFile(
      long after, long begunMs, Extent durable, @Since(6) long key, @Since(6) int parts) {
    public boolean isOld() {
      return key == 0;
    }
  }

  public boolean isScanned() {
    return wholeFrom != 0;
  }

  /** Whether the ledger skipped the TID, perhaps because it had lost the commits around it. */
  public boolean doubts(long tid) {
    return (start.tid() < tid && tid < start.resumesAt())
        || head.gaps().stream().anyMatch(gap -> gap.after() < tid && tid < gap.before());
  }

  public Stretch scanning(List<Position> seen) {
    return new Stretch(
        start, wholeFrom, scannedMs, head, log, new Scan(seen, 0, 0, 0, 0), damaged, hasRescued);
  }

  public Stretch scanned(long from, long nowMs, Scan done) {
    return new Stretch(start, from, nowMs, head, log, done, damaged, hasRescued);
  }

  public Stretch logged(Head newHead, List<LogFile> newLog) {
    // The ledger forgets old gaps.
    List<Topology.Gap> gaps =
        Stream.concat(head.gaps().stream(), newHead.gaps().stream())
            .filter(gap -> gap.before() > start.tid())
            .distinct()
            .toList();
    var next =
        new Head(
            newHead.through(),
            newHead.place(),
            newHead.nextId(),
            newHead.term(),
            gaps,
            newHead.currentAt());
    return new Stretch(start, wholeFrom, scannedMs, next, newLog, scan, damaged, hasRescued);
  }

  /** As if its log ended with the first file that has every commit through the TID. */
  public Stretch endingSoonAfter(long tid) {
    for (int i = 1; i < log.size(); i++) {
      if (log.get(i).after() >= tid) {
        return endingWith(log.subList(0, i), log.get(i).after());
      }
    }
    return this;
  }

  /** As if its log ended with these files, which have every commit through the TID. */
  Stretch endingWith(List<LogFile> files, long through) {
    return logged(new Head(through, head.place(), head.nextId(), head.term()), List.copyOf(files));
  }

  public Stretch withDamage() {
    return new Stretch(start, wholeFrom, scannedMs, head, log, scan, true, hasRescued);
  }

  Stretch withRescued() {
    return new Stretch(start, wholeFrom, scannedMs, head, log, scan, damaged, true);
  }

  /** The scan lists no id that was reclaimed after this TID. Format 1 has only the time of day. */
  public long reclaimedThrough() {
    return scan.marker() != 0 ? scan.marker() : scannedMs * 1_000;
  }

  /** Whether all its files have {@link Summary summaries}, as they do from format 5 on. */
  public boolean hasSummaries() {
    return !hasOldScan() && log.stream().noneMatch(LogFile::isOld);
  }

  /** A scan that an earlier release left unfinished is taken again from its start. */
  boolean hasOldScan() {
    return isScanned() && scan.key() == 0;
  }

  public Pass pass() {
    return new Pass(start.base() ? 0 : start.after(), start.tid(), head.nextId());
  }

  /** A scan that only makes up for reclaimed ids which the log missed has no objects. */
  public boolean hasObjects() {
    return pass().after() < start.tid();
  }

  public String folder() {
    return String.format(
        Locale.ROOT, "%06d-%s-%016x", start.number(), start.base() ? "base" : "more", start.key());
  }

  /** The file that is there once the scan has the partition: its index, or all of it. */
  public String objectsFile(int partition) {
    return hasOldScan() ? oldObjectsFile(partition) : objectsFolder(partition) + IndexedFile.INDEX;
  }

  /** The same for the reclaimed ids. */
  public String reclaimedFile() {
    return hasOldScan() ? oldReclaimedFile() : reclaimedFolder(scan.key()) + IndexedFile.INDEX;
  }

  /** The folder of its parts, or the file itself. */
  public String logFile(int number) {
    return logFile(number, log.get(number));
  }

  public String reclaimedFolder(long key) {
    return path("scan/reclaimed-%016x", key);
  }

  public String rescuedFolder() {
    return path("lost-bodies");
  }

  private String oldObjectsFile(int partition) {
    return path("objects-%04d", partition);
  }

  private String oldReclaimedFile() {
    return path("reclaimed");
  }

  String oldRescuedFile() {
    return path("rescued");
  }

  String objectsFolder(int partition) {
    return path("scan/objects-%04d", partition);
  }

  String logFile(int number, LogFile file) {
    return file.isOld() ? path("log-%06d", number) : path("log/%06d-%016x", number, file.key());
  }

  @FormatMethod
  private String path(String form, Object... numbers) {
    return folder() + "/" + String.format(Locale.ROOT, form, numbers);
  }
}
