package winnow.database.store;

import winnow.database.store.bulk.Filler;
import winnow.database.store.bulk.Intake;
import winnow.database.store.bulk.Outlet;
import winnow.database.store.freeing.Cleaner;
import winnow.database.store.freeing.Compaction;
import winnow.database.store.freeing.Deaths;
import winnow.database.store.freeing.Evacuation;
import winnow.database.store.freeing.Planner;
import winnow.database.store.freeing.Purge;
import winnow.database.store.objects.OldVersions;
import winnow.database.store.repair.Bodies;
import winnow.database.store.repair.Damage;
import winnow.database.store.repair.FileCheck;
import winnow.database.store.repair.Rescue;
import winnow.database.store.repair.Scrub;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.model.message.Upkeep;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.replica.RescueCalls;
import winnow.runtime.Gauge;
import winnow.runtime.Network;

/**
 * One copy of one partition of the objects.
 *
 * <p>Space comes back in stages, each with a durable {@link Backlog}: {@link Purge} and {@link
 * OldVersions} add bodies to the {@link Deaths}, and the {@link Cleaner} erases them and returns
 * their space. A large set takes a shorter way: the {@link Planner} finds its bodies, and the
 * cleaner sets them aside, before it is due.
 */
final class Store implements PartitionState<StoreKind.Writes> {
  private final Replica replica;
  private final Contents contents;
  private final Planner planner;
  private final Purge purge;
  private final Intake intake;
  private final Bodies bodies;
  private final Outlet outlet;
  private final Compaction compaction;
  private final FileCheck files;
  private final Gauge objects;
  private final Gauge liveBytes;

  Store(Replica replica) {
    StoreTuning tuning = replica.tuning(StoreTuning.STANDARD);
    this.replica = replica;
    contents = Contents.open(replica, tuning);
    planner = new Planner(replica, contents);
    purge = new Purge(replica, contents, planner);
    intake = new Intake(replica, contents);
    bodies = new Bodies(replica, contents);
    outlet = new Outlet(replica, contents, bodies);
    compaction = new Compaction(replica, contents, purge);
    files = new FileCheck(replica, contents);
    objects = new Gauge(replica.counters(), "store_objects");
    liveBytes = new Gauge(replica.counters(), "store_live_bytes");
    showTotals();
  }

  void start() {
    Reads reads = new Reads(replica, contents, bodies);
    Network network = replica.network();
    network.serve(StoreCalls.Read.class, replica.partition(), reads::read);
    network.serve(StoreCalls.Inspect.class, replica.partition(), reads::inspect);
    network.serve(StoreCalls.FetchBody.class, replica.partition(), bodies::supply);
    Rescue rescue = new Rescue(replica, contents, bodies);
    network.serve(RescueCalls.ListDamaged.class, replica.partition(), rescue::list);
    network.serve(RescueCalls.Offer.class, replica.partition(), rescue::take);
    network.serve(BulkCalls.Load.class, replica.partition(), intake::load);
    network.serve(BulkCalls.GetLinks.class, replica.partition(), intake::links);
    network.serve(BulkCalls.GetObjects.class, replica.partition(), outlet::objects);
    network.serve(BulkCalls.GetWritten.class, replica.partition(), outlet::written);
    network.serve(BulkCalls.GetOldVersions.class, replica.partition(), outlet::oldVersions);
    network.serve(BulkCalls.GetReclaimed.class, replica.partition(), outlet::reclaimed);

    files.start();
    planner.start();
    purge.start();
    contents.oldVersions().start();
    new Cleaner(replica, contents, planner).start(files::awaitCheckedOnce);
    compaction.start();
    replica
        .loop()
        .spawn(
            () -> {
              replica.filling().ifPresent(it -> new Filler(replica, it, contents).run());
              new Scrub(replica, contents, bodies).start();
              new Evacuation(replica, contents).start();
            });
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
    } else if (notice instanceof Notice.Base base) {
      intake.end(base);
    }
  }

  @Override
  public boolean fallsShortOf(Notice notice) {
    return notice instanceof Notice.Base base && !intake.holdsAll(base);
  }

  @Override
  public void closed(OpenSet set) {
    planner.consider(set);
  }

  @Override
  public void ended(OpenSet set) {
    if (!intake.isUnderWay()) {
      planner.ended(set);
    }
  }

  @Override
  public void reclaim(long tid, long clockMs, IdSet ids) {
    if (!intake.isUnderWay()) {
      purge.add(ids);
    }
  }

  @Override
  public Runnable flush() {
    showTotals();
    return contents.flush();
  }

  @Override
  public long settledMs() {
    return compaction.settledMs(contents.deaths().toRepack().settledMs(erasedMs()));
  }

  @Override
  public Upkeep upkeep() {
    Damage damage = contents.damage();
    return new Upkeep(
        contents.totals().unerasedRegions > 0 ? Upkeep.UNKNOWN : erasedMs(),
        damage.isUnchecked() || !files.hasCheckedOnce(),
        damage.lostBodies(),
        damage.someLostIds(),
        contents.totals().liveBytes + contents.totals().objects * Totals.HEADER_BYTES);
  }

  @Override
  public void close() {
    contents.close();
    compaction.close();
    files.close();
    objects.show(0);
    liveBytes.show(0);
  }

  private void showTotals() {
    objects.show(contents.totals().objects);
    liveBytes.show(contents.totals().liveBytes);
  }

  private long erasedMs() {
    return contents.deaths().settledMs(replica.time().clockMs());
  }
}
