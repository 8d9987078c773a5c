package winnow.database.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import winnow.database.store.BulkCalls.Item;
import winnow.database.store.SavedObjects;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Origin;
import winnow.replica.partition.SavedCopy;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;

/**
 * The newest snapshot that stopped stores hold between them, read without a ledger. All blocks.
 *
 * <p>Partitions stop at different TIDs, and those that are ahead are read through their old
 * versions. They may have purged what a partition that is behind still holds, so only what the root
 * reaches is taken: that was inside its window, and is whole.
 */
public final class Remains {
  private static final int BATCH_OBJECTS = 4_096;
  private static final long BATCH_BYTES = 2 << 20;
  private static final int BATCH_BLOCKS = 256;

  /** For each partition, the copies that hold the snapshot, newest first. */
  private final List<List<SavedCopy>> copies;

  /** Likewise all copies. One that stopped a moment earlier still has nearly every body. */
  private final List<List<SavedCopy>> found;

  private final long tid;
  private final long newestTid;

  /** A copy that cannot be opened, or is of another history, is reported and passed over. */
  public Remains(List<Disk> stores, Consumer<Damaged> onDamage) {
    if (stores.stream().flatMap(Origin::founded).distinct().count() > 1) {
      throw new TransferFailure(
          "these stores belong to different databases; leave out any that was started empty after the ledger was lost");
    }
    List<SavedCopy> opened =
        stores.stream()
            .flatMap(disk -> SavedCopy.openAll(disk, onDamage).stream())
            .sorted(Comparator.comparingLong(SavedCopy::position).reversed())
            .toList();
    List<SavedCopy> all = SavedHistories.chooseOne(opened, stores, onDamage);
    int partitions = 1 + all.stream().mapToInt(SavedCopy::partition).max().orElse(0);
    found =
        IntStream.range(0, partitions).mapToObj(partition -> ofPartition(all, partition)).toList();
    tid = found.stream().mapToLong(each -> each.getFirst().position()).min().orElseThrow();
    newestTid = all.getFirst().position();
    copies = found.stream().map(this::withTheSnapshot).toList();
  }

  public long tid() {
    return tid;
  }

  /** The furthest that any copy got. Commits after {@link #tid} are left out. */
  public long newestTid() {
    return newestTid;
  }

  /** Hands over, in batches, each object that the root reaches. */
  public void readObjects(Consumer<List<Item>> receiver) {
    IdSet seen = IdSet.of(Ids.ROOT);
    IdSet next = IdSet.of(Ids.ROOT);
    while (!next.isEmpty()) {
      next.take(BATCH_OBJECTS)
          .byPartition(copies.size())
          .forEach(
              (partition, ids) ->
                  read(
                      partition,
                      ids,
                      items -> {
                        items.forEach(item -> follow(item, seen, next));
                        receiver.accept(items);
                      }));
    }
  }

  /** Hands over, in batches, the ids that the newest copies know to be reclaimed. */
  public void readReclaimed(Consumer<IdSet> receiver) {
    for (List<SavedCopy> partition : copies) {
      Passes.inBatches(from -> partition.getFirst().reclaimed().from(from, BATCH_BLOCKS), receiver);
    }
  }

  private static void follow(Item item, IdSet seen, IdSet next) {
    for (long ref : item.refs()) {
      if (seen.add(ref)) {
        next.add(ref);
      }
    }
  }

  /** Where one copy is damaged, the next goes on. */
  private void read(int partition, IdSet ids, Consumer<List<Item>> receiver) {
    List<SavedObjects> sources = copies.get(partition).stream().map(SavedObjects::new).toList();
    List<SavedObjects> bodies = found.get(partition).stream().map(SavedObjects::new).toList();
    try {
      List<Item> items = new ArrayList<>();
      long bytes = 0;
      for (long id : ids.toArray()) {
        if (bytes >= BATCH_BYTES) {
          receiver.accept(items);
          items = new ArrayList<>();
          bytes = 0;
        }
        items.add(readAny(sources, bodies, id));
        bytes += items.getLast().bytes();
      }
      receiver.accept(items);
    } finally {
      sources.forEach(SavedObjects::close);
      bodies.forEach(SavedObjects::close);
    }
  }

  private Item readAny(List<SavedObjects> sources, List<SavedObjects> bodies, long id) {
    String problem = "";
    for (SavedObjects source : sources) {
      try {
        return source.read(id, tid, bodies);
      } catch (Damaged damage) {
        problem = damage.getMessage();
      }
    }
    throw new TransferFailure(
        "no copy gives object %d as of TID %d (%s); give every store's folder"
            .formatted(id, tid, problem));
  }

  private static List<SavedCopy> ofPartition(List<SavedCopy> all, int partition) {
    List<SavedCopy> own = all.stream().filter(copy -> copy.partition() == partition).toList();
    if (own.isEmpty()) {
      throw new TransferFailure(
          "no folder has a sound copy of partition " + partition + "; give every store's folder");
    }
    return own;
  }

  private List<SavedCopy> withTheSnapshot(List<SavedCopy> partition) {
    List<SavedCopy> holders =
        partition.stream()
            .filter(copy -> copy.oldestSnapshot() <= tid && tid <= copy.position())
            .toList();
    if (holders.isEmpty()) {
      throw new TransferFailure(
          ("the partitions have no snapshot in common: one ends at TID %d, and partition %d begins"
                  + " at %d. Give every store's folder")
              .formatted(
                  tid, partition.getFirst().partition(), partition.getFirst().oldestSnapshot()));
    }
    return holders;
  }
}
