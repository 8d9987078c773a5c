package winnow.database.store.bulk;

import winnow.database.store.BulkCalls;
import winnow.database.store.Contents;
import winnow.database.store.Totals;
import winnow.database.store.objects.Header;
import winnow.model.Ids;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Takes imported objects, which do not come through the log. The log's Base says how many each
 * partition got, so a copy that missed any, or that replays the log from its start, knows it.
 */
public final class Intake {
  private final Replica replica;
  private final Contents contents;

  public Intake(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
  }

  public void begin(long tid) {
    contents.totals().loading = tid;
  }

  /**
   * The only ids that are reclaimed meanwhile are those that the old database had reclaimed. They
   * may be billions, and none has an object here, so there is nothing to plan or purge.
   */
  public boolean isUnderWay() {
    return contents.totals().loading != 0;
  }

  public BulkCalls.Loaded load(BulkCalls.Load request) {
    long tid = request.tid();
    replica.awaitPosition(tid);
    replica.paceIdly();
    if (contents.totals().loading != tid) {
      throw new Unavailable("the import that began at " + tid + " is not under way");
    }
    for (BulkCalls.Item item : request.items()) {
      Header present = contents.headers().get(item.id());
      if (present == null) {
        contents.write(tid, Write.creating(item.id(), item.refs(), item.body()));
      } else if (present.version() != tid) {
        long[] before = present.refs(replica.rows());
        contents.write(tid, Write.replacing(item.id(), before, item.refs(), item.body()));
      }
    }
    long objects = loaded();
    replica.awaitSaved();
    return new BulkCalls.Loaded(objects);
  }

  public boolean holdsAll(Notice.Base base) {
    return loaded() == base.objects()[replica.partition()];
  }

  public void end() {
    contents.totals().loading = 0;
  }

  /** The root is there from the start, and counts only once it has been replaced. */
  private long loaded() {
    Totals totals = contents.totals();
    Header root = contents.headers().get(Ids.ROOT);
    return totals.objects - (root != null && root.version() != totals.loading ? 1 : 0);
  }
}
