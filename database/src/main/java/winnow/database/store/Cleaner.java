package winnow.database.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import winnow.replica.Replica;
import winnow.runtime.DataFile;

/**
 * Gives dead bytes back to the file system, some regions at a time.
 *
 * <p>Each step is durable before the next begins: the deaths, the moved bytes, the regions' new
 * maps, the punches, and only then the removal of the deaths from their backlog. So no crash brings
 * back a map that points into a hole. A visit that a crash cut short is made again, and then
 * punches all that the map does not use, since that visit may have left bytes anywhere there.
 */
final class Cleaner {
  private static final long POLL_MS = 1_000;
  private static final int MAX_REGIONS = 256;
  private static final int PUNCHES_A_SLICE = 8;

  /** Moving takes space before it gives any, and the first holes wait for the last move. */
  private static final long MAX_MOVED_BYTES = 4 << 20;

  /** A starved cleaner must still get to its punches before the next export pins the files. */
  private static final long LONGEST_REPACKING_MS = 5_000;

  private static final int FREE_SPACE_SHARE = 256;

  private final Replica replica;
  private final Totals totals;
  private final Segments segments;
  private final Space space;
  private final Deaths deaths;
  private final BooleanSupplier pinned;
  private final LongAdder punches;
  private final LongAdder returnedBytes;
  private final LongAdder rewrittenBytes;

  Cleaner(Replica replica, Contents contents, BooleanSupplier pinned) {
    this.replica = replica;
    this.totals = contents.totals();
    this.segments = contents.segments();
    this.space = contents.space();
    this.deaths = contents.deaths();
    this.pinned = pinned;
    punches = replica.counters().get("store_punches");
    returnedBytes = replica.counters().get("store_returned_bytes");
    rewrittenBytes = replica.counters().get("store_rewritten_bytes");
  }

  void start() {
    deaths.workOff(this::turn);
  }

  private void turn() {
    List<Deaths.Dead> due = deaths.due();
    // Deaths from before a pin are of no use to whoever holds it, so these may still be applied.
    int visited = due.isEmpty() || pinned.getAsBoolean() ? 0 : clean(due);
    if (visited == 0 && deaths.hasUnsaved()) {
      deaths.awaitSaved();
    }
    if (visited == 0 || visited == due.size()) {
      replica.loop().sleep(POLL_MS);
    }
  }

  /** Returns how many of the regions it had room and time for. */
  private int clean(List<Deaths.Dead> due) {
    long dueMs = deaths.settledMs(replica.time().clockMs());
    long room = Math.min(MAX_MOVED_BYTES, replica.disk().freeBytes() / FREE_SPACE_SHARE);
    List<Deaths.Dead> visited = new ArrayList<>();
    Ranges.Builder holes = new Ranges.Builder();
    long returned = 0;
    long endMs = replica.loop().millis() + LONGEST_REPACKING_MS;
    int most = Math.min(due.size(), MAX_REGIONS);
    while (visited.size() < most && room >= 0 && replica.loop().millis() < endMs) {
      Deaths.Dead dead = due.get(visited.size());
      Repack repack = repack(dead, dueMs);
      holes.add(repack.holes(dead.resumed));
      room -= repack.movedBytes();
      returned += repack.returnedBytes();
      visited.add(dead);
    }
    deaths.awaitSaved();
    segments.awaitOffloaded();
    holes.build().forEachUnit(SegmentFiles.SEGMENT_BYTES, (file, part) -> free(file, part, dueMs));
    returnedBytes.add(returned);
    deaths.done(visited);
    return visited.size();
  }

  private Repack repack(Deaths.Dead dead, long dueMs) {
    replica.paceBriefly(overdueMs(dueMs));
    Ranges ranges = dead.ranges();
    Region before = space.region(dead.region);
    Region rest = before.without(ranges);
    if (!dead.resumed && before.liveBytes() - rest.liveBytes() != ranges.bytes()) {
      throw new IllegalStateException(
          "partition %d freed a body in region %d twice"
              .formatted(replica.partition(), dead.region));
    }
    Repack repack = new Repack(before, rest, segments.written());
    if (repack.movedBytes() > 0) {
      inTurn(dueMs, () -> segments.offload(repack::move));
      rewrittenBytes.add(repack.movedBytes());
    }
    replica.rows().put(Space.key(dead.region), repack.after().encode());
    totals.fileBytes -= repack.returnedBytes();
    return repack;
  }

  private void free(long file, Ranges holes, long dueMs) {
    long segment = SegmentFiles.segmentOf(file);
    if (space.isEmptied(segment)) {
      inTurn(dueMs, () -> segments.delete(segment));
      return;
    }
    for (int done = 0; done < holes.count(); done += PUNCHES_A_SLICE) {
      int from = done;
      int to = Math.min(holes.count(), from + PUNCHES_A_SLICE);
      Consumer<SegmentFiles> slice =
          files -> {
            DataFile open = files.file(file);
            for (int i = from; i < to; i++) {
              open.punch(
                  holes.start(i) % SegmentFiles.SEGMENT_BYTES, holes.end(i) - holes.start(i));
            }
            if (to == holes.count()) {
              open.sync();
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

  /** A pin that comes after this check is for maps in which these pages are already free. */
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
