package winnow.collector.purge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.replica.Slices;

/**
 * Releases the references of dead objects whose partition was built again before it had done so.
 * Their rows are lost, so a partition that was kept looks for them among all its referrers.
 */
public final class LostReleases {
  private static final long SLICE_MS = 1_000;

  /** It may be repeated, and each slice may be asked of another copy. */
  @RequestId(value = 0x7be05c19d4a3628fL, cost = Cost.PACED)
  public record Release(int partition, long marker, IdSet rebuilt, long from)
      implements Request<Released> {}

  /** Where the next slice begins, or {@link Slices#END}. */
  public record Released(long next) {}

  private final Replica replica;
  private final Index index;
  private final IndexClient copies;
  private final Release request;
  private final Viewpoint view;
  private final LongArrayList survivors = new LongArrayList();
  private final LongArrayList referrers = new LongArrayList();

  public static void serve(Replica replica, Index index, IndexClient copies) {
    replica
        .network()
        .serve(
            Release.class,
            replica.partition(),
            request -> new LostReleases(replica, index, copies, request).slice());
  }

  private LostReleases(Replica replica, Index index, IndexClient copies, Release request) {
    this.replica = replica;
    this.index = index;
    this.copies = copies;
    this.request = request;
    view = new Viewpoint(request.marker(), 0, true, replica.time().clockMs());
  }

  private Released slice() {
    Reading reading = new Reading(replica, index, view, "purge_rows_read");
    var ahead = index.ahead().overAll();
    long endMs = replica.loop().millis() + SLICE_MS;
    long from = request.from();
    do {
      LongArrayList ids = new LongArrayList();
      ahead.reach(from);
      from = index.idsOfBlock(from, ids::add);
      for (long id : ids.toLongArray()) {
        Row row = reading.findIfAnalysed(id);
        if (row != null) {
          reading.referrers(row, referrer -> note(id, referrer));
        }
      }
    } while (from >= 0 && replica.loop().millis() < endMs);
    releaseTheDead();
    return new Released(from < 0 ? Slices.END : from);
  }

  private void note(long survivor, long referrer) {
    if (request.rebuilt().contains(Ids.partition(referrer, replica.partitions()))) {
      survivors.add(survivor);
      referrers.add(referrer);
      if (referrers.size() >= index.limits().paging().recordIds()) {
        releaseTheDead();
      }
    }
  }

  private void releaseTheDead() {
    IdSet all = IdSet.of(referrers.toLongArray());
    IdSet dead = all.without(SurvivorLookup.among(all, 0, copies, view).ids());
    List<CollectorRecord.Released> released = new ArrayList<>();
    for (int i = 0; i < referrers.size(); i++) {
      if (dead.contains(referrers.getLong(i))) {
        if (released.isEmpty() || released.getLast().survivor() != survivors.getLong(i)) {
          released.add(new CollectorRecord.Released(survivors.getLong(i), new IdSet()));
        }
        released.getLast().referrers().add(referrers.getLong(i));
      }
    }
    survivors.clear();
    referrers.clear();
    if (!released.isEmpty()) {
      replica.cluster().submit(new CollectorRecord.Release(released, new long[0]));
    }
  }
}
