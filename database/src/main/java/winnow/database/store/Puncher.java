package winnow.database.store;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.DataFile;

/**
 * Gives dead pages back to the file system.
 *
 * <p>A page is punched only once its death is saved, or a crash would bring back a header that
 * points into a hole. It leaves the backlog only once the punch is fsynced, or a crash would bring
 * back bytes that nobody frees.
 */
final class Puncher {
  /** Punches cost by the call, not by the byte, so neighbouring deaths are gathered first. */
  private static final long GATHER_MS = 2_000;

  private static final int MAX_RANGES = 16_384;
  private static final int PUNCHES_A_SLICE = 8;

  private final Replica replica;
  private final Totals totals;
  private final Segments segments;
  private final Space space;
  private final BooleanSupplier pinned;
  private final LongAdder punches;
  private final LongAdder punchedBytes;

  Puncher(Replica replica, Contents contents, BooleanSupplier pinned) {
    this.replica = replica;
    this.totals = contents.totals();
    this.segments = contents.segments();
    this.space = contents.space();
    this.pinned = pinned;
    punches = replica.counters().get("store_punches");
    punchedBytes = replica.counters().get("store_punched_bytes");
  }

  void start() {
    space.toPunch.workOff(replica.loop(), this::turn);
  }

  private void turn() {
    long dueMs = space.toPunch.get(0).dueMs();
    replica.loop().sleep(Math.max(0, GATHER_MS - overdueMs(dueMs)));
    Ranges.Builder gathered = new Ranges.Builder();
    long bytes = 0;
    int items = 0;
    for (int ranges = 0; items < space.toPunch.size() && ranges < MAX_RANGES; items++) {
      Space.Holes holes = space.toPunch.get(items).work();
      gathered.add(holes.pages());
      bytes += holes.bytes();
      ranges += holes.pages().count();
    }
    Ranges pages = gathered.build();
    IdSet emptied = new IdSet();
    pages.forEachUnit(
        SegmentFiles.SEGMENT_BYTES,
        (segment, _) -> {
          if (space.isEmptied(segment)) {
            emptied.add(segment);
          }
        });

    replica.awaitSaved();
    segments.awaitOffloaded();
    pages.forEachUnit(
        SegmentFiles.SEGMENT_BYTES,
        (segment, inside) -> {
          if (emptied.contains(segment)) {
            inTurn(dueMs, () -> segments.delete(segment));
          } else {
            punch(segment, inside, dueMs);
          }
        });
    space.toPunch.removeOldest(items);
    totals.fileBytes -= bytes;
    punchedBytes.add(bytes);
  }

  private void punch(long segment, Ranges pages, long dueMs) {
    for (int done = 0; done < pages.count(); done += PUNCHES_A_SLICE) {
      int from = done;
      int to = Math.min(pages.count(), from + PUNCHES_A_SLICE);
      Consumer<SegmentFiles> slice =
          files -> {
            DataFile file = files.file(segment);
            for (int i = from; i < to; i++) {
              file.punch(
                  pages.start(i) % SegmentFiles.SEGMENT_BYTES, pages.end(i) - pages.start(i));
            }
            if (to == pages.count()) {
              file.sync();
            }
          };
      inTurn(dueMs, () -> segments.offload(slice));
      punches.add(to - from);
    }
  }

  private void inTurn(long dueMs, Runnable work) {
    while (!replica.paceDisk(overdueMs(dueMs), () -> runUnlessPinned(work))) {
      replica.loop().sleep(250);
    }
  }

  /** A pin that comes after this check is for rows in which these pages are already dead. */
  private boolean runUnlessPinned(Runnable work) {
    if (pinned.getAsBoolean()) {
      return false;
    }
    work.run();
    return true;
  }

  private long overdueMs(long dueMs) {
    return replica.time().clockMs() - dueMs;
  }
}
