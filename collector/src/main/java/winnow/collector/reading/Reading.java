package winnow.collector.reading;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.LinkChunks;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.index.past.PastLinks;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.runtime.Unavailable;

/**
 * One request's pass over a partition's rows, in a fiber. It gives way to the loop as it goes, so
 * rows may come from several positions, all at or past the viewpoint's.
 */
public final class Reading {
  private static final long SLICE_NANOS = 1_500_000;

  private static final int LINKS_AS_A_ROW = 8;
  private static final IdSet NOTHING = new IdSet();

  private final Replica replica;
  private final Index index;
  private final CollectorTuning.Paging paging;
  private final Viewpoint view;
  private final LongAdder rowsRead;
  private Runnable rest;
  private IdSet expected = NOTHING;
  private @Nullable RowsAhead ahead;
  private long linksRead;
  private int work;
  private int checks;
  private long sliceBegan;

  /** Waits for the viewpoint's position. Rows are counted as a sweep's. */
  public Reading(Replica replica, Index index, Viewpoint view) {
    this(replica, index, view, "index_rows_read");
  }

  public Reading(Replica replica, Index index, Viewpoint view, String counter) {
    this.replica = replica;
    this.index = index;
    paging = index.limits().paging();
    this.view = view;
    rowsRead = replica.counters().get(counter);
    replica.awaitPosition(view.position());
    index.alarm().requireSilent();
    sliceBegan = replica.loop().nanos();
    rest =
        view.background()
            ? () -> replica.pace(replica.time().clockMs() - view.dueMs())
            : replica.loop()::giveWay;
    if (view.background() && replica.isBehind()) {
      // Many short requests would each have a slice for nothing, and leave the log no time.
      work = paging.clockRows();
      sliceBegan -= SLICE_NANOS;
    }
  }

  /** Has it wait in this way between its slices, whatever the viewpoint says. */
  public Reading pacedBy(Runnable pace) {
    rest = pace;
    return this;
  }

  /** Says that these rows will be read next, in their order, so that cold ones come in batches. */
  public Reading expecting(IdSet ids) {
    expected = ids;
    ahead = index.ahead().over(ids);
    return this;
  }

  /** The same, for ids that are worth gathering only if the table is cold. */
  public Reading expecting(LongStream ids) {
    return replica.rows().isCold()
        ? expecting(ids.collect(IdSet::new, IdSet::add, IdSet::addAll))
        : this;
  }

  /**
   * The object's row with its mark, or null if it {@link #isGone is gone} or its row is missing.
   * Nothing waits between reading and returning.
   */
  public @Nullable Row find(long id) {
    Row row = findIfAnalysed(id);
    if (row == null && !isGone(id)) {
      index
          .alarm()
          .raise("index_rows_missing", "a search met object " + id + ", which has no index row");
    }
    return row;
  }

  /**
   * Like {@link #find}, where a missing row is no alarm. A wide row's references are read later
   * than the row, so they may name an object that this copy has yet to hear of.
   */
  public @Nullable Row findIfAnalysed(long id) {
    spendOn(id);
    Row row = !view.judges() && isReclaimed(id) ? null : readForLens(id);
    return row == null || !isShown(row) ? null : throughLens(row);
  }

  /** Like {@link #find}, but throws {@link Unavailable} if the row is missing. */
  public @Nullable Row living(long id) {
    Row row = find(id);
    if (row == null && !isGone(id)) {
      throw new Unavailable("object " + id + " has no index row and is not reclaimed");
    }
    return row;
  }

  /**
   * Whether the object is reclaimed, or is one that the lens leaves out. In the past, a reclaimed
   * object is there until its row is purged.
   */
  public boolean isGone(long id) {
    Row row = view.judges() ? index.row(id) : null;
    return row == null ? isReclaimed(id) : !isShown(row);
  }

  /** Whether the row has a mark, once the pieces of the lens's attempt have taken effect. */
  public boolean isMarked(Row row) {
    return index
        .marks()
        .drafts()
        .of(view.lens().attempt())
        .detaches(row.id(), !index.marks().of(row).isNone());
  }

  /** One page of the object's references as the lens shows them, which must be of the past. */
  public PastLinks.Page page(long id, boolean ofReferrers, long from, int limit) {
    spend(1 + limit / LINKS_AS_A_ROW);
    index.ahead().rows(id);
    readAhead(ofReferrers, id, from, limit);
    rowsRead.increment();
    return pageNow(id, ofReferrers, from, limit);
  }

  private PastLinks.Page pageNow(long id, boolean ofReferrers, long from, int limit) {
    Row row = readyForLens(id);
    if (row == null) {
      throw new Unavailable("object " + id + " was purged while its references were read");
    }
    return past(row).page(ofReferrers, from, limit);
  }

  /**
   * The row as it is now, or null if there is none. Until the caller waits, the index knows what
   * the commits after a TID did to it.
   */
  public @Nullable Row since(long id, long tid) {
    spendOn(id);
    rowsRead.increment();
    return withKnownPast(id, tid);
  }

  /** Like {@link #since}, for a row that it has read before, and which is in memory. */
  public @Nullable Row again(long id, long tid) {
    return withKnownPast(id, tid);
  }

  /**
   * The object's references as the judge last left them, or null if it has no row. Unlike a lens,
   * this moves on with each verdict.
   */
  public @Nullable PastLinks asJudged(long id) {
    Row row = since(id, index.marks().judgedOrBase());
    return row == null ? null : new PastLinks(index, row, index.marks().judgedOrBase(), false);
  }

  /** For a row of {@link #asJudged}. If it is wide, each page is read as of the verdict then. */
  public void referentsAsJudged(Row row, LongConsumer visitor) {
    if (row.referents().isWhole()) {
      visitAll(row.referents().inline(), visitor);
      return;
    }
    for (long from = 0; from >= 0; ) {
      spend(paging.linkIds() / LINKS_AS_A_ROW);
      readAhead(false, row.id(), from, paging.linkIds());
      PastLinks judged = asJudged(row.id());
      if (judged == null) {
        return;
      }
      PastLinks.Page page = judged.page(false, from, paging.linkIds());
      visitAll(page.ids(), visitor);
      from = page.next();
    }
  }

  /** Throws {@link Unavailable} if the judge has passed the lens's commit. */
  public void requireDates() {
    if (view.judges() && index.marks().judged().through() > view.lens().asOf()) {
      throw new Unavailable("commit " + view.lens().asOf() + " has been judged meanwhile");
    }
  }

  /** An object keeps the rank that it was created with until its commit has been judged. */
  private boolean isShown(Row row) {
    return !view.judges()
        || (row.rank().major() <= view.lens().asOf() && view.lens().shows(isMarked(row)));
  }

  private boolean isReclaimed(long id) {
    return replica.reclaimed().contains(id);
  }

  /**
   * A stored row with its mark, as the lens shows it. If it was used after the lens's commit, it
   * must have just been read by {@link #since}.
   */
  public Row throughLens(Row stored) {
    Row row = stored.withMark(index.marks().of(stored));
    return view.judges() && (row.used() > view.lens().asOf() || isPinned(row.id()))
        ? past(row).row()
        : row;
  }

  private PastLinks past(Row present) {
    return new PastLinks(index, present, view.lens().asOf(), isPinned(present.id()));
  }

  /** Only a search of one commit sees pins. One of a batch applies them itself. */
  private boolean isPinned(long id) {
    if (view.lens().side() == Lens.Side.PAST) {
      return false;
    }
    for (JudgeRecord.Pin pin : index.marks().judged().pins()) {
      if (pin.id() == id && pin.holdsAt(view.lens().asOf())) {
        return true;
      }
    }
    return false;
  }

  /** Like {@link #findIfAnalysed}, but null only if there is no row. */
  public @Nullable Row dead(long id) {
    spendOn(id);
    Row row = readForLens(id);
    return row == null ? null : throughLens(row);
  }

  /** The row as it is now, whatever the lens; null if there is none. */
  public @Nullable Row stored(long id) {
    spendOn(id);
    return read(id);
  }

  /** May wait, if the row is wide. */
  public void referrers(Row row, LongConsumer visitor) {
    visit(true, row.id(), row.referrers(), visitor);
  }

  /** May wait, if the row is wide. */
  public void referents(Row row, LongConsumer visitor) {
    visit(false, row.id(), row.referents(), visitor);
  }

  /** Whether it has read as many references of wide rows as one request may. */
  public boolean hasReadManyLinks() {
    return linksRead >= index.limits().followLinks();
  }

  private @Nullable Row read(long id) {
    requireDates();
    rowsRead.increment();
    return index.row(id);
  }

  private @Nullable Row readForLens(long id) {
    rowsRead.increment();
    return readyForLens(id);
  }

  private @Nullable Row readyForLens(long id) {
    if (!view.judges()) {
      return index.row(id);
    }
    index.past().extendTo(view.lens().asOf());
    return withKnownPast(id, view.lens().asOf());
  }

  private @Nullable Row withKnownPast(long id, long tid) {
    while (true) {
      requireDates();
      Row row = index.row(id);
      if (row == null || row.used() <= tid || index.past().knows(row.used())) {
        return row;
      }
      index.awaitPast(row.used());
    }
  }

  private void visit(boolean ofReferrers, long owner, Links links, LongConsumer visitor) {
    if (links.isWhole()) {
      visitAll(links.inline(), visitor);
      return;
    }
    Consumer<long[]> visitPage =
        page -> {
          visitAll(page, visitor);
          linksRead += page.length;
          spend(page.length / LINKS_AS_A_ROW);
        };
    LongConsumer beforePage = from -> readAhead(ofReferrers, owner, from, paging.linkIds());
    if (!view.judges()) {
      (ofReferrers ? index.referrers() : index.referents())
          .forEachPage(owner, links, beforePage, visitPage);
      return;
    }
    for (long from = 0; from >= 0; ) {
      beforePage.accept(from);
      PastLinks.Page page = pageNow(owner, ofReferrers, from, paging.linkIds());
      visitPage.accept(page.ids());
      from = page.next();
    }
  }

  private static void visitAll(long[] ids, LongConsumer visitor) {
    for (long id : ids) {
      visitor.accept(id);
    }
  }

  private void spendOn(long id) {
    spend(1);
    if (!index.ahead().mayMiss(id)) {
      return;
    }
    long began = replica.loop().nanos();
    if (ahead != null && expected.contains(id)) {
      ahead.reach(id);
    } else {
      index.ahead().rows(id);
    }
    // Others have run meanwhile, so this is no part of the slice.
    sliceBegan += replica.loop().nanos() - began;
  }

  /** In a fiber: brings a page of a wide row's references into memory. */
  private void readAhead(boolean ofReferrers, long owner, long from, int limit) {
    LinkChunks chunks = ofReferrers ? index.referrers() : index.referents();
    replica.rows().readAhead(() -> chunks.spilled(owner, from, limit));
  }

  private void spend(int rows) {
    work += rows;
    if (work < paging.clockRows()) {
      return;
    }
    work = 0;
    if (++checks % paging.sliceChecks() != 0 && replica.loop().nanos() - sliceBegan < SLICE_NANOS) {
      return;
    }
    rest.run();
    sliceBegan = replica.loop().nanos();
  }
}
