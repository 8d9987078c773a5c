package winnow.node;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import winnow.model.Role;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.replica.PartitionState;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.RowForm;
import winnow.replica.Rows;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.RowPage;

/** A kind of replica with more services on each copy, from modules that the kind may not know. */
record Extended<S>(ReplicaKind<S> kind, Consumer<Replica> attach) implements ReplicaKind<S> {
  @Override
  public Role role() {
    return kind.role();
  }

  @Override
  public Class<S> shareType() {
    return kind.shareType();
  }

  @Override
  public void split(LogRecord record, int partitions, Shares<S> shares) {
    kind.split(record, partitions, shares);
  }

  @Override
  public PartitionState<S> open(Replica replica) {
    PartitionState<S> state = kind.open(replica);
    attach.accept(replica);
    return state;
  }

  @Override
  public boolean isOfOldFormat(KeyValueReader rows) {
    return kind.isOfOldFormat(rows);
  }

  @Override
  public List<RowPage.Row> keptByABuild(KeyValueReader rows) {
    return kind.keptByABuild(rows);
  }

  @Override
  public List<RowPage.Row> seedOfACopy(KeyValueReader rows) {
    return kind.seedOfACopy(rows);
  }

  @Override
  public RowForm rowForm() {
    return kind.rowForm();
  }

  @Override
  public boolean canCatchUp(KeyValueReader rows, List<RowPage.Row> seed) {
    return kind.canCatchUp(rows, seed);
  }

  @Override
  public boolean isOutdatedBy(Notice notice, int partition) {
    return kind.isOutdatedBy(notice, partition);
  }

  @Override
  public boolean reopensAt(Notice notice) {
    return kind.reopensAt(notice);
  }

  @Override
  public Builder builder(Rows rows, DataFile scratch, RefillCalls.Begin begin) {
    return kind.builder(rows, scratch, begin);
  }

  @Override
  public boolean canBeFilledFrom(Source peers, int partition, long position) {
    return kind.canBeFilledFrom(peers, partition, position);
  }

  @Override
  public Set<Class<?>> readBackRequests() {
    return kind.readBackRequests();
  }

  @Override
  public Optional<BodyFinder> bodyFinder() {
    return kind.bodyFinder();
  }
}
