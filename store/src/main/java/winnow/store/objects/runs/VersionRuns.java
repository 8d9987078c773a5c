package winnow.store.objects.runs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.store.Kinds;

/**
 * Reads the rows of kind {@link Kinds#OLD_VERSIONS}, whether they are stored as such or in runs.
 *
 * <p>Those keys begin with an id, so as a row of the table each version is a scattered write, and
 * later a scattered deletion. So from cluster version 6 on, the small ones that the log replaces go
 * into a {@link RunSeries}: one for those that wait only for their window, and one for the others.
 *
 * <p>Runs take memory, and each makes a look-up a little slower. So there is a limit to them, which
 * a long pause or a long window may reach. Further versions get rows of their own.
 */
public final class VersionRuns implements KeyValueReader {
  private static final int LARGEST_ROW_BYTES = 256;

  /** Each open run may take one part in so many of the memory. */
  private static final int PARTS = 5;

  private final KeyValueReader table;
  private final RunSeries plain;
  private final RunSeries undoable;

  /** It reads the runs' heads and journals, which may be megabytes. */
  public VersionRuns(KeyValueReader table) {
    this.table = table;
    plain = new RunSeries(table, 0);
    undoable = new RunSeries(table, 1);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Place place = Place.of(key);
    try (Scan scan = scan(key, new Place(place.id(), place.tid() + 1).key())) {
      return scan.next() ? scan.value() : null;
    }
  }

  /** Both keys are those of versions, but {@code to} may also be the end of their kind. */
  @Override
  public Scan scan(byte[] from, byte[] to) {
    Place first = Place.of(from);
    Place end = Place.of(to);
    List<Cursor> runs = new ArrayList<>();
    plain.addCursors(table, first, end, runs);
    undoable.addCursors(table, first, end, runs);
    Scan ownRows = table.scan(from, to);
    return runs.isEmpty() ? ownRows : new MergedVersions(ownRows, runs, first, end);
  }

  /** Changes the runs, which must have been read from these rows. */
  public final class Editor {
    private final Rows rows;
    private final RunTuning tuning;
    private final LongSupplier memoryBytes;

    public Editor(Rows rows, RunTuning tuning, LongSupplier memoryBytes) {
      this.rows = rows;
      this.tuning = tuning;
      this.memoryBytes = memoryBytes;
    }

    /** Takes a version that the log has just replaced, unless it must have a row of its own. */
    public boolean tryAdd(long id, long tid, boolean isPlain, byte[] row) {
      RunSeries series = isPlain ? plain : undoable;
      if (row.length > LARGEST_ROW_BYTES || !series.mayTake(tid)) {
        return false;
      }
      long part = memoryBytes.getAsLong() / PARTS;
      if (series.open().count() >= tuning.versionsARun() || series.open().bytes() > part) {
        if (plain.sealedRuns() + undoable.sealedRuns() >= tuning.mostRuns()
            || plain.sealedBytes() + undoable.sealedBytes() > (PARTS - 2) * part) {
          return false;
        }
        series.seal(rows, tuning.versionsAPage());
      }
      series.open().add(id, tid, row);
      return true;
    }

    /** Hides the versions of one series that were replaced through a TID. All must be due. */
    public void prune(long tid, boolean isPlain) {
      (isPlain ? plain : undoable).prune(rows, tid);
    }

    public void flush() {
      plain.flush(rows);
      undoable.flush(rows);
    }
  }
}
