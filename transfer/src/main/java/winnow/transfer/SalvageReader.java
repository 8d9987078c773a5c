package winnow.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.DatabaseIdentity;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.store.BulkCalls.Item;
import winnow.store.SavedObjects;

/**
 * The newest snapshot that stopped stores hold between them, read without a ledger. All blocks.
 *
 * <p>Partitions stop at different TIDs, and those that are ahead are read through their old
 * versions. They may have purged what a partition that is behind still holds. What the root reaches
 * was inside its window, and must be whole. Of the rest, {@link WholeOrphans} are taken.
 */
public final class SalvageReader {
  private static final int BATCH_OBJECTS = 4_096;
  private static final int BATCH_BLOCKS = 256;

  private final Consumer<Damaged> onDamage;
  private final IdSet lost = new IdSet();

  /** The orphans that lead to a missing object. */
  private final IdSet leftOut = new IdSet();

  private final List<FoundCopies> found;
  private final List<SalvagedPartition> partitions;
  private final long founded;
  private final long tid;
  private final long newestTid;

  /** A copy that cannot be opened, or is of another history, is reported and passed over. */
  public SalvageReader(List<Disk> stores, Consumer<Damaged> onDamage) {
    this(
        FoundCopies.in(stores, onDamage),
        stores.stream().flatMap(DatabaseIdentity::founded).findAny().orElse(0L),
        onDamage,
        0);
  }

  private SalvageReader(
      List<FoundCopies> found, long founded, Consumer<Damaged> onDamage, long passedOverTid) {
    this.founded = founded;
    this.found = found;
    this.onDamage = onDamage;
    LongSummaryStatistics reached =
        found.stream().mapToLong(each -> each.newest().position()).summaryStatistics();
    tid = reached.getMin();
    newestTid = Math.max(passedOverTid, reached.getMax());
    partitions =
        found.stream().map(each -> new SalvagedPartition(each, tid, lost, onDamage)).toList();
  }

  /**
   * Lets the reader read all that it wants. Often only one copy of a partition reaches the
   * snapshot. If its table is damaged, the reader begins again, at the TID that the others have in
   * common.
   */
  public <T> T read(Function<SalvageReader, T> reader) {
    try {
      return reader.apply(this);
    } catch (SalvagedPartition.Unreadable e) {
      String problem = "partition %d as of TID %d: %s".formatted(e.partition, tid, e.getMessage());
      if (found.get(e.partition).sound().size() == 1) {
        throw new TransferFailure("no copy gives " + problem + "; give every store's folder");
      }
      onDamage.accept(new Damaged(problem));
      List<FoundCopies> others = new ArrayList<>(found);
      others.set(e.partition, partitions.get(e.partition).withoutNewestHolder());
      return new SalvageReader(others, founded, onDamage, newestTid).read(reader);
    }
  }

  /** The objects so far whose body is damaged in every copy, and was given as empty. */
  public IdSet lost() {
    return lost;
  }

  /**
   * Hands over each {@link #lost} object with the newest earlier body that a copy of the same
   * history has whole, if any. It keeps the snapshot's references, so that writing it back detaches
   * nothing. To go back to a snapshot that has the body would lose other commits.
   */
  public void readEarlierBodies(Consumer<Item> receiver) {
    lost.byPartition(partitions.size())
        .forEach((partition, ids) -> partitions.get(partition).readEarlierBodies(ids, receiver));
  }

  public long tid() {
    return tid;
  }

  /**
   * Only the ledger knew its {@link IdLine}, so this takes one that began at the highest id, or
   * where an import went on.
   */
  public long idOnTheLine(long highestId) {
    long from =
        found.stream()
            .flatMap(each -> each.sound().stream())
            .mapToLong(SavedObjects::idAfterImport)
            .reduce(highestId + 1, Math::max);
    return new IdLine(from, founded).at(tid);
  }

  /** The furthest that any copy got. Commits after {@link #tid} are left out. */
  public long newestTid() {
    return newestTid;
  }

  /** Hands over, in batches, each object that the root reaches, and then the orphans. */
  public void readObjects(Consumer<List<Item>> receiver) {
    IdSet seen = IdSet.of(Ids.ROOT);
    IdSet next = IdSet.of(Ids.ROOT);
    while (!next.isEmpty()) {
      next.take(BATCH_OBJECTS)
          .byPartition(partitions.size())
          .forEach(
              (partition, ids) ->
                  partitions
                      .get(partition)
                      .read(
                          ids,
                          items -> {
                            items.forEach(item -> follow(item, seen, next));
                            receiver.accept(items);
                          }));
    }
    IdSet orphans = wholeOrphans(seen);
    while (!orphans.isEmpty()) {
      orphans
          .take(BATCH_OBJECTS)
          .byPartition(partitions.size())
          .forEach((partition, ids) -> partitions.get(partition).read(ids, receiver));
    }
  }

  /**
   * Damage among orphans is only reported. To pass over a copy for their sake could cost commits.
   */
  private IdSet wholeOrphans(IdSet reached) {
    IdSet orphans = new IdSet();
    partitions.forEach(partition -> partition.list(orphans));
    orphans.removeAll(reached);
    readKnownAsReclaimed(orphans::removeAll);
    leftOut.addAll(orphans);
    WholeOrphans.keepIn(
        orphans,
        reached,
        (all, receiver) ->
            all.byPartition(partitions.size())
                .forEach((partition, ids) -> partitions.get(partition).readRefs(ids, receiver)));
    leftOut.removeAll(orphans);
    return orphans;
  }

  /**
   * Hands over, in batches, the ids that the newest copies know to be reclaimed, and the orphans
   * that {@link #readObjects} has left out.
   */
  public void readReclaimed(Consumer<IdSet> receiver) {
    readKnownAsReclaimed(receiver);
    Passes.inBatches(from -> leftOut.slice(from, Integer.MAX_VALUE, BATCH_BLOCKS), receiver);
  }

  private void readKnownAsReclaimed(Consumer<IdSet> receiver) {
    for (SalvagedPartition partition : partitions) {
      Passes.inBatches(from -> partition.reclaimed(from, BATCH_BLOCKS), receiver);
    }
  }

  private static void follow(Item item, IdSet seen, IdSet next) {
    for (long ref : item.refs()) {
      if (seen.add(ref)) {
        next.add(ref);
      }
    }
  }
}
