package winnow.database.store;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import winnow.model.IdSet;
import winnow.replica.Replica;

/**
 * Collects what punching leaves, by appending again the live bodies that hold mostly dead pages.
 * Each region is done in one step of the loop, so no commit can come between a read and its move.
 */
final class Rewriter {
  /** What falls due this soon is taken along, so that one visit serves many deaths. */
  private static final long GATHER_MS = 5_000;

  private static final int MAX_ITEMS = 256;
  private static final int REGIONS_A_SLICE = 32;
  private static final int MAX_UNSAVED_BYTES = 4 << 20;

  /** When the disk cannot keep up with punches, moves that return little for one are put off. */
  private static final long THRIFTY_FROM_PUNCH_LAG_MS = 4_000;

  private static final int THRIFTY_BYTES_A_PUNCH = 4_096;

  private final Replica replica;
  private final Totals totals;
  private final Headers headers;
  private final Segments segments;
  private final Space space;
  private final BooleanSupplier mustWait;
  private final LongAdder rewrittenBytes;

  /**
   * {@code mustWait} says that cheaper ways to free space are behind, or that none can be freed.
   */
  Rewriter(Replica replica, Contents contents, BooleanSupplier mustWait) {
    this.replica = replica;
    this.totals = contents.totals();
    this.headers = contents.headers();
    this.segments = contents.segments();
    this.space = contents.space();
    this.mustWait = mustWait;
    rewrittenBytes = replica.counters().get("store_rewritten_bytes");
  }

  void start() {
    space.toRewrite.workOff(replica.loop(), this::turn);
  }

  private void turn() {
    long dueMs = space.toRewrite.get(0).dueMs();
    while (dueMs > nowMs()) {
      replica.loop().sleep(1_000);
    }
    IdSet regions = new IdSet();
    int items = 0;
    for (; items < Math.min(space.toRewrite.size(), MAX_ITEMS); items++) {
      Backlog.Item<IdSet> item = space.toRewrite.get(items);
      if (item.dueMs() > nowMs() + GATHER_MS) {
        break;
      }
      regions.addAll(item.work());
    }
    for (long next = regions.next(0); next >= 0; ) {
      while (mustWait.getAsBoolean()) {
        replica.loop().sleep(250);
      }

      if (segments.unsavedBytes() > MAX_UNSAVED_BYTES) {
        replica.awaitSaved();
      }
      Slice slice = Slice.await(replica, dueMs, REGIONS_A_SLICE);
      boolean thrifty = nowMs() - space.toPunch.settledMs(nowMs()) > THRIFTY_FROM_PUNCH_LAG_MS;
      do {
        rewrite(next, thrifty);
        next = regions.next(next + 1);
      } while (next >= 0 && slice.hasRoom());
    }
    space.toRewrite.removeOldest(items);
  }

  /** A body keeps its checksum, so damage moves with it and is found when it is read. */
  private void rewrite(long region, boolean thrifty) {
    Space.Owners owners = space.owners(region);
    if (owners == null) {
      return;
    }
    Header[] movable = new Header[owners.ids().length];
    Evacuation evacuation = new Evacuation(region, owners, space.dead(region));
    int[] chosen =
        evacuation.choose(
            thrifty ? THRIFTY_BYTES_A_PUNCH : 0,
            i -> {
              // An old version or a reclaimed object frees its bytes soon, and that brings the
              // region back here.
              Header header = headers.get(owners.ids()[i]);
              if (header == null
                  || header.body().end() != owners.bounds()[i + 1]
                  || replica.reclaimed().contains(header.id())) {
                return false;
              }
              movable[i] = header;
              return true;
            });
    if (thrifty && evacuation.leavesSome(chosen)) {
      space.rewriteLater(region);
    }
    byte[][] bytes =
        segments.readNow(Arrays.stream(chosen).mapToObj(i -> movable[i].body()).toList());
    Ranges.Builder left = new Ranges.Builder();
    for (int i = 0; i < chosen.length; i++) {
      Header header = movable[chosen[i]];
      Body body = header.body();
      headers.move(header, space.append(header.id(), bytes[i], body.checksum()));
      left.add(body.address(), body.end());
      rewrittenBytes.add(body.size());
    }
    totals.churn += chosen.length;
    // Due now: dated back, these holes would pass for a lagging puncher and stop the next slice.
    space.free(left.build(), nowMs());
  }

  private long nowMs() {
    return replica.time().clockMs();
  }
}
