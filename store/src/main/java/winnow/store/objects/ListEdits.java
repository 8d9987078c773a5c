package winnow.store.objects;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.replica.Expansion;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.store.ListTuning;
import winnow.store.objects.OldList.Change;

/**
 * Tries and applies edits on one copy. A narrow list is just written again. A wide one gains one of
 * its {@link EditRows}, and is written whole only once those are many.
 *
 * <p>A wide list that is not in memory is scanned for the ids that are about to be needed. It is
 * loaded whole only if that keeps happening.
 */
public final class ListEdits {
  /**
   * For each reference of an edited list. The worst edit drops every other one, and the old version
   * then has an object for each gap and for each run between two gaps.
   */
  private static final long MEMORY_BYTES_A_REF = 96;

  private static final long DISK_BYTES_A_REF = 16;
  private static final int MOST_SHAPES = 1_024;

  /** Loading a list costs about half as much as so many scans, and pushes others out of memory. */
  private static final int SCANS_BEFORE_LOADING = 16;

  private final Rows rows;
  private final Headers headers;
  private final OldVersions oldVersions;
  private final EditableLists inMemory;
  private final ListTuning tuning;
  private final LongAdder loaded;
  private final Long2ObjectLinkedOpenHashMap<ListShape> shapes =
      new Long2ObjectLinkedOpenHashMap<>();

  /** By object, the ids that edits will soon look for. Arrays are equal only to themselves. */
  private final SetMultimap<Long, long[]> expected = HashMultimap.create();

  public ListEdits(
      Replica replica, Headers headers, OldVersions oldVersions, EditableLists inMemory) {
    this.headers = headers;
    this.oldVersions = oldVersions;
    this.inMemory = inMemory;
    rows = replica.rows();
    tuning = replica.tuning(ListTuning.STANDARD);
    loaded = replica.counters().get("store_lists_loaded");
  }

  /** What the edit would do to the newest version. The answer has no body. */
  public StoreCalls.Effect effectOf(Api.Edit edit, Header newest) {
    if (!searches(edit)) {
      int width = widthOf(newest);
      return new StoreCalls.Effect(
          StoreCalls.State.PRESENT,
          newest.version(),
          edit.add(),
          edit.drop(),
          width,
          width,
          new byte[0]);
    }
    return listOf(newest, searchedBy(edit)).effectOf(edit, newest.version());
  }

  /**
   * Has every scan of the object's list find these ids too, so that edits which wait share one.
   * Returns what ends that.
   */
  public Runnable expect(long id, long[] ids) {
    expected.put(id, ids);
    return () -> expected.remove(id, ids);
  }

  public static long[] searchedBy(Api.Edit edit) {
    return Longs.concat(edit.add(), edit.drop());
  }

  /** The most that applying an edit to this version takes. */
  public Expansion expansionOf(Header newest) {
    int width = widthOf(newest);
    return new Expansion(MEMORY_BYTES_A_REF * width, mostDiskBytes(width));
  }

  /**
   * The room that a store waits for before it edits lists with so many references. The ledger must
   * keep as much for each edit that it admits.
   */
  public static long mostDiskBytes(long refs) {
    return DISK_BYTES_A_REF * refs;
  }

  /** How many references the newest version has. It decodes none. */
  public int widthOf(Header newest) {
    return shapeOf(newest).width();
  }

  /** Makes the version {@code tid} out of the newest, and keeps that as an old one. */
  public void apply(Header newest, long tid, Body body, Change change) {
    long id = newest.id();
    ListShape old = shapeOf(newest);
    Supplier<long[]> stored = () -> Objects.requireNonNull(headers.get(id)).refs(rows);
    ListShape appended = old.edited(tid, old.width() + change.added().length, change);
    if (change.dropped().length == 0
        && staysApart(appended)
        && inMemory.find(this, newest) == null) {
      keepApart(newest, body, change, appended);
      oldVersions.keep(
          newest, tid, EditableList.beforeAppending(change, old.width()), appended.width(), stored);
      return;
    }
    EditableList list = listOf(newest, change.dropped());
    OldList before = list.apply(change);
    ListShape edited = old.edited(tid, list.width(), change);
    if (staysApart(edited)) {
      keepApart(newest, body, change, edited);
      inMemory.keep(this, id, tid, list);
    } else {
      long[] refs =
          list.isWhole() ? list.toArray() : Change.applyAll(newest.refs(rows), List.of(change));
      headers.write(id, tid, 0, body, refs);
      if (isWide(list)) {
        remember(id, ListShape.whole(tid, refs.length));
        inMemory.keep(this, id, tid, list.isWhole() ? new EditableList(refs) : list);
      } else {
        inMemory.forget(this, id);
        before = before.alone(refs);
      }
    }
    oldVersions.keep(newest, tid, before, list.width(), list.isWhole() ? list::toArray : stored);
  }

  private boolean staysApart(ListShape shape) {
    return shape.changesApart() <= tuning.changesKeptApart(shape.width());
  }

  private void keepApart(Header newest, Body body, Change change, ListShape next) {
    headers.writeEdited(newest, next.version(), body);
    EditRows.add(rows, newest.id(), next.editRows() - 1, change, next.width());
    remember(newest.id(), next);
  }

  /** Gives the newest version other references, in place of those that this copy had to guess. */
  public void mend(Header newest, long[] refs) {
    inMemory.forget(this, newest.id());
    shapes.remove(newest.id());
    headers.write(newest.id(), newest.version(), newest.originalVersion(), newest.body(), refs);
  }

  /** Whether trying the edit searches the object's list. */
  public static boolean searches(Api.Edit edit) {
    return edit.add().length + edit.drop().length > 0;
  }

  /** Whether an edit that only appends to this version needs none of its rows of references. */
  public boolean knowsShapeOf(Header newest) {
    ListShape shape = shapes.get(newest.id());
    return shape != null && shape.version() == newest.version();
  }

  public boolean hasInMemory(Header newest) {
    EditableList list = newest.inlineRefs() == null ? inMemory.find(this, newest) : null;
    return list != null && list.isWhole();
  }

  /** Whether trying the edit has to read the object's list. */
  public boolean readsListFor(Api.Edit edit, Header newest) {
    EditableList list = inMemory.find(this, newest);
    return searches(edit) && (list == null || !list.knows(searchedBy(edit)));
  }

  public void close() {
    inMemory.forgetAll(this);
  }

  private ListShape shapeOf(Header newest) {
    if (knowsShapeOf(newest)) {
      return shapes.get(newest.id());
    }
    ListShape shape = ListShape.whole(newest.version(), newest.refCount(rows));
    if (newest.edited()) {
      for (Change change : EditRows.read(rows, newest.id()).changes()) {
        shape = shape.edited(shape.version(), shape.width(), change);
      }
    }
    if (shape.width() >= tuning.leastWidth()) {
      remember(newest.id(), shape);
    }
    return shape;
  }

  private void remember(long id, ListShape shape) {
    shapes.putAndMoveToLast(id, shape);
    if (shapes.size() > MOST_SHAPES) {
      shapes.removeFirst();
    }
  }

  /** It has at least the places of these ids. */
  private EditableList listOf(Header newest, long[] ids) {
    EditableList list = inMemory.find(this, newest);
    if (list != null && list.knows(ids)) {
      return list;
    }
    int scans = list == null ? 0 : list.scans();
    boolean isNarrow = newest.inlineRefs() != null || widthOf(newest) < tuning.leastWidth();
    if (isNarrow || scans >= SCANS_BEFORE_LOADING) {
      list = new EditableList(newest.refs(rows));
    } else {
      LongSet wanted = new LongOpenHashSet(ids);
      expected.get(newest.id()).forEach(more -> wanted.addAll(LongArrayList.wrap(more)));
      list = new EditableList(newest.excerpt(rows, wanted), wanted, scans + 1);
    }
    if (isWide(list)) {
      loaded.increment();
      inMemory.keep(this, newest.id(), newest.version(), list);
    }
    return list;
  }

  private boolean isWide(EditableList list) {
    return list.width() >= tuning.leastWidth();
  }
}
