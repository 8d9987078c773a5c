package winnow.simulator.workload;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.database.backup.Courier;
import winnow.database.backup.Pass;
import winnow.database.backup.Passes;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.replica.Membership;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Exported;

/** Takes one export. */
public final class Exporter implements Passes.Reader {
  private final Courier courier;
  private final Consumer<Pass> afterEachBatch;
  private final Map<Long, BulkCalls.Item> objects = new TreeMap<>();
  private final IdSet reclaimed = new IdSet();
  private final IdSet lost = new IdSet();
  private long marker;

  private Exporter(Courier courier, Consumer<Pass> afterEachBatch) {
    this.courier = courier;
    this.afterEachBatch = afterEachBatch;
  }

  /** The way to the cluster that imports and exports have. */
  public static Courier visitor(Fleet fleet) {
    Host host = fleet.world().host("visitor");
    Loop loop = host.newLoop("visitor");
    List<String> ledgers = fleet.nodes(Role.LEDGER).stream().map(Node::name).toList();
    return new Courier(loop, host.network(loop), Membership.visitor(host, ledgers).cluster(loop));
  }

  /** In a fiber of the courier. {@code afterEachBatch} may wait, as a slow file would. */
  public static Exported take(Courier courier, Consumer<Pass> afterEachBatch) {
    Exporter exporter = new Exporter(courier, afterEachBatch);
    long tid = Passes.run(courier, exporter).tid();
    exporter.reclaimed.forEach(exporter.objects::remove);
    return new Exported(tid, exporter.marker, exporter.objects, exporter.reclaimed, exporter.lost);
  }

  @Override
  public void objects(Pass pass) {
    for (int partition = 0; partition < courier.partitions(); partition++) {
      pass.readObjects(
          courier,
          partition,
          (items, itsLost) -> {
            items.forEach(item -> objects.put(item.id(), item));
            lost.addAll(itsLost);
            afterEachBatch.accept(pass);
          });
    }
  }

  @Override
  public void reclaimed(Pass last, long at) {
    marker = at;
    for (int partition = 0; partition < courier.partitions(); partition++) {
      Passes.readReclaimed(courier, partition, marker, reclaimed::addAll);
    }
  }
}
