package winnow.database.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import winnow.replica.Replica;

/**
 * Erases dead bytes and gives their space back, some regions at a time. One fiber does it all, so
 * no two visits meet in a segment.
 *
 * <p>Each step of a visit is durable before the next begins: the deaths, which mark their regions;
 * the moved bytes; the regions' new maps; the {@link Wipe}; and only then the removal of the deaths
 * from their backlog. So no crash brings back a map that points into a hole, or dead bytes in a
 * region that is not marked. A visit that a crash cut short is made again, and then wipes all that
 * the map does not name, since that visit may have left bytes anywhere there.
 */
final class Cleaner {
  private static final long POLL_MS = 1_000;
  private static final long PINNED_POLL_MS = 250;
  private static final int FREE_SPACE_SHARE = 256;

  private final Replica replica;
  private final StoreTuning.Cleaning tuning;
  private final Totals totals;
  private final Segments segments;
  private final Space space;
  private final Deaths deaths;
  private final Damage damage;
  private final BooleanSupplier pinned;
  private final LongAdder punches;
  private final LongAdder returnedBytes;
  private final LongAdder rewrittenBytes;
  private final LongAdder zeroedBytes;

  Cleaner(Replica replica, Contents contents, BooleanSupplier pinned) {
    this.replica = replica;
    this.tuning = contents.tuning().cleaning();
    this.totals = contents.totals();
    this.segments = contents.segments();
    this.space = contents.space();
    this.deaths = contents.deaths();
    this.damage = contents.damage();
    this.pinned = pinned;
    punches = replica.counters().get("store_punches");
    returnedBytes = replica.counters().get("store_returned_bytes");
    rewrittenBytes = replica.counters().get("store_rewritten_bytes");
    zeroedBytes = replica.counters().get("store_zeroed_bytes");
  }

  void start() {
    replica
        .loop()
        .spawn(
            () -> {
              while (totals.unerasedRegions > 0) {
                eraseOldRegions();
                turn();
              }
              deaths.workOff(this::turn);
            });
  }

  /** Version 0.1.0 left dead bytes on pages in use, and kept no note of where. */
  private void eraseOldRegions() {
    long from = Math.max(0, totals.unerasedRegions - tuning.maxRegions());
    Wipe wipe = new Wipe();
    long dueMs = replica.time().clockMs();
    for (long region = from; region < totals.unerasedRegions; region++) {
      replica.paceBriefly(overdueMs(dueMs));
      wipe.addUnnamed(space.region(region));
    }
    carryOut(wipe, dueMs);
    totals.unerasedRegions = from;
    replica.awaitSaved();
  }

  private void turn() {
    List<Deaths.Dead> due = deaths.due();
    boolean more = deaths.hasUnsorted();
    // Deaths from before a pin are of no use to whoever holds it, so these may still be applied.
    int visited = due.isEmpty() || pinned.getAsBoolean() ? 0 : visit(due);
    if (visited == 0 && deaths.hasUnsaved()) {
      deaths.awaitSaved();
    }
    if (visited == 0 || (visited == due.size() && !more)) {
      replica.loop().sleep(POLL_MS);
    }
  }

  /** Returns how many of the regions it had room and time for. */
  private int visit(List<Deaths.Dead> due) {
    long dueMs = deaths.settledMs(replica.time().clockMs());
    long room = Math.min(tuning.movedBytesAVisit(), replica.disk().freeBytes() / FREE_SPACE_SHARE);
    List<Deaths.Dead> visited = new ArrayList<>();
    Wipe wipe = new Wipe();
    long returned = 0;
    long endMs = replica.loop().millis() + tuning.longestMovingMs();
    int most = Math.min(due.size(), tuning.regionsAVisit());
    while (visited.size() < most && room >= 0 && replica.loop().millis() < endMs) {
      replica.paceBriefly(overdueMs(dueMs));
      Deaths.Dead dead = due.get(visited.size());
      Region before = space.region(dead.region);
      room -= remap(before, dead, dueMs);
      Region after = space.region(dead.region);
      if (dead.resumed) {
        wipe.addUnnamed(after);
      } else {
        wipe.addChange(before, after);
      }
      returned += before.pageBytes() - after.pageBytes();
      visited.add(dead);
    }
    deaths.awaitSaved();
    segments.awaitOffloaded();
    carryOut(wipe, dueMs);
    returnedBytes.add(returned);
    deaths.done(visited);
    return visited.size();
  }

  /** Takes the dead out of the map, and moves what is worth it. Returns the bytes to move. */
  private int remap(Region before, Deaths.Dead dead, long dueMs) {
    Ranges ranges = dead.ranges();
    Region rest = before.without(ranges);
    if (!dead.resumed && before.liveBytes() - rest.liveBytes() != ranges.bytes()) {
      throw new IllegalStateException(
          "partition %d freed a body in region %d twice"
              .formatted(replica.partition(), dead.region));
    }
    Repack repack = new Repack(before, rest, segments.written());
    if (repack.movedBytes() == 0) {
      putMap(rest);
    } else {
      inTurn(dueMs, () -> segments.alone(() -> putMap(move(repack) ? repack.after() : rest)));
    }
    return repack.movedBytes();
  }

  /** Bytes that cannot be read stay where they are, for a repair to find. */
  private boolean move(Repack repack) {
    boolean moved = segments.attempt(repack::move);
    if (moved) {
      rewrittenBytes.add(repack.movedBytes());
    } else {
      damage.checkAll("the cleaner could not read bodies that it was to move");
    }
    return moved;
  }

  private void putMap(Region region) {
    replica.rows().put(Space.key(region.number()), region.encode());
  }

  private void carryOut(Wipe wipe, long dueMs) {
    for (Wipe.Part part : wipe.byFile()) {
      long segment = SegmentFiles.segmentOf(part.file());
      if (space.isEmptied(segment)) {
        inTurn(dueMs, () -> segments.delete(segment));
      } else if (segments.size(part.file()) > 0) {
        for (Consumer<SegmentFiles> slice : part.slices(tuning)) {
          inTurn(dueMs, () -> segments.offload(slice));
        }
        punches.add(part.holes().count());
        zeroedBytes.add(part.zeros().bytes());
      }
    }
  }

  private void inTurn(long dueMs, Runnable work) {
    while (!replica.paceDisk(overdueMs(dueMs), () -> runUnlessPinned(work))) {
      replica.loop().sleep(PINNED_POLL_MS);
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
