package winnow.store.objects.runs;

import java.util.ArrayDeque;
import java.util.List;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;

/**
 * The runs of versions that wait for the same floor, so they go oldest first. The newest versions
 * gather in an {@link OpenRun}, of which each save appends the new part to a journal. A full one is
 * sorted into a {@link SealedRun}. Pruning only raises a TID that hides versions, and a run is
 * removed once all of it is hidden. The open run sheds them once they are half of it.
 */
final class RunSeries {
  // A key has the series, one of these, and the number of a row or a run.
  private static final long PRUNED = 0;
  private static final long JOURNAL = 1;
  static final long HEADS = 2;
  static final long PAGES = 3;

  private final long series;
  private final ArrayDeque<SealedRun> sealed = new ArrayDeque<>();
  private long sealedBytes;
  private long nextRun;
  private OpenRun open = new OpenRun();

  /** The journal's rows have the numbers from the first up to the end, and so many versions. */
  private long journalFirst;

  private long journalEnd;
  private int journalled;
  private long prunedThrough;
  private long savedPrunedThrough;

  RunSeries(KeyValueReader table, long series) {
    this.series = series;
    try (KeyValueReader.Scan scan = table.scan(key(PRUNED, 0), key(PAGES, 0))) {
      while (scan.next()) {
        long sort = Keys.number(scan.key(), 1);
        long number = Keys.number(scan.key(), 2);
        if (sort == PRUNED) {
          prunedThrough = new Decoder(scan.value()).number();
        } else if (sort == JOURNAL) {
          replay(number, new VersionPage(scan.value()));
        } else {
          hold(new SealedRun(series, number, scan.value()));
        }
      }
    }
    savedPrunedThrough = prunedThrough;
  }

  OpenRun open() {
    return open;
  }

  int sealedRuns() {
    return sealed.size();
  }

  long sealedBytes() {
    return sealedBytes;
  }

  /** Whether a version that this TID replaced would keep the order, and would show. */
  boolean mayTake(long tid) {
    return tid > prunedThrough
        && tid >= open.lastTid()
        && (sealed.isEmpty() || tid >= sealed.getLast().lastTid());
  }

  /** Adds a cursor for each run that may have something in the range. */
  void addCursors(KeyValueReader table, Place from, Place to, List<Cursor> cursors) {
    for (SealedRun run : sealed) {
      run.cursor(table, from, to, prunedThrough).ifPresent(cursors::add);
    }
    open.cursor(from, to, prunedThrough).ifPresent(cursors::add);
  }

  void seal(Rows rows, int versionsAPage) {
    hold(SealedRun.write(rows, series, nextRun, open, versionsAPage));
    dropOpenRun(rows);
  }

  void prune(Rows rows, long tid) {
    prunedThrough = Math.max(prunedThrough, tid);
    while (!sealed.isEmpty() && sealed.getFirst().lastTid() <= prunedThrough) {
      sealedBytes -= sealed.getFirst().bytes();
      sealed.removeFirst().remove(rows);
    }
    if (open.count() > 0 && open.lastTid() <= prunedThrough) {
      dropOpenRun(rows);
    }
  }

  void flush(Rows rows) {
    // A trickle of writes would take weeks to fill a run, and keep its hidden references so long.
    if (open.isHalfThrough(prunedThrough)) {
      OpenRun shown = open.after(prunedThrough);
      dropOpenRun(rows);
      open = shown;
    }
    if (journalled < open.count()) {
      rows.put(key(JOURNAL, journalEnd++), open.page(journalled, open.count(), at -> at));
      journalled = open.count();
    }
    long worthSaving = sealed.isEmpty() && open.count() == 0 ? 0 : prunedThrough;
    if (worthSaving == 0 && savedPrunedThrough != 0) {
      rows.delete(key(PRUNED, 0));
    } else if (worthSaving != savedPrunedThrough) {
      rows.put(key(PRUNED, 0), new Encoder().number(worthSaving).toArray());
    }
    savedPrunedThrough = worthSaving;
  }

  private void dropOpenRun(Rows rows) {
    while (journalFirst < journalEnd) {
      rows.delete(key(JOURNAL, journalFirst++));
    }
    journalled = 0;
    open = new OpenRun();
  }

  private void replay(long number, VersionPage page) {
    journalFirst = journalled == 0 ? number : journalFirst;
    journalEnd = number + 1;
    while (page.next()) {
      open.add(page.id(), page.tid(), page.row());
    }
    journalled = open.count();
  }

  private void hold(SealedRun run) {
    sealed.add(run);
    sealedBytes += run.bytes();
    nextRun = run.number() + 1;
  }

  private byte[] key(long sort, long number) {
    return Keys.of(Kinds.VERSION_RUNS, series, sort, number);
  }
}
