package winnow.simulator.workload;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.replica.Membership;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Exported;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;
import winnow.transfer.Passes;
import winnow.transfer.TransferClient;

/** Takes one export. */
public final class Exporter implements Passes.Reader {
  private final TransferClient transferClient;
  private final Consumer<Pass> afterEachBatch;
  private final Map<Long, BulkCalls.Item> objects = new TreeMap<>();
  private final IdSet reclaimed = new IdSet();
  private final IdSet lost = new IdSet();
  private long marker;

  private Exporter(TransferClient transferClient, Consumer<Pass> afterEachBatch) {
    this.transferClient = transferClient;
    this.afterEachBatch = afterEachBatch;
  }

  /** The way to the cluster that imports and exports have. */
  public static TransferClient visitor(Fleet fleet) {
    Host host = fleet.world().host("visitor");
    Loop loop = host.newLoop("visitor");
    List<String> ledgers = fleet.nodes(Role.LEDGER).stream().map(Node::name).toList();
    return new TransferClient(
        loop, host.network(loop), Membership.visitor(host, ledgers).cluster(loop));
  }

  /** In a fiber of the courier. {@code afterEachBatch} may wait, as a slow file would. */
  public static Exported take(TransferClient transferClient, Consumer<Pass> afterEachBatch) {
    Exporter exporter = new Exporter(transferClient, afterEachBatch);
    long tid = Passes.run(transferClient, exporter).tid();
    exporter.reclaimed.forEach(exporter.objects::remove);
    return new Exported(tid, exporter.marker, exporter.objects, exporter.reclaimed, exporter.lost);
  }

  @Override
  public void objects(Pass pass) {
    for (int partition = 0; partition < transferClient.partitions(); partition++) {
      pass.readObjects(
          transferClient,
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
    for (int partition = 0; partition < transferClient.partitions(); partition++) {
      Passes.readReclaimed(transferClient, partition, marker, reclaimed::addAll);
    }
  }
}
