package winnow.backup.folder;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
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
   */
  public record Head(
      long through,
      BackupCalls.Place place,
      long nextId,
      @Since(3) long term,
      @Since(3) List<Topology.Gap> gaps) {
    public Head(long through, BackupCalls.Place place, long nextId, long term) {
      this(through, place, nextId, term, List.of());
    }

    public Position position() {
      return new Position(place.position(), term);
    }
  }

  /**
   * @param seen sums up where the stores stood when they gave what the scan's files keep
   * @param marker the TID as of which it lists the reclaimed ids; 0 until it is done
   * @param clockMs the ledger's own clock at its end
   */
  public record Scan(List<Position> seen, long marker, long clockMs) {
    static final Scan NONE = new Scan(List.of(), 0, 0);
  }

  /** It holds commits after a TID. */
  public record LogFile(long after, long begunMs, Extent durable) {}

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
        start, wholeFrom, scannedMs, head, log, new Scan(seen, 0, 0), damaged, hasRescued);
  }

  public Stretch scanned(long from, long nowMs, long marker, long clockMs) {
    return new Stretch(
        start, from, nowMs, head, log, new Scan(List.of(), marker, clockMs), damaged, hasRescued);
  }

  public Stretch logged(Head newHead, List<LogFile> newLog) {
    // The ledger forgets old gaps.
    List<Topology.Gap> gaps =
        Stream.concat(head.gaps().stream(), newHead.gaps().stream())
            .filter(gap -> gap.before() > start.tid())
            .distinct()
            .toList();
    var next = new Head(newHead.through(), newHead.place(), newHead.nextId(), newHead.term(), gaps);
    return new Stretch(start, wholeFrom, scannedMs, next, newLog, scan, damaged, hasRescued);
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

  /** The files of a scan that is done. */
  List<String> scanFiles(int partitions) {
    if (!isScanned()) {
      return List.of();
    }
    Stream<String> objects =
        IntStream.range(0, hasObjects() ? partitions : 0).mapToObj(this::objectsFile);
    return Stream.concat(objects, Stream.of(reclaimedFile())).toList();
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

  public String objectsFile(int partition) {
    return folder() + String.format(Locale.ROOT, "/objects-%04d", partition);
  }

  public String reclaimedFile() {
    return folder() + "/reclaimed";
  }

  String rescuedFile() {
    return folder() + "/rescued";
  }

  public String logFile(int number) {
    return folder() + String.format(Locale.ROOT, "/log-%06d", number);
  }
}
