package winnow.collector;

import winnow.collector.analyser.Analyser;
import winnow.collector.analyser.Share;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.FrozenIndex;
import winnow.collector.index.IndexBuilder;
import winnow.collector.index.PageUpgrade;
import winnow.model.Role;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.view.IndexView;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.Rows;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValues;

/** The collector, as the replicas that hold its index see it. */
public final class IndexKind implements ReplicaKind<Share> {
  private final CollectorTuning limits;

  public IndexKind() {
    this(CollectorTuning.STANDARD);
  }

  public IndexKind(CollectorTuning limits) {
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
    return new IndexPartition(replica, limits);
  }

  @Override
  public void upgrade(KeyValues table) {
    PageUpgrade.run(table, limits);
  }

  @Override
  public boolean isOutdatedBy(Notice notice) {
    return notice instanceof Notice.Base || notice instanceof Notice.Rebuild;
  }

  @Override
  public Builder builder(Rows rows, DataFile scratch, long marker) {
    return new IndexBuilder(rows, scratch, marker, limits);
  }
}
