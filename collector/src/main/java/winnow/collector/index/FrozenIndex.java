package winnow.collector.index;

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
  private static final Referrers NO_REFERRERS = _ -> {};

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
  public long scan(long from, int limit, Consumer<IndexView.Row> visitor) {
    var step =
        new Object() {
          long rows;
          long refs;
          long next = -1;
        };
    RowTable.scan(
        stored,
        from,
        row -> {
          IndexView.Row shown = show(row);
          visitor.accept(shown);
          step.refs += shown.referents().length;
          if (++step.rows == limit || step.refs >= SCAN_REFS) {
            step.next = row.id() + 1;
            return false;
          }
          return true;
        });
    return step.next;
  }

  private IndexView.Row show(winnow.collector.index.Row row) {
    long id = row.id();
    Links in = row.referrers();
    Links out = row.referents();
    boolean dead = reclaimed.contains(id);
    return new IndexView.Row(
        id,
        dead,
        row.size(),
        dead || id == Ids.ROOT ? Rank.BOTTOM : row.rank(),
        row.used(),
        row.mark().commit(),
        row.hints().support(),
        out.isWhole() ? out.inline() : referents.list(id, out, 0, Integer.MAX_VALUE),
        in.inline(),
        in.isWhole()
            ? NO_REFERRERS
            : visitor ->
                referrers.forEach(id, new Links(Links.NONE.inline(), in.spilled()), visitor));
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
