package winnow.backup.continuous;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.LogTail;
import winnow.backup.folder.Stretch;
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
          "a standby cannot follow a backup in the format of 0.4.0. Finalize the primary's upgrade, and let its backup take a commit");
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
    writer.learn(news(catalog, last, writer.place(), writer.standby().objects()));
    for (int i = 0; i < history.size(); i++) {
      if (lacksTheScanOf(history.get(i))) {
        i += leap(catalog, history.subList(i, history.size()));
      }
      followLog(history.get(i));
    }
    if (!last.equals(all.getLast())) {
      throw gap("the primary was recovered to an earlier state, or imported" + FOR_GOOD);
    }
    writer.learn(news(catalog, last, writer.place(), writer.standby().objects()));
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

  private boolean lacksTheScanOf(Stretch stretch) {
    return !stretch.start().base()
        && (!stretch.isScanned()
            || writer.place().through() < stretch.wholeFrom()
            || writer.place().swept() < stretch.reclaimedThrough());
  }

  private void followLog(Stretch stretch) {
    long key = stretch.start().key();
    if (writer.place().stretch() != key) {
      writer.reach(writer.place().in(key, 0));
    }
    for (int file = writer.place().file(); file < stretch.log().size(); file++) {
      if (stretch.log().get(file).isOld()) {
        throw gap("an earlier release has written what follows" + FOR_GOOD);
      }
      if (file > writer.place().file()) {
        writer.reach(writer.place().in(key, file));
      }
      if (tail == null || !tail.folder().equals(stretch.logFile(file))) {
        tail = new LogTail(files, stretch.logFile(file));
      }
      tail.readOn(stretch.log().get(file), steps);
    }
    if (writer.place().through() < stretch.head().through()) {
      throw gap("its log ends early" + FOR_GOOD);
    }
  }

  /**
   * Goes over a gap, to the first end of a file of the log at which the state is whole again.
   * Returns the index of that file's stretch.
   */
  private int leap(Catalog catalog, List<Stretch> ahead) {
    List<Stretch> sources = sourcesOfALeap(ahead).orElseThrow(() -> gap(whyNoLeap(ahead)));
    Stretch last = sources.getLast();
    long tid = last.head().through();
    if (sources.stream().anyMatch(it -> !it.start().base() && it.hasObjects())) {
      notes.accept(
          "The backup has a gap after TID %d. The standby takes all that changed until TID %d from its scan, and cannot be promoted meanwhile."
              .formatted(writer.place().through(), tid));
    }
    if (writer.standby().problem().endsWith(AWAITS_A_SCAN)) {
      writer.report("");
    }
    ReclaimedSet gone = reclaimedBy.apply(writer.mark());
    IdSet lost = new IdSet();
    BackedUpState.Found found =
        new BackedUpState(files, catalog, sources, tid, Long.MAX_VALUE)
            .read(
                items -> {
                  synchronized (lost) {
                    items.stream()
                        .filter(it -> !gone.contains(it.id()))
                        .map(it -> StepReplay.replayed(it, lost.contains(it.id())))
                        .forEach(it -> writer.add(it, Long.MAX_VALUE));
                  }
                },
                lost::add);
    int file = Math.max(0, last.log().size() - 1);
    long swept = Math.max(writer.place().swept(), found.swept().get());
    land(new Standby.Place(last.start().key(), file, tid, 0, swept), found.reclaimed(), gone);
    return sources.size() - 1;
  }

  /** Most leaps only reclaim a few ids. Those take one step, so the standby stays whole. */
  private void land(Standby.Place end, ReclaimedSet reclaimed, ReclaimedSet gone) {
    Standby.Place midway = writer.place().aheadTo(Long.MAX_VALUE);
    if (writer.hasUnsent()) {
      writer.reach(midway);
    }
    IdSet fresh = new IdSet();
    reclaimed.forEachBatch(
        RECLAIMED_A_STEP,
        ids -> {
          fresh.addAll(ids.without(gone.among(ids)));
          if (fresh.size() > RECLAIMED_A_STEP) {
            writer.reclaim(fresh.take(RECLAIMED_A_STEP), midway);
          }
        });
    writer.reclaim(fresh, end);
  }

  /** The last of them has its log cut short, so that the leap takes no longer than it must. */
  private Optional<List<Stretch>> sourcesOfALeap(List<Stretch> ahead) {
    List<Stretch> sources = new ArrayList<>();
    long floor = writer.place().through();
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
