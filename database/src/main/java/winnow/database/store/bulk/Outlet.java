package winnow.database.store.bulk;

import java.util.ArrayList;
import java.util.List;
import winnow.database.store.BulkCalls;
import winnow.database.store.StoreTuning;
import winnow.database.store.objects.Header;
import winnow.database.store.objects.HeaderPage;
import winnow.database.store.repair.Bodies;
import winnow.model.IdSet;
import winnow.model.log.Write;
import winnow.model.message.Request;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Serves exports: headers from a checkpoint, and bodies from segments that are pinned meanwhile.
 */
public final class Outlet {
  private static final int MAX_BLOCKS = 256;

  private final Replica replica;
  private final Bodies bodies;
  private final StoreTuning.Reading tuning;
  private long pinnedSince;
  private long pinnedUntilMs = Long.MIN_VALUE;

  public Outlet(Replica replica, Bodies bodies, StoreTuning.Reading tuning) {
    this.tuning = tuning;
    this.replica = replica;
    this.bodies = bodies;
  }

  public boolean isPinned() {
    return replica.loop().millis() < pinnedUntilMs;
  }

  public Request.Done pin(BulkCalls.Pin request) {
    if (request.marker() != 0) {
      pinnedCheckpoint(request.marker());
    } else if (!isPinned()) {
      pinnedSince = replica.position();
    }
    pinnedUntilMs = replica.loop().millis() + BulkCalls.PIN_MS;
    return new Request.Done();
  }

  public BulkCalls.Items items(BulkCalls.GetItems request) {
    replica.pace(0);
    Replica.Checkpoint checkpoint = pinnedCheckpoint(request.marker());
    Reclaimed reclaimed = checkpoint.reclaimed();
    List<Header> listed =
        HeaderPage.scan(checkpoint.rows(), _ -> true, request.from(), tuning.exportObjects());
    List<Header> headers = new ArrayList<>();
    List<long[]> refs = new ArrayList<>();
    long next = -1;
    long size = 0;
    for (int i = 0; i < listed.size() && size < tuning.exportBytes(); i++) {
      Header header = listed.get(i);
      next = header.id() + 1;
      if (!reclaimed.contains(header.id())) {
        headers.add(header);
        refs.add(header.refs(checkpoint.rows()));
        size += Write.bytes(refs.getLast(), header.body().size());
      }
    }
    IdSet lost = IdSet.of(headers.stream().filter(bodies::isLost).mapToLong(Header::id).toArray());
    byte[][] sound = bodies.read(headers.stream().filter(it -> !lost.contains(it.id())).toList());
    List<BulkCalls.Item> items = new ArrayList<>();
    for (int i = 0, read = 0; i < headers.size(); i++) {
      long id = headers.get(i).id();
      items.add(
          new BulkCalls.Item(id, refs.get(i), lost.contains(id) ? new byte[0] : sound[read++]));
    }
    return new BulkCalls.Items(items, next, lost);
  }

  public BulkCalls.Gone reclaimed(BulkCalls.GetReclaimed request) {
    Reclaimed reclaimed = replica.checkpoint(request.marker()).reclaimed();
    return new BulkCalls.Gone(reclaimed.from(request.from(), MAX_BLOCKS));
  }

  private Replica.Checkpoint pinnedCheckpoint(long marker) {
    Replica.Checkpoint checkpoint = replica.checkpoint(marker);
    if (!isPinned() || pinnedSince >= marker) {
      throw new Unavailable("this copy has not kept the bodies of snapshot " + marker);
    }
    return checkpoint;
  }
}
