package winnow.collector.reading;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.LinkChunks;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * One request's pass over a partition's rows, in a fiber. It gives way to the loop as it goes, so
 * rows may come from several positions, all at or past the viewpoint's.
 */
public final class Reading {
  private static final long SLICE_NANOS = 1_500_000;

  private static final int LINKS_AS_A_ROW = 8;

  private final Replica replica;
  private final Index index;
  private final CollectorTuning.Paging paging;
  private final Viewpoint view;
  private final LongAdder rowsRead;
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
  }

  /**
   * The object's row, or null if it is reclaimed or its row is missing. Nothing waits between
   * reading and returning.
   *
   * <p>A sweep that ignores uses walks on from rows that are newer than its position, to objects
   * that this copy may not have heard of. Only for the others is a missing row an alarm.
   */
  public @Nullable Row find(long id) {
    Row row = findIfAnalysed(id);
    if (row == null && !isReclaimed(id) && view.horizon() <= view.position()) {
      index
          .alarm()
          .raise("index_rows_missing", "a sweep met object " + id + ", which has no index row");
    }
    return row;
  }

  /**
   * Like {@link #find}, where a missing row is no alarm. A wide row's references are read later
   * than the row, so they may name an object that this copy has yet to hear of.
   */
  public @Nullable Row findIfAnalysed(long id) {
    spend(1);
    return isReclaimed(id) ? null : read(id);
  }

  /** Like {@link #find}, but throws {@link Unavailable} if the row is missing. */
  public @Nullable Row living(long id) {
    Row row = find(id);
    if (row == null && !isReclaimed(id)) {
      throw new Unavailable("object " + id + " has no index row and is not reclaimed");
    }
    return row;
  }

  public boolean isReclaimed(long id) {
    return replica.reclaimed().contains(id);
  }

  /** A reclaimed object's row, or null if it is purged. */
  public @Nullable Row dead(long id) {
    spend(1);
    return read(id);
  }

  /** May wait, if the row is wide. */
  public void referrers(Row row, LongConsumer visitor) {
    visit(index.referrers(), row.id(), row.referrers(), visitor);
  }

  /** May wait, if the row is wide. */
  public void referents(Row row, LongConsumer visitor) {
    visit(index.referents(), row.id(), row.referents(), visitor);
  }

  /** Whether it has read as many references of wide rows as one request may. */
  public boolean hasReadManyLinks() {
    return linksRead >= index.limits().followLinks();
  }

  private @Nullable Row read(long id) {
    rowsRead.increment();
    return index.row(id);
  }

  private void visit(LinkChunks chunks, long owner, Links links, LongConsumer visitor) {
    if (links.isWhole()) {
      visitAll(links.inline(), visitor);
      return;
    }
    chunks.forEachPage(
        owner,
        links,
        page -> {
          visitAll(page, visitor);
          linksRead += page.length;
          spend(page.length / LINKS_AS_A_ROW);
        });
  }

  private static void visitAll(long[] ids, LongConsumer visitor) {
    for (long id : ids) {
      visitor.accept(id);
    }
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
    if (view.background()) {
      replica.pace(replica.time().clockMs() - view.dueMs());
    } else {
      replica.loop().giveWay();
    }
    sliceBegan = replica.loop().nanos();
  }
}
