package winnow.collector.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.collector.index.dead.ParkedReleases;
import winnow.collector.index.trash.Trash;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.view.IndexView;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.runtime.KeyValueReader;

/** An index partition as a checkpoint holds it. */
public final class FrozenIndex implements IndexView {
  private final KeyValueReader stored;
  private final Reclaimed reclaimed;
  private final LinkChunks referents;
  private final LinkChunks referrers;

  public FrozenIndex(Replica.Checkpoint checkpoint, CollectorTuning limits) {
    stored = checkpoint.rows();
    reclaimed = checkpoint.reclaimed();
    referents = new LinkChunks(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkChunks(stored, LinkChunks.REFERRERS, limits);
  }

  /** Blocks. Such a table is never read: the index is built again. */
  public static boolean isOfOldFormat(KeyValueReader table) {
    return IndexHeader.isOfOldFormat(table);
  }

  @Override
  public List<IndexView.Row> scan(long from, int limit) {
    List<IndexView.Row> found = new ArrayList<>();
    long refs = 0;
    for (var row : RowTable.scan(stored, from, limit)) {
      long id = row.id();
      Referrers in = visitor -> referrers.forEach(id, row.referrers(), visitor);
      long[] out = referents.list(id, row.referents(), 0, Integer.MAX_VALUE);
      boolean dead = reclaimed.contains(id);
      Rank rank = dead || id == Ids.ROOT ? Rank.BOTTOM : row.rank();
      found.add(
          new IndexView.Row(
              id,
              dead,
              row.size(),
              rank,
              row.used(),
              row.mark().commit(),
              row.hints().support(),
              out,
              in));
      refs += out.length;
      if (refs >= SCAN_REFS) {
        break;
      }
    }
    return found;
  }

  @Override
  public IdSet queued() {
    return CandidateQueue.queued(stored);
  }

  @Override
  public void forEachParked(Consumer<CollectorRecord.Released> visitor) {
    ParkedReleases.forEachIn(stored, (releases, _) -> releases.forEach(visitor));
  }

  @Override
  public Judged judged() {
    return Marks.judgedIn(stored);
  }

  @Override
  public IdSet largeDetaches() {
    IdSet ids = new IdSet();
    new Trash(stored).large().forEach(detach -> ids.addAll(detach.ids()));
    return ids.without(reclaimed.among(ids));
  }
}
