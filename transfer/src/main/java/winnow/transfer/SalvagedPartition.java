package winnow.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.model.IdSet;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Damaged;
import winnow.store.BulkCalls.Item;
import winnow.store.SavedObjects;

/**
 * One partition as of the salvage's snapshot, read from whichever of its copies can give each row.
 */
final class SalvagedPartition {
  private static final long BATCH_BYTES = 2 << 20;

  /** No copy of a partition could give some of its rows as of the snapshot. */
  static final class Unreadable extends RuntimeException {
    final int partition;

    Unreadable(int partition, String problem) {
      super(problem);
      this.partition = partition;
    }
  }

  private final int partition;
  private final long tid;
  private final FoundCopies found;

  /** The copies that hold the snapshot, newest first. */
  private final List<SavedCopy> holders;

  private final IdSet lost;
  private final Consumer<Damaged> onDamage;

  /** {@code lost} gets the objects whose body is damaged in every copy. */
  SalvagedPartition(FoundCopies found, long tid, IdSet lost, Consumer<Damaged> onDamage) {
    this.found = found;
    this.tid = tid;
    this.lost = lost;
    this.onDamage = onDamage;
    partition = found.newest().partition();
    holders = found.sound().stream().filter(copy -> copy.holds(tid)).toList();
    if (holders.isEmpty()) {
      throw new TransferFailure(
          ("the partitions have no snapshot in common: one ends at TID %d, and partition %d begins"
                  + " at %d. Give every store's folder")
              .formatted(tid, partition, found.newest().oldestSnapshot()));
    }
  }

  /** The copies to try again with, after {@link Unreadable}. */
  FoundCopies withoutNewestHolder() {
    return found.passingOver(holders.getFirst());
  }

  IdSet reclaimed(long from, int blocks) {
    return fromAny(holders, "reclaimed ids", copy -> copy.reclaimed().from(from, blocks));
  }

  /** Where one copy is damaged, the next goes on. */
  void read(IdSet ids, Consumer<List<Item>> receiver) {
    List<SavedObjects> sources = openSound(holders);
    List<SavedObjects> bodies = openSound(found.generations().toList());
    try {
      List<Item> items = new ArrayList<>();
      long bytes = 0;
      for (long id : ids.toArray()) {
        if (bytes >= BATCH_BYTES) {
          receiver.accept(items);
          items = new ArrayList<>();
          bytes = 0;
        }
        items.add(fromAny(sources, "object " + id, source -> source.read(id, tid, bodies, lost)));
        bytes += items.getLast().bytes();
      }
      receiver.accept(items);
    } finally {
      sources.forEach(SavedObjects::close);
      bodies.forEach(SavedObjects::close);
    }
  }

  void readEarlierBodies(IdSet ids, Consumer<Item> receiver) {
    SavedCopy newest = found.newest();
    List<SavedObjects> sources =
        openSound(
            found
                .generations()
                .filter(copy -> newest.continues(copy) || copy.continues(newest))
                .toList());
    try {
      read(ids, items -> items.forEach(item -> withEarlierBody(item, sources).ifPresent(receiver)));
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

  void list(IdSet into) {
    List<SavedObjects> sources = openSound(holders);
    try {
      for (long next = 0; next >= 0; ) {
        long from = next;
        next = fromAny(sources, "its ids", it -> it.list(from, tid, into::add));
      }
    } catch (Unreadable e) {
      reportOrphansLeftOut(e);
    } finally {
      sources.forEach(SavedObjects::close);
    }
  }

  void readRefs(IdSet ids, BiConsumer<Long, long[]> receiver) {
    List<SavedObjects> sources = openSound(holders);
    try {
      ids.forEach(
          id -> {
            try {
              receiver.accept(id, fromAny(sources, "object " + id, it -> it.refs(id, tid)));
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
                .formatted(partition, e.getMessage())));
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

  private <S, T> T fromAny(List<S> sources, String what, Function<S, T> read) {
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
}
