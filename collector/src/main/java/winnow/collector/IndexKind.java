package winnow.collector;

import java.util.List;
import java.util.concurrent.Semaphore;
import winnow.collector.analyser.Analyser;
import winnow.collector.analyser.Share;
import winnow.collector.explain.ReclaimHistory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.FrozenIndex;
import winnow.collector.index.IndexBuilder;
import winnow.collector.index.SpareMemory;
import winnow.collector.index.block.BlockForm;
import winnow.model.Role;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.view.IndexView;
import winnow.replica.PartitionState;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.RowForm;
import winnow.replica.Rows;
import winnow.runtime.DataFile;
import winnow.runtime.Heap;
import winnow.runtime.KeyValueReader;
import winnow.runtime.RowPage;

/** The collector, as the replicas that hold its index see it. */
public final class IndexKind implements ReplicaKind<Share> {
  /** One part in so many of the heap is the copies' {@link SpareMemory}. */
  private static final int SPARE_PARTS = 8;

  /** So many of a node's copies search overtaking commits at length. Each holds many rows. */
  private static final int DEAR_SEARCHES = 2;

  private final CollectorTuning limits;
  private final SpareMemory spare;
  private final Semaphore dearSearches = new Semaphore(DEAR_SEARCHES);

  /** For a node that only splits the log. */
  public IndexKind() {
    this(CollectorTuning.STANDARD, new Heap(0));
  }

  public IndexKind(CollectorTuning limits, Heap heap) {
    spare = new SpareMemory(heap.part(SPARE_PARTS));
    this.limits = limits;
  }

  public IndexView view(Replica.Checkpoint checkpoint) {
    return new FrozenIndex(checkpoint, limits);
  }

  @Override
  public Role role() {
    return Role.COLLECTOR;
  }

  @Override
  public Class<Share> shareType() {
    return Share.class;
  }

  @Override
  public void split(LogRecord record, int partitions, Shares<Share> shares) {
    Analyser.split(record, partitions, shares);
  }

  @Override
  public PartitionState<Share> open(Replica replica) {
    return new IndexPartition(replica, limits, spare, dearSearches);
  }

  @Override
  public boolean isOfOldFormat(KeyValueReader rows) {
    return FrozenIndex.isOfOldFormat(rows);
  }

  @Override
  public List<RowPage.Row> keptByABuild(KeyValueReader rows) {
    return ReclaimHistory.rowsIn(rows);
  }

  @Override
  public RowForm rowForm() {
    return new BlockForm();
  }

  @Override
  public boolean isOutdatedBy(Notice notice, int partition) {
    return notice instanceof Notice.Base
        || (notice instanceof Notice.Rebuild build && build.builds(partition))
        || (notice instanceof Notice.Genesis genesis && !genesis.judged());
  }

  @Override
  public boolean reopensAt(Notice notice) {
    return notice instanceof Notice.Rebuild;
  }

  @Override
  public Builder builder(Rows rows, DataFile scratch, RefillCalls.Begin begin) {
    return new IndexBuilder(
        rows, scratch, begin.kept().renamed(begin.marker()), begin.base(), limits);
  }
}
