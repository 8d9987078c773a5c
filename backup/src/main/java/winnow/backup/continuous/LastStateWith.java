package winnow.backup.continuous;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Selection;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.StretchFiles;
import winnow.backup.folder.Summary;
import winnow.backup.storage.BadFile;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;

/**
 * Finds the newest covered state in which none of some ids is reclaimed yet.
 *
 * <p>Only a log says when an id went. A scan lists all that had gone by its end, however long
 * before or after its own TID, so it speaks only for the states that are made from it.
 */
final class LastStateWith {
  private final BackupFiles files;
  private final Catalog catalog;
  private final IdSet ids;
  private final Selection sweeps;
  private final Map<Stretch, Long> goneAfter = new HashMap<>();
  private final Map<Stretch, Boolean> inScan = new HashMap<>();

  LastStateWith(BackupFiles files, Catalog catalog, long... ids) {
    this.files = files;
    this.catalog = catalog;
    this.ids = IdSet.of(ids);
    IdSet blocks = Summary.blocksOf(this.ids);
    sweeps = Selection.ofParts(part -> part.reclaimed().intersects(blocks));
  }

  /** The newest state of all, if every one lacks one of the ids. */
  BackedUpState find() {
    for (Catalog.Covered range : catalog.listed().reversed()) {
      try {
        Optional<BackedUpState> state = findIn(range);
        if (state.isPresent()) {
          return state.get();
        }
      } catch (BadFile e) {
        if (!wentBefore(range)) {
          throw new TransferFailure(
              "%s, and the last state with %s may need it. --at takes another state; %s"
                  .formatted(
                      e.getMessage(),
                      ids.size() == 1 ? "object " + ids.last() : "these objects",
                      catalog.describeCoverage()));
        }
      }
    }
    return BackedUpState.of(files, catalog, OptionalLong.empty());
  }

  private Optional<BackedUpState> findIn(Catalog.Covered range) {
    long tid = Math.min(range.through(), goneAfter(catalog.stretches().get(range.index())));
    if (tid < range.from()) {
      return Optional.empty();
    }
    var state = new BackedUpState(files, catalog, catalog.sourcesOf(range.index(), tid), tid, tid);
    // Whoever reads the state meets the same files, and tells of them.
    return state.fromASoundBase(this::hasIt, _ -> {}) ? Optional.of(state) : Optional.empty();
  }

  private boolean hasIt(BackedUpState state) {
    return state.scans().stream().noneMatch(this::isInScan)
        && state.sources().stream().allMatch(it -> goneAfter(it) >= state.tid());
  }

  /** Whether sound files prove it. Without that proof an older state may have stale versions. */
  private boolean wentBefore(Catalog.Covered range) {
    List<Stretch> history = catalog.historyThrough(range.index()).reversed();
    Predicate<Stretch> byScan =
        it -> it.isScanned() && it.reclaimedThrough() <= range.from() && isInScan(it);
    return history.stream().anyMatch(ifSound(byScan))
        || history.stream().anyMatch(ifSound(it -> goneAfter(it) <= range.from()));
  }

  private static Predicate<Stretch> ifSound(Predicate<Stretch> proof) {
    return stretch -> {
      try {
        return proof.test(stretch);
      } catch (BadFile e) {
        return false;
      }
    };
  }

  private long goneAfter(Stretch stretch) {
    return goneAfter.computeIfAbsent(stretch, this::searchLog);
  }

  private boolean isInScan(Stretch stretch) {
    return inScan.computeIfAbsent(stretch, this::searchScan);
  }

  /**
   * The TID after which the stretch's log first saw one of the ids reclaimed, or the highest of
   * all.
   */
  private long searchLog(Stretch stretch) {
    Map<Long, Long> found = new HashMap<>();
    Consumer<Piece> taker = noting(found);
    BadFile flaw = null;
    // The log has an id only once, so the files that have the ids make all others needless.
    for (int i = stretch.log().size() - 1; i >= 0 && found.size() < ids.size(); i--) {
      try {
        filesOf(stretch).log(i).read(sweeps, taker);
      } catch (BadFile e) {
        flaw = e;
      }
    }
    if (found.size() < ids.size() && flaw != null) {
      throw flaw;
    }
    return found.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
  }

  private boolean searchScan(Stretch stretch) {
    Map<Long, Long> found = new HashMap<>();
    filesOf(stretch).reclaimed().read(sweeps, noting(found));
    return !found.isEmpty();
  }

  private StretchFiles filesOf(Stretch stretch) {
    return new StretchFiles(files, stretch, catalog.partitions());
  }

  /** Notes after which TID each of the ids went. No sweep is dated after a newer one. */
  private Consumer<Piece> noting(Map<Long, Long> found) {
    AtomicLong earliest = new AtomicLong(Long.MAX_VALUE);
    return piece -> {
      if (piece instanceof Piece.Reclaimed gone) {
        long after = earliest.accumulateAndGet(gone.after(), Math::min);
        gone.ids().and(ids).forEach(id -> found.merge(id, after, Math::min));
      }
    };
  }
}
