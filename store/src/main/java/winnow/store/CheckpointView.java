package winnow.store;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;
import winnow.model.view.StoreView;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.runtime.AscendingLookups;
import winnow.runtime.KeyValueReader;
import winnow.store.objects.Body;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.OldVersions;
import winnow.store.objects.runs.VersionRuns;

/**
 * A partition's headers at a marker. Reclaimed objects that wait for the purge are left out.
 *
 * <p>The checkpoint also has the rows of every version that was replaced inside the window. It
 * holds no body, so reading it for hours delays no erasure.
 */
final class CheckpointView implements StoreView {
  private static final long[] NO_REFS = {};

  private final KeyValueReader rows;
  private final Supplier<VersionRuns> oldVersions;
  private final Reclaimed reclaimed;
  private final long snapshot;

  CheckpointView(Replica.Checkpoint checkpoint) {
    this(
        checkpoint.rows(),
        Suppliers.memoize(() -> new VersionRuns(checkpoint.rows())),
        checkpoint.reclaimed(),
        Long.MAX_VALUE);
  }

  private CheckpointView(
      KeyValueReader rows, Supplier<VersionRuns> oldVersions, Reclaimed reclaimed, long snapshot) {
    this.oldVersions = oldVersions;
    this.rows = rows;
    this.reclaimed = reclaimed;
    this.snapshot = snapshot;
  }

  @Override
  public StoreView asOf(long tid) {
    return new CheckpointView(rows, oldVersions, reclaimed, tid);
  }

  @Override
  public long scan(long from, int limit, Consumer<StoreView.Header> visitor) {
    long[] rowsAndRefs = {0, 0};
    return HeaderPage.walk(
        rows,
        from,
        _ -> true,
        Integer.MAX_VALUE,
        newest -> {
          if (reclaimed.contains(newest.id())) {
            return true;
          }
          // One that was created later costs a look-up too, and there may be millions in a row.
          rowsAndRefs[0]++;
          StoreView.Header header = at(snapshot, newest);
          if (header != null) {
            visitor.accept(header);
            rowsAndRefs[1] += header.refs().length;
          }
          return rowsAndRefs[0] < limit && rowsAndRefs[1] < SCAN_REFS;
        });
  }

  @Override
  public void read(IdSet ids, Consumer<StoreView.Header> visitor) {
    try (var pages = new AscendingLookups(rows, Kinds.HEADERS)) {
      HeaderPage page = null;
      for (long id : ids.without(reclaimed.among(ids)).toArray()) {
        long number = HeaderPage.numberOf(id);
        if (page == null || page.number() != number) {
          page = HeaderPage.of(number, pages.get(number));
        }
        var newest = page.get(id);
        StoreView.Header header = newest == null ? null : at(snapshot, newest);
        if (header != null) {
          visitor.accept(header);
        }
      }
    }
  }

  @Override
  public Edits edits(long base, Place from, int limit) {
    List<Edit> found = new ArrayList<>();
    long refs = 0;
    Place next = Place.END;
    for (var newest : HeaderPage.scan(rows, id -> !reclaimed.contains(id), from.id(), limit)) {
      long id = newest.id();
      long tid = id == from.id() ? Math.max(base, from.afterTid()) : base;
      StoreView.Header before = null;
      while (tid < newest.version()) {
        if (found.size() == limit || refs >= SCAN_REFS) {
          return new Edits(found, new Place(id, tid));
        }
        long previous = tid;
        tid = OldVersions.nextWrite(oldVersions.get(), newest, tid);
        Edit small = smallEditAt(id, tid).orElse(null);
        if (small != null) {
          found.add(small);
          refs += small.diff().added().length + small.diff().dropped().length;
          before = null;
          continue;
        }
        before = before == null ? at(previous, newest) : before;
        StoreView.Header after = Objects.requireNonNull(at(tid, newest));
        long[] had = before == null ? NO_REFS : before.refs();
        found.add(
            new Edit(
                tid, id, before == null, after.size(), ReferenceDiff.of(id, had, after.refs())));
        refs += had.length + after.refs().length;
        before = after;
      }
      next = id == Long.MAX_VALUE ? Place.END : new Place(id + 1, 0);
    }
    return new Edits(found, next);
  }

  /** Empty unless the version's row says what an edit did. Then no list has to be built. */
  private Optional<Edit> smallEditAt(long id, long tid) {
    return OldVersions.replacedAt(oldVersions.get(), id, tid)
        .flatMap(
            row ->
                row.edit()
                    .map(change -> ReferenceDiff.of(id, change.dropped(), change.added()))
                    .map(diff -> new Edit(tid, id, false, row.header().body().size(), diff)));
  }

  /** Null if the object was created later. */
  private StoreView.@Nullable Header at(long tid, winnow.store.objects.Header newest) {
    var header = OldVersions.at(oldVersions, newest, tid);
    if (header == null) {
      return null;
    }
    Body body = header.body();
    return new StoreView.Header(
        header.id(), header.version(), body.size(), body.checksum(), header.refs(rows));
  }
}
