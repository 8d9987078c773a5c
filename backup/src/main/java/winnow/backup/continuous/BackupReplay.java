package winnow.backup.continuous;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.LogTail;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Selection;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.StretchFiles;
import winnow.backup.storage.BadFile;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.transfer.ReclaimedSet;
import winnow.transfer.TransferFailure;

/**
 * Leads a standby through a backup's stretches, and never past anything that the backup lacks.
 * After a failure, begin again with a new one.
 *
 * <p>Where the log has a gap, the standby waits for the scan that makes up for it, and then takes
 * all that changed in one leap. Where the history breaks off, it stays for good.
 */
final class BackupReplay {
  /** The backup has no way on from where the standby is, at least for now. */
  static final class Gap extends RuntimeException {
    Gap(String reason) {
      super(reason);
    }
  }

  private static final int RECLAIMED_A_STEP = 1 << 20;
  private static final String FOR_GOOD = ". Promote it as it is, or load a new standby";
  private static final String RECOVERED =
      "the primary was recovered to an earlier state, or imported" + FOR_GOOD;
  private static final String AWAITS_A_SCAN = "the standby waits for the scan that makes up for it";

  private final BackupFiles files;
  private final StandbyWriter writer;
  private final LongFunction<ReclaimedSet> reclaimedBy;
  private final Consumer<String> notes;
  private final StepReplay steps;
  private @Nullable LogTail tail;

  /** {@code reclaimedBy} gives the ids that the standby had reclaimed at one of its markers. */
  BackupReplay(
      BackupFiles files,
      StandbyWriter writer,
      LongFunction<ReclaimedSet> reclaimedBy,
      Consumer<String> notes) {
    this.files = files;
    this.writer = writer;
    this.reclaimedBy = reclaimedBy;
    this.notes = notes;
    steps = new StepReplay(writer);
  }

  /** Where a standby begins that is loaded with this state. {@code swept} is what reading found. */
  static Standby start(BackedUpState state, long swept, long objects) {
    if (Catalog.isOld(state.files())) {
      throw new TransferFailure(
          "a standby cannot follow a backup in the format of 0.4.0. Let the primary's backup take a commit");
    }
    // The sweeps that follow an earlier state may be anywhere in its log.
    boolean isNewest = state.sweptThrough() == Long.MAX_VALUE;
    List<Stretch> ahead = isNewest ? List.of(state.sources().getLast()) : state.sources();
    int file = isNewest ? Math.max(0, ahead.getFirst().log().size() - 1) : 0;
    if (ahead.stream()
        .flatMap(it -> it.log().stream())
        .skip(file)
        .anyMatch(Stretch.LogFile::isOld)) {
      throw new TransferFailure(
          "a standby cannot follow a log in the format of 0.4.0. Let the backup take a commit, and give no --at");
    }
    var place = new Standby.Place(ahead.getFirst().start().key(), file, state.tid(), 0, swept);
    Stretch last = state.sources().getLast();
    return new Standby(
        state.catalog().founded(),
        objects,
        place,
        news(state.catalog(), last, place, objects),
        0,
        "");
  }

  /** Applies all that the catalog lists. */
  void catchUpWith(Catalog catalog) {
    if (catalog.founded() != writer.standby().founded()) {
      throw new Gap(files + " holds the backup of another database");
    }
    List<Stretch> all = catalog.stretches();
    int at =
        IntStream.range(0, all.size())
            .filter(i -> all.get(i).start().key() == writer.place().stretch())
            .findAny()
            .orElseThrow(() -> gap("its files have expired, or are in another place" + FOR_GOOD));
    List<Stretch> history = all.subList(at, endOfHistory(all, at));
    Stretch last = history.getLast();
    if (history.stream()
        .anyMatch(
            it -> it.doubts(writer.place().furthest()) || it.doubts(writer.place().swept()))) {
      throw gap(RECOVERED);
    }
    writer.learnFrom(standby -> newsFor(standby, catalog, last));
    for (int i = 0; i < history.size(); i++) {
      if (lacksTheScanOf(history.get(i))) {
        i += leap(catalog, history.subList(i, history.size()));
      }
      if (!writer.place().isLeaping()) {
        followLog(catalog, history.get(i));
      }
      requireAllThrough(history.get(i).head().through());
    }
    if (!last.equals(all.getLast())) {
      throw gap(RECOVERED);
    }
    if (!writer.place().isWhole()) {
      throw gap("it lacks the rest of a step that the standby has begun");
    }
    writer.endRound();
  }

  private static int endOfHistory(List<Stretch> all, int from) {
    return IntStream.range(from + 1, all.size())
        .filter(i -> all.get(i).start().after() != all.get(i - 1).head().through())
        .findFirst()
        .orElse(all.size());
  }

  /** New ids and TIDs must be above those of every history, also of one that it cannot follow. */
  private static Standby.Primary news(
      Catalog catalog, Stretch lastOfHistory, Standby.Place place, long objects) {
    Stretch.Head newest = catalog.stretches().getLast().head();
    boolean hasAll = place.through() == newest.through();
    return new Standby.Primary(
        newest.place().position(),
        newest.nextId(),
        lastOfHistory.head().through(),
        lastOfHistory.head().currentAt(),
        catalog.safeguardsAt(hasAll ? Long.MAX_VALUE : place.through(), objects).stream().toList());
  }

  /** An older copy of the backup must not make the standby forget what it has heard. */
  private static Standby.Primary newsFor(Standby standby, Catalog catalog, Stretch lastOfHistory) {
    Standby.Primary known = standby.primary();
    if (lastOfHistory.head().through() < standby.place().through()) {
      return known;
    }
    Standby.Primary news = news(catalog, lastOfHistory, standby.place(), standby.objects());
    Standby.Primary newest = news.position() < known.position() ? known : news;
    return new Standby.Primary(
        newest.position(), newest.nextId(), news.backedUp(), news.currentAt(), news.safeguards());
  }

  private boolean lacksTheScanOf(Stretch stretch) {
    return !stretch.start().base()
        && (!stretch.isScanned()
            || writer.place().through() < stretch.wholeFrom()
            || writer.place().swept() < stretch.reclaimedThrough());
  }

  private void followLog(Catalog catalog, Stretch stretch) {
    long key = stretch.start().key();
    if (writer.place().stretch() != key) {
      writer.reach(writer.place().in(key, 0));
    }
    for (int file = firstFileToRead(catalog, stretch); file < stretch.log().size(); file++) {
      Stretch.LogFile listed = stretch.log().get(file);
      if (listed.isOld()) {
        throw gap("an earlier release has written what follows" + FOR_GOOD);
      }
      requireAllThrough(listed.after());
      if (file != writer.place().file()) {
        writer.reach(writer.place().in(key, file));
      }
      if (!isReading(stretch, file)) {
        tail = new LogTail(files, stretch.logFile(file));
      }
      Objects.requireNonNull(tail).readOn(listed, steps);
    }
  }

  private void requireAllThrough(long tid) {
    if (writer.place().through() < tid) {
      throw gap("its log lacks the commits up to TID " + tid + FOR_GOOD);
    }
  }

  private boolean isReading(Stretch stretch, int file) {
    return tail != null
        && file < stretch.log().size()
        && tail.folder().equals(stretch.logFile(file));
  }

  /**
   * The first file that may have a commit or a sweep which the standby lacks. Its own number for
   * that file may be from another copy of the backup, whose log was cut at other TIDs.
   */
  private int firstFileToRead(Catalog catalog, Stretch stretch) {
    Standby.Place place = writer.place();
    if (isReading(stretch, place.file())) {
      return place.file();
    }
    List<Stretch.LogFile> log = stretch.log();
    int first = Math.max(0, Math.min(place.file(), log.size() - 1));
    while (first > 0 && log.get(first).after() > place.through()) {
      first--;
    }
    // The catalog does not say which sweeps a file has, but they come in the order of their TIDs.
    var stored = new StretchFiles(files, stretch, catalog.partitions());
    for (int file = first - 1; file >= 0 && !log.get(file).isOld(); file--) {
      LongSummaryStatistics sweeps = new LongSummaryStatistics();
      try {
        readSweeps(stored, file, gone -> sweeps.accept(gone.after() + 1));
      } catch (BadFile e) {
        if (lacksNoSweepBefore(stored, first)) {
          break;
        }
        throw e;
      }
      if (sweeps.getMax() > place.swept()) {
        first = file;
      }
      if (sweeps.getMin() <= place.swept()) {
        break;
      }
    }
    return first;
  }

  /**
   * Tells without reading the earlier files. The catalog counts all that the primary has reclaimed,
   * so the standby's own ids and those of the files from this one on must come to as many.
   */
  private boolean lacksNoSweepBefore(StretchFiles stored, int first) {
    BackupCalls.Place end = stored.stretch().head().place();
    if (writer.place().swept() >= end.position()) {
      return true;
    }
    ReclaimedSet known = reclaimedBy.apply(writer.mark());
    for (int file = first; file < stored.stretch().log().size(); file++) {
      readSweeps(stored, file, gone -> known.addAll(gone.ids()));
    }
    return known.size() == end.reclaimed();
  }

  private static void readSweeps(
      StretchFiles stored, int file, Consumer<Piece.Reclaimed> receiver) {
    stored
        .log(file)
        .read(
            Selection.SWEEPS,
            piece -> {
              if (piece instanceof Piece.Reclaimed gone) {
                receiver.accept(gone);
              }
            });
  }

  /**
   * Goes over a gap, to the first end of a file of the log at which the state is whole again.
   * Returns the index of that file's stretch.
   *
   * <p>It reads all its files through, then reclaims, and then writes. So a bad file, a pause or a
   * hold stops it while the standby is still whole, and a full disk gets room first.
   */
  private int leap(Catalog catalog, List<Stretch> ahead) {
    List<Stretch> sources = sourcesOfALeap(ahead).orElseThrow(() -> gap(whyNoLeap(ahead)));
    Stretch last = sources.getLast();
    long tid = last.head().through();
    if (writer.standby().problem().endsWith(AWAITS_A_SCAN)) {
      writer.report("");
    }
    var state = new BackedUpState(files, catalog, sources, tid, Long.MAX_VALUE);
    boolean writes = tid != writer.place().through();
    if (writes && writer.place().isWhole()) {
      state.read(_ -> {});
    }
    BackedUpState.Found sweeps = state.readSweeps();
    if (sources.stream().anyMatch(it -> !it.start().base() && it.hasObjects())) {
      notes.accept(
          "The backup has a gap after TID %d. The standby takes all that changed until TID %d from its scan, and cannot be promoted meanwhile."
              .formatted(writer.place().through(), tid));
    }
    ReclaimedSet gone = reclaimedBy.apply(writer.mark());
    int file = Math.max(0, last.log().size() - 1);
    long swept = Math.max(writer.place().swept(), sweeps.swept().get());
    var end = new Standby.Place(last.start().key(), file, tid, 0, swept);
    Standby.Place midway = writer.place().leapingTo(tid);
    IdSet rest = reclaimAllButTheLast(sweeps.reclaimed(), gone, midway);
    if (writes) {
      if (!rest.isEmpty()) {
        writer.reclaim(rest, midway);
      }
      write(state, gone, midway);
      writer.reach(end);
    } else {
      writer.reclaim(rest, end);
    }
    return sources.size() - 1;
  }

  /** Adds the ids to {@code gone}. Returns those of the last step, which takes up to a million. */
  private IdSet reclaimAllButTheLast(
      ReclaimedSet reclaimed, ReclaimedSet gone, Standby.Place midway) {
    IdSet fresh = new IdSet();
    reclaimed.forEachBatch(
        RECLAIMED_A_STEP,
        ids -> {
          fresh.addAll(ids.without(gone.among(ids)));
          gone.addAll(ids);
          if (fresh.size() > RECLAIMED_A_STEP) {
            writer.reclaim(fresh.take(RECLAIMED_A_STEP), midway);
          }
        });
    return fresh;
  }

  private void write(BackedUpState state, ReclaimedSet gone, Standby.Place midway) {
    IdSet lost = new IdSet();
    state.read(
        items -> {
          synchronized (lost) {
            items.stream()
                .filter(it -> !gone.contains(it.id()))
                .map(it -> StepReplay.replayed(it, lost.contains(it.id())))
                .forEach(it -> writer.add(it, midway.ahead()));
          }
        },
        lost::add);
  }

  /** The last of them has its log cut short, so that the leap takes no longer than it must. */
  private Optional<List<Stretch>> sourcesOfALeap(List<Stretch> ahead) {
    List<Stretch> sources = new ArrayList<>();
    long floor = writer.place().furthest();
    for (Stretch stretch : ahead) {
      if (!stretch.start().base()) {
        if (!stretch.isScanned()) {
          break;
        }
        floor = Math.max(floor, stretch.wholeFrom());
      }
      if (floor <= stretch.head().through()) {
        sources.add(stretch.endingSoonAfter(floor));
        return Optional.of(sources);
      }
      sources.add(stretch);
    }
    return Optional.empty();
  }

  private static String whyNoLeap(List<Stretch> ahead) {
    return ahead.stream().anyMatch(it -> !it.start().base() && !it.isScanned() && it.damaged())
        ? "the scan that would make up for it is damaged" + FOR_GOOD
        : AWAITS_A_SCAN;
  }

  private Gap gap(String why) {
    return new Gap(
        "the backup has a gap after TID %d: %s".formatted(writer.place().through(), why));
  }
}
