package winnow.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.model.IdSet;
import winnow.replica.DatabaseIdentity;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.store.SavedObjects;

/**
 * What the folders of stopped stores hold of one partition.
 *
 * @param sound the copies of the chosen history, newest first
 * @param spares all other generations: old, unfinished, or passed over
 */
record FoundCopies(List<SavedCopy> sound, List<SavedCopy> spares) {
  private static final int SAMPLE_BLOCKS = 256;
  private static final Comparator<SavedCopy> NEWEST_FIRST =
      Comparator.comparingLong(SavedCopy::position).reversed();

  /** One for each partition, in their order. */
  static List<FoundCopies> in(List<Disk> stores, Consumer<Damaged> onDamage) {
    List<SavedCopy> opened = new ArrayList<>(open(stores, onDamage));
    List<SavedCopy> chosen = List.copyOf(opened);
    if (!SavedHistories.shareASnapshot(chosen)) {
      List<SavedCopy> earliest =
          chosen.stream().map(copy -> earliestBeside(copy, opened)).sorted(NEWEST_FIRST).toList();
      if (SavedHistories.shareASnapshot(earliest)) {
        onDamage.accept(
            new Damaged(
                "the stores had replaced only some partitions, as after a forced recovery, so their earlier copies are read. The commits of the new copies are left out"));
        chosen = earliest;
      }
    }
    return byPartition(SavedHistories.chooseOne(chosen, stores, onDamage), stores).stream()
        .map(own -> new FoundCopies(own, sparesBeside(own, stores, opened)))
        .toList();
  }

  /** The oldest whole generation on the copy's disk. All that it opens join {@code opened}. */
  private static SavedCopy earliestBeside(SavedCopy copy, List<SavedCopy> opened) {
    List<SavedCopy> generations = SavedCopy.generations(copy.disk(), copy.partition(), opened);
    opened.addAll(generations);
    return generations.reversed().stream().filter(SavedCopy::whole).findFirst().orElse(copy);
  }

  SavedCopy newest() {
    return sound.getFirst();
  }

  /** One that stopped a moment before the snapshot still has nearly every body. */
  Stream<SavedCopy> generations() {
    return Stream.concat(sound.stream(), spares.stream());
  }

  FoundCopies passingOver(SavedCopy damaged) {
    return new FoundCopies(
        sound.stream().filter(copy -> !copy.equals(damaged)).toList(),
        Stream.concat(spares.stream(), Stream.of(damaged)).toList());
  }

  private static List<SavedCopy> open(List<Disk> stores, Consumer<Damaged> onDamage) {
    if (stores.stream().flatMap(DatabaseIdentity::founded).distinct().count() > 1) {
      throw new TransferFailure(
          "these stores belong to different databases; leave out any that was started empty after the ledger was lost");
    }
    return stores.stream()
        .flatMap(disk -> SavedCopy.openAll(disk, onDamage).stream())
        .sorted(NEWEST_FIRST)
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
      sample.addAll(copy.reclaimed().from(0, SAMPLE_BLOCKS));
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

  private static List<SavedCopy> ofPartition(List<SavedCopy> all, int partition) {
    List<SavedCopy> own = all.stream().filter(copy -> copy.partition() == partition).toList();
    if (own.isEmpty()) {
      throw new TransferFailure(
          "no folder has a sound copy of partition " + partition + "; give every store's folder");
    }
    return own;
  }
}
