package winnow.store.freeing;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Slice;
import winnow.store.Backlog;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.Headers;
import winnow.store.segments.Ranges;

/**
 * Removes reclaimed objects' headers and notes their bodies as dead. Their old versions need
 * nothing here: an object is reclaimed a window after its last write, when those are due for
 * pruning anyway, and those that are kept for an undo are reviewed. A {@link Plan} may have freed a
 * body already, and freeing it again does nothing.
 *
 * <p>Removing a few headers from a page writes all the others again, and the table grows until it
 * is compacted. After a burst that is most of the table. So where a plan has erased the bodies,
 * such headers count as purged at once, and go at leisure. The reclaimed ids hide them meanwhile.
 * On a disk with no {@link RowRoom}, all headers stay in that way, and only their bodies go.
 */
public final class Purge {
  private static final long GATHER_MS = 250;
  private static final long ROOM_POLL_MS = 1_000;

  /** Work gets all of the loop eight minutes past its deadline, which must be within the ten. */
  private static final long SLACK_AFTER_A_PLAN_MS = 90_000;

  private final Replica replica;
  private final Contents contents;
  private final FreeingPlanner planner;
  private final StoreTuning.Purging tuning;
  private final Backlog<IdSet> everyday;
  private final Backlog<IdSet> bulk;
  private final Backlog<IdSet> atLeisure;
  private final Backlog<IdSet> missed;
  private final LongAdder purged;

  /** Counted once the last has gone, so that they call for one compaction and not for many. */
  private long removedAtLeisure;

  public Purge(Replica replica, Contents contents, FreeingPlanner planner) {
    this.planner = planner;
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning().purging();
    everyday = new Backlog<>(replica.rows(), Kinds.TO_PURGE, IdSet.class);
    bulk = new Backlog<>(replica.rows(), Kinds.TO_PURGE_IN_BULK, IdSet.class);
    atLeisure = new Backlog<>(replica.rows(), Kinds.TO_PURGE_AT_LEISURE, IdSet.class);
    missed = new Backlog<>(replica.rows(), Kinds.TO_PURGE_MISSED, IdSet.class);
    purged = replica.counters().get("store_purged_objects");
    contents.deaths().comeFrom(everyday::settledMs);
    contents.deaths().comeFrom(bulk::settledMs);
    contents.deaths().comeFrom(missed::settledMs);
  }

  public void start() {
    everyday.workOff(replica.loop(), () -> turn(everyday, 0));
    bulk.workOff(replica.loop(), this::bulkTurn);
    missed.workOff(replica.loop(), () -> turn(missed, 0));
    atLeisure.workOff(replica.loop(), this::leisureTurn);
  }

  public void add(IdSet reclaimed) {
    add(reclaimed.size() < tuning.bulkIds() ? everyday : bulk, reclaimed, replica.time().clockMs());
  }

  /** Takes ids that were reclaimed while this copy was away, at some time after {@code sinceMs}. */
  public void addMissed(IdSet reclaimed, long sinceMs) {
    add(missed, reclaimed, sinceMs);
  }

  private void add(Backlog<IdSet> backlog, IdSet reclaimed, long dueMs) {
    for (IdSet rest = reclaimed.copy(); !rest.isEmpty(); ) {
      backlog.add(dueMs, rest.take(tuning.idsAnItem()));
    }
  }

  boolean isInBurst() {
    return bulk.size() > 0;
  }

  /** A plan returns the space much sooner, and needs the headers and the loop's time for that. */
  private void bulkTurn() {
    long dueMs = bulk.settledMs(replica.time().clockMs());
    if (planner.isFreeing(dueMs)) {
      replica.loop().sleep(GATHER_MS);
    } else {
      turn(bulk, planner.hasFreed(dueMs) ? SLACK_AFTER_A_PLAN_MS : 0);
    }
  }

  /** Small items are done together, because the budget counts slices, however little they hold. */
  private void turn(Backlog<IdSet> backlog, long slackMs) {
    long dueMs = backlog.get(0).dueMs();
    replica.loop().sleep(Math.max(0, GATHER_MS - (replica.time().clockMs() - dueMs)));
    IdSet gathered = new IdSet();
    int items = 0;
    while (items < backlog.size() && gathered.size() < tuning.bulkIds()) {
      gathered.addAll(backlog.get(items++).work());
    }
    IdSet erased = planner.erasedAmong(gathered);
    IdSet left =
        remove(
            gathered.without(erased),
            () -> Slice.await(replica, dueMs + slackMs, tuning.pagesASlice()),
            removed -> {
              countPurged(removed);
              contents.totals().removedRowBytes += removed * Totals.HEADER_BYTES;
            });
    left.addAll(erased);
    if (!left.isEmpty()) {
      atLeisure.add(dueMs, left);
      countPurged(left.size());
    }
    backlog.removeOldest(items);
    planner.purged(gathered);
  }

  /** It stops resting if these headers could outnumber the living. */
  private void leisureTurn() {
    Backlog.Item<IdSet> item = atLeisure.get(0);
    IdSet ids = item.work();
    IdSet left =
        remove(
            ids,
            () -> {
              if (atLeisure.size() * ids.size() < contents.totals().objects) {
                replica.loop().sleep(tuning.leisureMs());
              }
              Slice slice = lazySlice();
              while (RowRoom.forRewriting(replica) <= 0) {
                callForCompaction();
                replica.loop().sleep(ROOM_POLL_MS);
                slice = lazySlice();
              }
              return slice;
            },
            removed -> removedAtLeisure += removed);
    atLeisure.removeOldest(1);
    if (!left.isEmpty()) {
      atLeisure.add(item.dueMs(), left);
    } else if (atLeisure.size() == 0) {
      callForCompaction();
    }
  }

  private Slice lazySlice() {
    return Slice.await(replica, replica.time().clockMs() + Replica.LAZY_MS, tuning.pagesASlice());
  }

  private void callForCompaction() {
    contents.totals().removedRowBytes += removedAtLeisure * Totals.HEADER_BYTES;
    removedAtLeisure = 0;
  }

  /**
   * Frees all bodies, and returns the ids whose headers stay for lack of room. No header goes
   * without its body, so an item that a crash cut short can be done again.
   */
  private IdSet remove(IdSet reclaimed, Supplier<Slice> slices, LongConsumer onRemoved) {
    IdSet left = new IdSet();
    long[] ids = reclaimed.toArray();
    for (int next = 0; next < ids.length; ) {
      Slice slice = slices.get();
      Ranges.Builder bodies = new Ranges.Builder();
      long room = RowRoom.forRewriting(replica);
      boolean rewrites = room > 0;
      int removed = 0;
      do {
        contents.headers().expect(ids, next);
        long page = HeaderPage.numberOf(ids[next]);
        for (; next < ids.length && HeaderPage.numberOf(ids[next]) == page; next++) {
          long id = ids[next];
          Header header = rewrites ? contents.headers().remove(id) : contents.headers().get(id);
          if (header == null) {
            continue;
          }
          bodies.add(header.body().address(), header.body().end());
          if (rewrites) {
            removed++;
          } else {
            left.add(id);
          }
        }
        room -= HeaderPage.MAX_ROW_BYTES;
      } while (next < ids.length && slice.hasRoom() && (room > 0 || !rewrites));
      if (rewrites && room < Headers.MAX_CACHED_BYTES) {
        contents.headers().flush();
      }
      contents.deaths().add(bodies.build(), replica.time().clockMs());
      onRemoved.accept(removed);
    }
    return left;
  }

  private void countPurged(long objects) {
    contents.totals().objects -= objects;
    purged.add(objects);
  }
}
