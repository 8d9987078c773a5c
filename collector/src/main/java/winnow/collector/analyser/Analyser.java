package winnow.collector.analyser;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
      case Commit commit -> CommitAnalysis.split(commit, partitions, shares);
      case CollectorRecord.Suspect suspect ->
          suspect
              .ids()
              .byPartition(partitions)
              .forEach((partition, ids) -> shares.add(partition, new Share.Suspects(ids)));
      case CollectorRecord.Release release -> splitRelease(release, partitions, shares);
      case CollectorRecord.Cursor cursor ->
          shares.add(cursor.partition(), new Share.Settled(cursor.position(), cursor.after()));
      case CollectorRecord.Rerank(long position, List<CollectorRecord.Lowered> lines, _) ->
          byPartition(lines, CollectorRecord.Lowered::id, partitions)
              .forEach((partition, own) -> shares.add(partition, new Share.Reranks(position, own)));
      case CollectorRecord.StartRanks(long position) ->
          IntStream.range(0, partitions)
              .forEach(partition -> shares.add(partition, new Share.RanksStarted(position)));
      default -> throw new IllegalArgumentException("the index has no share of " + record);
    }
  }

  private static <T> Map<Integer, List<T>> byPartition(
      List<T> items, ToLongFunction<T> id, int partitions) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> Ids.partition(id.applyAsLong(item), partitions),
                TreeMap::new,
                Collectors.toList()));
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
          shares.add(partition, new Share.Releases(released, batches, release.due()));
        });
  }
}
