package winnow.store.freeing;

import java.util.concurrent.atomic.LongAdder;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.compacting.Compactor;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Slice;
import winnow.store.Backlog;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.objects.Body;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.Headers;
import winnow.store.segments.Ranges;

/**
 * Removes reclaimed objects' headers and notes their bodies as dead. So are the bodies of their old
 * versions, whose rows wait for the pruning floor. A {@link Plan} may have freed a body already,
 * and freeing it again does nothing.
 *
 * <p>Where a plan has erased the bodies, the headers count as purged at once, and stay as {@link
 * DeadHeaders}. On a disk with no {@link RowRoom}, all headers do, and only their bodies go.
 */
public final class Purge {
  private static final long GATHER_MS = 250;

  /**
   * For so long the headers of a freed set get only idle time. Work gets all of the loop eight
   * minutes past its deadline, which must be within the ten.
   */
  private static final long SLACK_AFTER_A_PLAN_MS = 90_000;

  private final Replica replica;
  private final Contents contents;
  private final FreeingPlanner planner;
  private final StoreTuning.Purging tuning;
  private final Backlog<IdSet> everyday;
  private final Backlog<IdSet> bulk;
  private final Backlog<IdSet> missed;
  private final DeadHeaders deadHeaders;
  private final LongAdder purged;

  public Purge(Replica replica, Contents contents, FreeingPlanner planner, Compactor compactor) {
    this.planner = planner;
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning().purging();
    everyday = new Backlog<>(replica.rows(), Kinds.TO_PURGE, IdSet.class);
    bulk = new Backlog<>(replica.rows(), Kinds.TO_PURGE_IN_BULK, IdSet.class);
    missed = new Backlog<>(replica.rows(), Kinds.TO_PURGE_MISSED, IdSet.class);
    deadHeaders = new DeadHeaders(replica, contents, compactor, this::isInBurst);
    purged = replica.counters().get("store_purged_objects");
    contents.deaths().comeFrom(everyday::settledMs);
    contents.deaths().comeFrom(bulk::settledMs);
    contents.deaths().comeFrom(missed::settledMs);
  }

  /** A copy that catches up calls it only once it has added all the ids that it missed. */
  public void start() {
    everyday.workOff(replica.loop(), () -> turn(everyday, 0));
    bulk.workOff(replica.loop(), this::bulkTurn);
    missed.workOff(replica.loop(), () -> turn(missed, 0));
    deadHeaders.start();
  }

  public void close() {
    deadHeaders.close();
    planner.close();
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

  public boolean isInBurst() {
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
    freeOldBodies(erased, dueMs + slackMs);
    IdSet withoutRoom = remove(gathered.without(erased), dueMs + slackMs, slackMs > 0);
    leave(dueMs, erased);
    leave(dueMs, withoutRoom);
    backlog.removeOldest(items);
    planner.purged(gathered);
  }

  /** For objects whose headers are not read. It skips those between two that have old versions. */
  private void freeOldBodies(IdSet reclaimed, long dueMs) {
    for (long id = reclaimed.next(0); id >= 0; ) {
      Slice slice = Slice.await(replica, dueMs, tuning.pagesASlice());
      Ranges.Builder bodies = new Ranges.Builder();
      do {
        long found = contents.oldVersions().firstWithVersions(id, reclaimed.last() + 1);
        if (reclaimed.contains(found)) {
          contents.oldVersions().addAddresses(found, bodies);
        }
        id = reclaimed.next(found + 1);
      } while (id >= 0 && slice.hasRoom());
      contents.deaths().add(bodies.build(), replica.time().clockMs());
    }
  }

  private void leave(long dueMs, IdSet ids) {
    if (!ids.isEmpty()) {
      countPurged(ids.size());
      deadHeaders.add(dueMs, ids);
    }
  }

  /**
   * Frees all bodies, and returns the ids whose headers stay for lack of room. No header goes
   * without its body, so an item that a crash cut short can be done again.
   */
  private IdSet remove(IdSet reclaimed, long dueMs, boolean yields) {
    IdSet left = new IdSet();
    long[] ids = reclaimed.toArray();
    RowsAhead ahead = contents.headers().ahead(reclaimed);
    for (int next = 0; next < ids.length; ) {
      ahead.reach(ids[next]);
      Slice slice =
          yields
              ? Slice.awaitIdle(replica, dueMs, tuning.pagesASlice())
              : Slice.await(replica, dueMs, tuning.pagesASlice());
      Ranges.Builder bodies = new Ranges.Builder();
      long room = RowRoom.forRewriting(replica);
      boolean rewrites = room > 0;
      int removed = 0;
      do {
        contents.headers().expect(ids, next);
        long page = HeaderPage.numberOf(ids[next]);
        for (; next < ids.length && HeaderPage.numberOf(ids[next]) == page; next++) {
          long id = ids[next];
          if (contents.headers().page(id).version(id) > replica.time().pruningFloor()) {
            contents.oldVersions().addAddresses(id, bodies);
          }
          Body body =
              rewrites ? contents.headers().remove(id) : contents.headers().page(id).body(id);
          if (body == null) {
            continue;
          }
          bodies.add(body.address(), body.end());
          if (rewrites) {
            removed++;
          } else {
            left.add(id);
          }
        }
        room -= HeaderPage.MAX_ROW_BYTES;
      } while (next < ids.length
          && ahead.covers(ids[next])
          && slice.hasRoom()
          && (room > 0 || !rewrites));
      if (rewrites && room < Headers.MAX_CACHED_BYTES) {
        contents.headers().flush();
      }
      contents.deaths().add(bodies.build(), replica.time().clockMs());
      countPurged(removed);
      contents.totals().shrinkage.removed((long) removed * Totals.HEADER_BYTES);
    }
    return left;
  }

  private void countPurged(long objects) {
    contents.totals().objects -= objects;
    purged.add(objects);
  }
}
