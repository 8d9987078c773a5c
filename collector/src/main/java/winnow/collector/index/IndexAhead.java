package winnow.collector.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import winnow.collector.analyser.Share;
import winnow.collector.analyser.Use;
import winnow.collector.index.block.BlockStore;
import winnow.collector.index.trash.Drafts;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.replica.RowsAhead;

/**
 * Brings the index's blocks into memory before they are needed, while the table is cold. Methods
 * that wait say so, and anything may change meanwhile.
 */
public final class IndexAhead {
  /** More for one batch of records would push the first out of the caches. */
  private static final int MOST_READS = 4_096;

  /** New references gather in their row, but a dropped one is taken out of its chunk. */
  private record Drop(boolean isReferrer, long owner, long id) {}

  private final Rows stored;
  private final RowTable rows;
  private final RowLinks links;
  private final Index index;
  private final LongConsumer[] lookUps;

  IndexAhead(Replica replica, RowTable rows, RowLinks links, Index index) {
    this.links = links;
    this.rows = rows;
    this.index = index;
    stored = replica.rows();
    BlockStore blocks = rows.store();
    lookUps =
        new LongConsumer[] {
          unlessCached(blocks::touchBase),
          unlessCached(blocks::touchDelta),
          id -> replica.reclaimed().isFolded(id)
        };
  }

  /** Whether reading this row at once might stop the loop. */
  public boolean mayMiss(long id) {
    return stored.isCold() && !rows.isCached(id);
  }

  /** In a fiber. */
  public void rows(long... ids) {
    if (stored.isCold()) {
      stored.readAhead(ids, lookUps);
    }
  }

  /** In a fiber: the rows of about so many of the lowest ids. */
  public void first(IdSet ids, int count) {
    if (stored.isCold()) {
      readStretch(over(ids.slice(0, count, count)).oneOfEachRow(ids.next(0), count));
    }
  }

  /** For a pass over the rows of these ids. */
  public RowsAhead over(IdSet ids) {
    return new RowsAhead(this::readStretch, stored, ids::next, rows.store()::boundOf);
  }

  /** For a pass over all blocks. */
  public RowsAhead overAll() {
    return new RowsAhead(this::readStretch, stored, id -> id, rows.store()::boundOf);
  }

  /** In a fiber. The ids ascend, and each is in a block of its own. */
  private void readStretch(long[] ids) {
    rows.store().readAheadIfDense(LongStream.of(ids).filter(id -> !rows.isCached(id)).toArray());
    rows(ids);
  }

  /** Work for a fiber, which reads what applying these records will. */
  public Runnable forRecords(List<Share> shares, IdSet dying) {
    IdSet ids = dying.copy();
    List<Drop> drops = new ArrayList<>();
    shares.forEach(share -> gather(share, ids, drops));
    long[] oneOfEachBlock = over(ids).oneOfEachRow(ids.next(0), MOST_READS);
    return () -> {
      rows(oneOfEachBlock);
      stored.readAhead(LongStream.range(0, drops.size()).toArray(), i -> touch(drops.get((int) i)));
    };
  }

  private void gather(Share share, IdSet ids, List<Drop> drops) {
    switch (share) {
      case Share.Uses commit -> {
        for (Use use : commit.uses()) {
          ids.add(use.id());
          addDrops(false, use.id(), use.referents().dropped(), drops);
          addDrops(true, use.id(), use.referrers().dropped(), drops);
        }
      }
      case Share.Suspects suspects -> ids.addAll(suspects.ids());
      case Share.Releases releases ->
          LongStream.concat(
                  releases.references().stream().mapToLong(CollectorRecord.Released::survivor),
                  LongStream.of(releases.pairs().survivors()))
              .filter(index.parking().readsAtOnce(releases.due()))
              .forEach(ids::add);
      case Share.Reranks reranks -> reranks.lines().forEach(line -> ids.add(line.id()));
      case Share.Judgement(JudgeRecord.Verdict verdict) -> {
        verdict.lines().forEach(line -> ids.add(line.id()));
        verdict.orphans().forEach(orphans -> ids.addAll(orphans.ids()));
        ids.addAll(verdict.revived());
        addSmallDrafts(verdict, ids);
      }
      case Share.Judgement(JudgeRecord.Piece piece) -> addIfSmall(piece.orphans().ids(), ids);
      case Share.Judgement _, Share.Settled _ -> {}
    }
  }

  /** A large set is marked without its rows. */
  private void addSmallDrafts(JudgeRecord.Verdict verdict, IdSet ids) {
    Drafts.Draft draft = index.marks().drafts().of(verdict.attempt());
    verdict.sizes().stream()
        .flatMap(size -> draft.groups(size.commit()).stream())
        .forEach(group -> addIfSmall(group.ids(), ids));
  }

  private void addIfSmall(IdSet orphans, IdSet ids) {
    if (orphans.size() <= index.limits().sweepCandidates()) {
      ids.addAll(orphans);
    }
  }

  private static void addDrops(boolean areReferrers, long owner, long[] ids, List<Drop> drops) {
    for (int i = 0; i < ids.length && drops.size() < MOST_READS; i++) {
      drops.add(new Drop(areReferrers, owner, ids[i]));
    }
  }

  private void touch(Drop drop) {
    Row row = rows.peek(drop.owner());
    if (row != null && !(row.referents().isWhole() && row.referrers().isWhole())) {
      links.touch(drop.owner(), drop.isReferrer(), drop.id());
    }
  }

  private LongConsumer unlessCached(LongConsumer touch) {
    return id -> {
      if (!rows.isCached(id)) {
        touch.accept(rows.store().boundOf(id));
      }
    };
  }
}
