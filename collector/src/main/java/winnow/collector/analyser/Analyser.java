package winnow.collector.analyser;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.LogRecord;
import winnow.replica.ReplicaKind;

/** Divides the log's records among the index partitions. A pure function of each record. */
public final class Analyser {
  private Analyser() {}

  public static void split(LogRecord record, int partitions, ReplicaKind.Shares<Share> shares) {
    switch (record) {
      case Commit commit ->
          byPartition(CommitAnalysis.of(commit), Use::id, partitions)
              .forEach((partition, uses) -> shares.add(partition, new Share.Uses(uses)));
      case CollectorRecord.Suspect suspect ->
          suspect
              .ids()
              .byPartition(partitions)
              .forEach((partition, ids) -> shares.add(partition, new Share.Suspects(ids)));
      case CollectorRecord.Release release -> splitRelease(release, partitions, shares);
      case CollectorRecord.Cursor cursor ->
          shares.add(cursor.partition(), new Share.Settled(cursor.position()));
      default -> throw new IllegalArgumentException("the index has no share of " + record);
    }
  }

  private static void splitRelease(
      CollectorRecord.Release release, int partitions, ReplicaKind.Shares<Share> shares) {
    Map<Integer, List<CollectorRecord.Released>> references =
        byPartition(release.references(), CollectorRecord.Released::survivor, partitions);
    Map<Integer, IdSet> purged = IdSet.of(release.purged()).byPartition(partitions);
    purged.keySet().forEach(partition -> references.putIfAbsent(partition, List.of()));
    references.forEach(
        (partition, released) -> {
          long[] batches = purged.getOrDefault(partition, new IdSet()).toArray();
          shares.add(partition, new Share.Releases(released, batches));
        });
  }

  private static <T> Map<Integer, List<T>> byPartition(
      List<T> items, ToLongFunction<T> id, int partitions) {
    Map<Integer, List<T>> groups = new TreeMap<>();
    for (T item : items) {
      int partition = Ids.partition(id.applyAsLong(item), partitions);
      groups.computeIfAbsent(partition, _ -> new ArrayList<>()).add(item);
    }
    return groups;
  }
}
