package winnow.server.backup.continuous;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import winnow.server.backup.folder.Catalog;
import winnow.server.backup.folder.FrameReader;
import winnow.server.backup.folder.Piece;
import winnow.server.backup.folder.Stretch;

/**
 * Finds the newest covered state in which an id is not yet reclaimed.
 *
 * <p>Only a log says when an id went. A scan lists all that had gone by its end, however long
 * before or after its own TID, so it speaks only for the states that are made from it.
 */
final class LastStateWith {
  private final Path folder;
  private final Catalog catalog;
  private final long id;
  private final Map<Stretch, Long> goneAfter = new HashMap<>();
  private final Map<Stretch, Boolean> inScan = new HashMap<>();

  LastStateWith(Path folder, Catalog catalog, long id) {
    this.folder = folder;
    this.catalog = catalog;
    this.id = id;
  }

  /** The newest state of all, if the id is reclaimed in every one. */
  BackedUpState find() {
    for (Catalog.Covered range : catalog.listed().reversed()) {
      long tid = range.through();
      for (Stretch stretch : catalog.sourcesOf(range.index(), range.through())) {
        tid = Math.min(tid, goneAfter.computeIfAbsent(stretch, this::searchLog));
      }
      if (tid >= range.from()) {
        var state =
            new BackedUpState(folder, catalog, catalog.sourcesOf(range.index(), tid), tid, false);
        if (state.scans().stream().noneMatch(it -> inScan.computeIfAbsent(it, this::searchScan))) {
          return state;
        }
      }
    }
    return BackedUpState.of(folder, catalog, OptionalLong.empty());
  }

  /** The TID after which the stretch's log saw the id reclaimed, or the highest of all. */
  private long searchLog(Stretch stretch) {
    LongArrayList found = new LongArrayList();
    // The log has an id only once, so the older files need not be read.
    for (int i = stretch.log().size() - 1; i >= 0 && found.isEmpty(); i--) {
      FrameReader.readBackwards(
          folder, stretch.logFile(i), stretch.log().get(i).durable(), noting(found));
    }
    return found.longStream().min().orElse(Long.MAX_VALUE);
  }

  private boolean searchScan(Stretch stretch) {
    LongArrayList found = new LongArrayList();
    FrameReader.readWhole(folder, stretch.reclaimedFile(), noting(found));
    return !found.isEmpty();
  }

  private Consumer<Piece> noting(LongArrayList found) {
    return piece -> {
      if (piece instanceof Piece.Reclaimed gone && gone.ids().contains(id)) {
        found.add(gone.after());
      }
    };
  }
}
