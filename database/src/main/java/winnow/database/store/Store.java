package winnow.database.store;

import java.util.function.BooleanSupplier;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.model.message.Upkeep;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.runtime.Network;

/**
 * One copy of one partition of the objects.
 *
 * <p>Space comes back in stages, each with a durable {@link Backlog}: {@link Purge} and {@link
 * OldVersions} add bodies to the {@link Deaths}, and the {@link Cleaner} returns their space.
 */
final class Store implements PartitionState<StoreKind.Writes> {
  private final Replica replica;
  private final Contents contents;
  private final Purge purge;
  private final Intake intake;

  Store(Replica replica) {
    this.replica = replica;
    contents = Contents.open(replica);
    purge = new Purge(replica, contents);
    intake = new Intake(replica, contents);
  }

  void start() {
    Bodies bodies = new Bodies(replica, contents);
    Reads reads = new Reads(replica, contents, bodies);
    Outlet outlet = new Outlet(replica, bodies);
    Network network = replica.network();
    network.serve(StoreCalls.Read.class, replica.partition(), reads::read);
    network.serve(StoreCalls.Inspect.class, replica.partition(), reads::inspect);
    network.serve(StoreCalls.FetchBody.class, replica.partition(), bodies::supply);
    network.serve(BulkCalls.Load.class, replica.partition(), intake::load);
    network.serve(BulkCalls.Pin.class, replica.partition(), outlet::pin);
    network.serve(BulkCalls.GetItems.class, replica.partition(), outlet::items);
    network.serve(BulkCalls.GetReclaimed.class, replica.partition(), outlet::reclaimed);

    BooleanSupplier pinned = () -> replica.filesPinned() || outlet.isPinned();
    purge.start();
    contents.oldVersions().start();
    new Cleaner(replica, contents, pinned).start();
    new Compaction(replica, contents, purge).start();
    new Scrub(replica, contents, bodies).start();
  }

  @Override
  public void apply(long tid, StoreKind.Writes share) {
    for (Write write : share.writes()) {
      contents.write(tid, write);
    }
  }

  @Override
  public void notice(long tid, Notice notice) {
    if (notice instanceof Notice.Loading) {
      intake.begin(tid);
    } else if (notice instanceof Notice.Base) {
      intake.end();
    }
  }

  @Override
  public boolean fallsShortOf(Notice notice) {
    return notice instanceof Notice.Base base && !intake.holdsAll(base);
  }

  @Override
  public void reclaim(long tid, long sweep, IdSet ids) {
    purge.add(ids);
  }

  @Override
  public Runnable flush() {
    return contents.flush();
  }

  @Override
  public long settledMs() {
    return contents.deaths().settledMs(replica.time().clockMs());
  }

  @Override
  public Upkeep upkeep() {
    return new Upkeep(settledMs(), replica.filesPinned(), false, 0, new long[0]);
  }

  @Override
  public void close() {
    contents.close();
  }
}
