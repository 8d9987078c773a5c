package winnow.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.codec.Since;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.LogRecord;
import winnow.model.log.Replayed;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.model.view.StoreView;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.partition.CopyCalls;
import winnow.runtime.Heap;
import winnow.runtime.KeyValueReader;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;
import winnow.store.bulk.ReplicaBackfill;
import winnow.store.objects.EditableLists;

/** The replicas that hold objects: their references, bodies and recent versions. */
public final class StoreKind implements ReplicaKind<StoreKind.Writes> {
  /**
   * A partition's share of a commit.
   *
   * @param isPlain whether the whole commit is known to drop no reference, so that no undo needs
   *     what it replaced once its window has ended
   * @param aheadOf 0, or the TID of the commit in parts, or of the replayed record, to which these
   *     belong. That is their version, so no snapshot shows them until the copy has applied all its
   *     parts
   * @param replayed in a standby, what takes the place of the writes
   */
  public record Writes(
      List<Write> writes,
      @Since(6) boolean isPlain,
      @Since(6) long aheadOf,
      @Since(6) List<Replayed.Version> replayed) {
    public Writes(List<Write> writes, boolean isPlain, long aheadOf) {
      this(writes, isPlain, aheadOf, List.of());
    }

    public Writes(List<Write> writes, boolean isPlain) {
      this(writes, isPlain, 0);
    }
  }

  private final EditableLists lists;

  /** For a node that opens few copies, or none. */
  public StoreKind() {
    this(new Heap(0));
  }

  public StoreKind(Heap heap) {
    lists = new EditableLists(heap);
  }

  public static StoreView view(Replica.Checkpoint checkpoint) {
    return new CheckpointView(checkpoint);
  }

  @Override
  public Role role() {
    return Role.STORE;
  }

  @Override
  public Class<Writes> shareType() {
    return Writes.class;
  }

  @Override
  public void split(LogRecord record, int partitions, Shares<Writes> shares) {
    if (record instanceof Commit commit) {
      boolean isPlain = shares.schema() >= 6 && !commit.dropsAReference();
      byPartition(commit.writes(), partitions)
          .forEach((partition, writes) -> shares.add(partition, new Writes(writes, isPlain)));
    } else if (record instanceof CommitPart(long commit, boolean isPlain, List<Write> all)) {
      byPartition(all, partitions)
          .forEach(
              (partition, writes) -> shares.add(partition, new Writes(writes, isPlain, commit)));
    } else if (record instanceof Replayed(List<Replayed.Version> all)) {
      // Nothing that a standby replaces can be undone, so it goes when its window ends.
      all.stream()
          .collect(
              Collectors.groupingBy(
                  it -> Ids.partition(it.id(), partitions), TreeMap::new, Collectors.toList()))
          .forEach((partition, own) -> shares.add(partition, new Writes(List.of(), true, 0, own)));
    }
  }

  private static Map<Integer, List<Write>> byPartition(List<Write> writes, int partitions) {
    Map<Integer, List<Write>> byPartition = new TreeMap<>();
    for (Write write : writes) {
      int partition = Ids.partition(write.id(), partitions);
      byPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(write);
    }
    return byPartition;
  }

  @Override
  public PartitionState<Writes> open(Replica replica) {
    Store store = new Store(replica, lists);
    store.start();
    return store;
  }

  @Override
  public List<RowPage.Row> seedOfACopy(KeyValueReader rows) {
    if (Store.mayBeInsideACommit(rows)) {
      throw new Unavailable("this copy is applying a commit in parts; ask again");
    }
    return List.of(Totals.seed(rows));
  }

  @Override
  public boolean canCatchUp(KeyValueReader rows, List<RowPage.Row> seed) {
    return !Store.mayBeInsideACommit(rows) && !new Totals(rows).missesAnImport(seed.getFirst());
  }

  @Override
  public boolean canBeFilledFrom(Source peers, int partition, long position) {
    return ReplicaBackfill.rehearse(peers, partition, position);
  }

  @Override
  public Set<Class<?>> readBackRequests() {
    return Set.of(
        CopyCalls.Begin.class,
        CopyCalls.ListRows.class,
        CopyCalls.End.class,
        BulkCalls.GetObjects.class,
        BulkCalls.GetOldVersions.class,
        StoreCalls.FetchBody.class);
  }

  @Override
  public Optional<BodyFinder> bodyFinder() {
    return Optional.of(SavedObjects::soundBodies);
  }
}
