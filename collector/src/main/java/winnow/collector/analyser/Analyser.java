package winnow.collector.analyser;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.GraphChange;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.ReleasedPairs;
import winnow.model.log.Replayed;
import winnow.model.log.SweepRecord;
import winnow.replica.ReplicaKind;

/** Divides the log's records among the index partitions. A pure function of each record. */
public final class Analyser {
  private Analyser() {}

  public static void split(LogRecord record, int partitions, ReplicaKind.Shares<Share> shares) {
    switch (record) {
      case Commit commit -> split(commit.graph(), partitions, shares);
      case CommitPart _, Replayed _ -> {}
      case CollectorRecord.Suspect suspect ->
          suspect
              .ids()
              .byPartition(partitions)
              .forEach((partition, ids) -> shares.add(partition, new Share.Suspects(ids)));
      case CollectorRecord.Release release -> splitRelease(release, partitions, shares);
      case CollectorRecord.Cursor cursor ->
          shares.add(cursor.partition(), new Share.Settled(cursor.position(), cursor.after()));
      case CollectorRecord.Rerank(
              long position,
              List<CollectorRecord.Lowered> lines,
              long horizon,
              _) ->
          byPartition(lines, CollectorRecord.Lowered::id, partitions)
              .forEach(
                  (partition, own) ->
                      shares.add(partition, new Share.Reranks(position, horizon, own)));
      case JudgeRecord.Verdict verdict -> splitVerdict(verdict, partitions, shares);
      case JudgeRecord.Piece piece -> splitPiece(piece, partitions, shares);
      case CollectorRecord.StartRanks _ -> {}
      default -> throw new IllegalArgumentException("the index has no share of " + record);
    }
  }

  /** For one whole commit. */
  public static void split(GraphChange commit, int partitions, ReplicaKind.Shares<Share> shares) {
    CommitAnalysis.split(commit, partitions, shares);
  }

  /**
   * Whether the order of the commit's writes may decide the rank or the support of any of these
   * objects. That takes several ways into objects that it creates, and links to no older one.
   */
  public static boolean ranksDependOnOrder(GraphChange commit, LongPredicate ids) {
    return CommitAnalysis.ranksDependOnOrder(commit, ids);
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
    boolean keepsPairs = shares.schema() >= 6;
    Map<Integer, List<CollectorRecord.Released>> references =
        byPartition(
            keepsPairs ? release.references() : release.all(),
            CollectorRecord.Released::survivor,
            partitions);
    Map<Integer, ReleasedPairs> pairs =
        keepsPairs ? release.pairs().byPartition(partitions) : Map.of();
    pairs.keySet().forEach(partition -> references.putIfAbsent(partition, List.of()));
    Map<Integer, IdSet> purged = IdSet.of(release.purged()).byPartition(partitions);
    purged.keySet().forEach(partition -> references.putIfAbsent(partition, List.of()));
    references.forEach(
        (partition, released) -> {
          long[] batches = purged.getOrDefault(partition, new IdSet()).toArray();
          ReleasedPairs own = pairs.getOrDefault(partition, ReleasedPairs.NONE);
          shares.add(partition, new Share.Releases(released, batches, release.due(), own));
        });
  }

  /** Every partition hears of every verdict, since each follows their chain. */
  private static void splitVerdict(
      JudgeRecord.Verdict verdict, int partitions, ReplicaKind.Shares<Share> shares) {
    Map<Integer, List<JudgeRecord.Orphans>> orphans = new HashMap<>();
    for (JudgeRecord.Orphans all : verdict.orphans()) {
      all.ids()
          .byPartition(partitions)
          .forEach(
              (partition, own) ->
                  orphans
                      .computeIfAbsent(partition, _ -> new ArrayList<>())
                      .add(new JudgeRecord.Orphans(all.commit(), all.top(), own)));
    }
    Map<Long, JudgeRecord.Size> sizes = Maps.uniqueIndex(verdict.sizes(), JudgeRecord.Size::commit);
    Map<Integer, IdSet> revived = verdict.revived().byPartition(partitions);
    var lines = byPartition(verdict.lines(), CollectorRecord.Lowered::id, partitions);
    var searched =
        verdict.searched().stream().collect(Collectors.groupingBy(SweepRecord.Searched::partition));
    for (int partition = 0; partition < partitions; partition++) {
      List<JudgeRecord.Orphans> own = orphans.getOrDefault(partition, List.of());
      List<JudgeRecord.Size> ownSizes =
          verdict.attempt() != 0
              ? verdict.sizes()
              : own.stream().map(JudgeRecord.Orphans::commit).distinct().map(sizes::get).toList();
      shares.add(
          partition,
          new Share.Judgement(
              new JudgeRecord.Verdict(
                  verdict.after(),
                  verdict.result(),
                  verdict.attempt(),
                  ownSizes,
                  own,
                  revived.getOrDefault(partition, new IdSet()),
                  lines.getOrDefault(partition, List.of()),
                  verdict.ofBuild().shareOf(partition, partitions),
                  verdict.raises(),
                  searched.getOrDefault(partition, List.of()))));
    }
  }

  private static void splitPiece(
      JudgeRecord.Piece piece, int partitions, ReplicaKind.Shares<Share> shares) {
    JudgeRecord.Orphans all = piece.orphans();
    Map<Integer, IdSet> orphans = all.ids().byPartition(partitions);
    Map<Integer, IdSet> revived = piece.revived().byPartition(partitions);
    for (int partition : Sets.union(orphans.keySet(), revived.keySet())) {
      var own =
          new JudgeRecord.Orphans(
              all.commit(), all.top(), orphans.getOrDefault(partition, new IdSet()));
      shares.add(
          partition,
          new Share.Judgement(
              new JudgeRecord.Piece(
                  piece.attempt(),
                  own,
                  revived.getOrDefault(partition, new IdSet()),
                  piece.searched().stream()
                      .filter(copy -> copy.partition() == partition)
                      .toList())));
    }
  }
}
