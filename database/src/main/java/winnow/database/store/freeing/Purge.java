package winnow.database.store.freeing;

import java.util.concurrent.atomic.LongAdder;
import winnow.database.store.Backlog;
import winnow.database.store.Contents;
import winnow.database.store.Kinds;
import winnow.database.store.Slice;
import winnow.database.store.StoreTuning;
import winnow.database.store.Totals;
import winnow.database.store.objects.Header;
import winnow.database.store.objects.HeaderPage;
import winnow.database.store.segments.Ranges;
import winnow.model.IdSet;
import winnow.replica.Replica;

/**
 * Removes reclaimed objects' headers and notes their bodies as dead. Their old versions need
 * nothing here: an object is reclaimed a window after its last write, when those are due for
 * pruning anyway. A {@link Plan} may have freed a body already, and freeing it again does nothing.
 */
public final class Purge {
  private static final long GATHER_MS = 250;

  private final Replica replica;
  private final Contents contents;
  private final Planner planner;
  private final StoreTuning.Purging tuning;
  private final Backlog<IdSet> everyday;
  private final Backlog<IdSet> bulk;
  private final LongAdder purged;

  public Purge(Replica replica, Contents contents, Planner planner) {
    this.planner = planner;
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning().purging();
    everyday = new Backlog<>(replica.rows(), Kinds.TO_PURGE, IdSet.class);
    bulk = new Backlog<>(replica.rows(), Kinds.TO_PURGE_IN_BULK, IdSet.class);
    purged = replica.counters().get("store_purged_objects");
    contents.deaths().comeFrom(everyday::settledMs);
    contents.deaths().comeFrom(bulk::settledMs);
  }

  public void start() {
    everyday.workOff(replica.loop(), () -> turn(everyday));
    bulk.workOff(replica.loop(), this::bulkTurn);
  }

  public void add(IdSet reclaimed) {
    Backlog<IdSet> backlog = reclaimed.size() < tuning.bulkIds() ? everyday : bulk;
    for (IdSet rest = reclaimed.copy(); !rest.isEmpty(); ) {
      backlog.add(replica.time().clockMs(), rest.take(tuning.idsAnItem()));
    }
  }

  boolean isInBurst() {
    return bulk.size() > 0;
  }

  /** A plan returns the space much sooner, and needs the headers and the loop's time for that. */
  private void bulkTurn() {
    if (planner.isFreeing(bulk.settledMs(replica.time().clockMs()))) {
      replica.loop().sleep(GATHER_MS);
    } else {
      turn(bulk);
    }
  }

  /** Small items are done together, because the budget counts slices, however little they hold. */
  private void turn(Backlog<IdSet> backlog) {
    long dueMs = backlog.get(0).dueMs();
    replica.loop().sleep(Math.max(0, GATHER_MS - (replica.time().clockMs() - dueMs)));
    IdSet gathered = new IdSet();
    int items = 0;
    while (items < backlog.size() && gathered.size() < tuning.bulkIds()) {
      gathered.addAll(backlog.get(items++).work());
    }
    long[] ids = gathered.toArray();
    for (int next = 0; next < ids.length; ) {
      next = purgeSome(ids, next, dueMs);
    }
    backlog.removeOldest(items);
  }

  /** A header and its body go in one step, so an item that a crash cut short can be done again. */
  private int purgeSome(long[] ids, int next, long dueMs) {
    Slice slice = Slice.await(replica, dueMs, tuning.pagesASlice());
    Ranges.Builder bodies = new Ranges.Builder();
    int removed = 0;
    do {
      contents.headers().expect(ids, next);
      long page = HeaderPage.numberOf(ids[next]);
      for (; next < ids.length && HeaderPage.numberOf(ids[next]) == page; next++) {
        Header header = contents.headers().remove(ids[next]);
        if (header != null) {
          bodies.add(header.body().address(), header.body().end());
          removed++;
        }
      }
    } while (next < ids.length && slice.hasRoom());
    contents.deaths().add(bodies.build());
    contents.totals().objects -= removed;
    contents.totals().removedRowBytes += (long) removed * Totals.HEADER_BYTES;
    purged.add(removed);
    return next;
  }
}
