package winnow.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.DatabaseIdentity;
import winnow.replica.partition.SavedCopy;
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
  private static final long BATCH_BYTES = 2 << 20;
  private static final int BATCH_BLOCKS = 256;

  /** No copy of a partition could give some of its rows as of the snapshot. */
  private static final class Unreadable extends RuntimeException {
    final int partition;

    Unreadable(int partition, String problem) {
      super(problem);
      this.partition = partition;
    }
  }

  private final Consumer<Damaged> onDamage;
  private final IdSet lost = new IdSet();

  /** The orphans that lead to a missing object. */
  private final IdSet leftOut = new IdSet();

  /** For each partition, the copies that hold the snapshot, newest first. */
  private final List<List<SavedCopy>> copies;

  /** Likewise all copies. One that stopped a moment earlier still has nearly every body. */
  private final List<List<SavedCopy>> found;

  /** For each partition, all other generations: old, unfinished, or passed over. */
  private final List<List<SavedCopy>> spares;

  private final long founded;
  private final long tid;
  private final long newestTid;

  /** A copy that cannot be opened, or is of another history, is reported and passed over. */
  public SalvageReader(List<Disk> stores, Consumer<Damaged> onDamage) {
    List<SavedCopy> opened = open(stores, onDamage);
    List<List<SavedCopy>> found =
        byPartition(SavedHistories.chooseOne(opened, stores, onDamage), stores);
    this(
        found,
        found.stream().map(own -> sparesBeside(own, stores, opened)).toList(),
        stores.stream().flatMap(DatabaseIdentity::founded).findAny().orElse(0L),
        onDamage,
        0);
  }

  private SalvageReader(
      List<List<SavedCopy>> found,
      List<List<SavedCopy>> spares,
      long founded,
      Consumer<Damaged> onDamage,
      long passedOverTid) {
    this.spares = spares;
    this.founded = founded;
    this.found = found;
    this.onDamage = onDamage;
    LongSummaryStatistics reached =
        found.stream().mapToLong(each -> each.getFirst().position()).summaryStatistics();
    tid = reached.getMin();
    newestTid = Math.max(passedOverTid, reached.getMax());
    copies = found.stream().map(this::withTheSnapshot).toList();
  }

  private static List<SavedCopy> open(List<Disk> stores, Consumer<Damaged> onDamage) {
    if (stores.stream().flatMap(DatabaseIdentity::founded).distinct().count() > 1) {
      throw new TransferFailure(
          "these stores belong to different databases; leave out any that was started empty after the ledger was lost");
    }
    return stores.stream()
        .flatMap(disk -> SavedCopy.openAll(disk, onDamage).stream())
        .sorted(Comparator.comparingLong(SavedCopy::position).reversed())
        .toList();
  }

  private static List<SavedCopy> sparesBeside(
      List<SavedCopy> own, List<Disk> stores, List<SavedCopy> opened) {
    return stores.stream()
        .flatMap(disk -> SavedCopy.generations(disk, own.getFirst().partition(), opened).stream())
        .filter(generation -> !own.contains(generation))
        .toList();
  }

  /** The folders of earlier releases do not say how many partitions there are. */
  private static List<List<SavedCopy>> byPartition(List<SavedCopy> all, List<Disk> stores) {
    int highest = all.stream().mapToInt(SavedCopy::partition).max().orElse(0);
    int partitions =
        stores.stream().flatMap(DatabaseIdentity::partitions).reduce(highest + 1, Math::max);
    if (stores.stream().flatMap(DatabaseIdentity::partitions).findAny().isEmpty()) {
      all.forEach(copy -> requireIdsToBelong(copy, partitions));
    }
    return IntStream.range(0, partitions)
        .mapToObj(partition -> ofPartition(all, partition))
        .toList();
  }

  /** If the last partitions are missing, most copies have ids that would belong to another. */
  private static void requireIdsToBelong(SavedCopy copy, int partitions) {
    IdSet sample = new IdSet();
    try (SavedObjects objects = new SavedObjects(copy)) {
      objects.list(0, copy.position(), sample::add);
      sample.addAll(copy.reclaimed().from(0, BATCH_BLOCKS));
    } catch (Damaged damage) {
      // It is reported if those rows are needed.
    }
    if (sample.byPartition(partitions).keySet().stream().anyMatch(it -> it != copy.partition())) {
      throw new TransferFailure(
          ("the ids show that there are more than %1$d partitions, and no folder has a sound copy of"
                  + " partition %1$d; give every store's folder")
              .formatted(partitions));
    }
  }

  /**
   * Lets the reader read all that it wants. Often only one copy of a partition reaches the
   * snapshot. If its table is damaged, the reader begins again, at the TID that the others have in
   * common.
   */
  public <T> T read(Function<SalvageReader, T> reader) {
    try {
      return reader.apply(this);
    } catch (Unreadable e) {
      List<SavedCopy> own = found.get(e.partition);
      String problem = "partition %d as of TID %d: %s".formatted(e.partition, tid, e.getMessage());
      if (own.size() == 1) {
        throw new TransferFailure("no copy gives " + problem + "; give every store's folder");
      }
      onDamage.accept(new Damaged(problem));
      SavedCopy passedOver = copies.get(e.partition).getFirst();
      List<List<SavedCopy>> others = new ArrayList<>(found);
      others.set(e.partition, own.stream().filter(copy -> !copy.equals(passedOver)).toList());
      List<List<SavedCopy>> moreSpares = new ArrayList<>(spares);
      moreSpares.set(
          e.partition,
          Stream.concat(spares.get(e.partition).stream(), Stream.of(passedOver)).toList());
      return new SalvageReader(others, moreSpares, founded, onDamage, newestTid).read(reader);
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
    lost.byPartition(copies.size())
        .forEach((partition, ids) -> readEarlierBodies(partition, ids, receiver));
  }

  private void readEarlierBodies(int partition, IdSet ids, Consumer<Item> receiver) {
    SavedCopy newest = found.get(partition).getFirst();
    List<SavedObjects> sources =
        openSound(
            generations(partition)
                .filter(copy -> newest.continues(copy) || copy.continues(newest))
                .toList());
    try {
      read(
          partition,
          ids,
          items -> items.forEach(item -> withEarlierBody(item, sources).ifPresent(receiver)));
    } finally {
      sources.forEach(SavedObjects::close);
    }
  }

  private Optional<Item> withEarlierBody(Item item, List<SavedObjects> sources) {
    return sources.stream()
        .flatMap(source -> source.newestWhole(item.id(), tid).stream())
        .max(Comparator.comparingLong(body -> body.which().version()))
        .map(newest -> new Item(item.id(), item.refs(), newest.body()));
  }

  private Stream<SavedCopy> generations(int partition) {
    return Stream.concat(found.get(partition).stream(), spares.get(partition).stream());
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
            .flatMap(List::stream)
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
    IdSet orphans = wholeOrphans(seen);
    while (!orphans.isEmpty()) {
      orphans
          .take(BATCH_OBJECTS)
          .byPartition(copies.size())
          .forEach((partition, ids) -> read(partition, ids, receiver));
    }
  }

  /**
   * Damage among orphans is only reported. To pass over a copy for their sake could cost commits.
   */
  private IdSet wholeOrphans(IdSet reached) {
    IdSet orphans = new IdSet();
    IntStream.range(0, copies.size()).forEach(partition -> list(partition, orphans));
    orphans.removeAll(reached);
    readKnownAsReclaimed(orphans::removeAll);
    leftOut.addAll(orphans);
    WholeOrphans.keepIn(
        orphans,
        reached,
        (all, receiver) ->
            all.byPartition(copies.size())
                .forEach((partition, ids) -> readRefs(partition, ids, receiver)));
    leftOut.removeAll(orphans);
    return orphans;
  }

  private void list(int partition, IdSet into) {
    List<SavedObjects> sources = openSound(copies.get(partition));
    try {
      for (long next = 0; next >= 0; ) {
        long from = next;
        next = fromAny(partition, sources, "its ids", it -> it.list(from, tid, into::add));
      }
    } catch (Unreadable e) {
      reportOrphansLeftOut(e);
    } finally {
      sources.forEach(SavedObjects::close);
    }
  }

  private void readRefs(int partition, IdSet ids, BiConsumer<Long, long[]> receiver) {
    List<SavedObjects> sources = openSound(copies.get(partition));
    try {
      ids.forEach(
          id -> {
            try {
              receiver.accept(
                  id, fromAny(partition, sources, "object " + id, it -> it.refs(id, tid)));
            } catch (Unreadable e) {
              reportOrphansLeftOut(e);
            }
          });
    } finally {
      sources.forEach(SavedObjects::close);
    }
  }

  private void reportOrphansLeftOut(Unreadable e) {
    onDamage.accept(
        new Damaged(
            "orphans of partition %d may be left out, with those that lead to them, since no copy gives %s"
                .formatted(e.partition, e.getMessage())));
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
    for (List<SavedCopy> holders : copies) {
      int partition = holders.getFirst().partition();
      Passes.inBatches(
          from ->
              fromAny(
                  partition,
                  holders,
                  "reclaimed ids",
                  copy -> copy.reclaimed().from(from, BATCH_BLOCKS)),
          receiver);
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
    List<SavedObjects> sources = openSound(copies.get(partition));
    List<SavedObjects> bodies = openSound(generations(partition).toList());
    try {
      List<Item> items = new ArrayList<>();
      long bytes = 0;
      for (long id : ids.toArray()) {
        if (bytes >= BATCH_BYTES) {
          receiver.accept(items);
          items = new ArrayList<>();
          bytes = 0;
        }
        items.add(
            fromAny(
                partition, sources, "object " + id, source -> source.read(id, tid, bodies, lost)));
        bytes += items.getLast().bytes();
      }
      receiver.accept(items);
    } finally {
      sources.forEach(SavedObjects::close);
      bodies.forEach(SavedObjects::close);
    }
  }

  private static List<SavedObjects> openSound(List<SavedCopy> some) {
    List<SavedObjects> sound = new ArrayList<>();
    for (SavedCopy copy : some) {
      try {
        sound.add(new SavedObjects(copy));
      } catch (Damaged damage) {
        // It is reported if no other copy will do.
      }
    }
    return sound;
  }

  private static <S, T> T fromAny(
      int partition, List<S> sources, String what, Function<S, T> read) {
    String problem = "its table is damaged";
    for (S source : sources) {
      try {
        return read.apply(source);
      } catch (Damaged damage) {
        problem = damage.getMessage();
      }
    }
    throw new Unreadable(partition, what + " (" + problem + ")");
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
