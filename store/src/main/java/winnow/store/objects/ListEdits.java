package winnow.store.objects;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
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
 */
public final class ListEdits {
  /**
   * For each reference of an edited list. The worst edit drops every other one, and the old version
   * then has an object for each gap and for each run between two gaps.
   */
  private static final long MEMORY_BYTES_A_REF = 96;

  private static final long DISK_BYTES_A_REF = 16;

  private final Rows rows;
  private final Headers headers;
  private final OldVersions oldVersions;
  private final EditableLists inMemory;
  private final ListTuning tuning;
  private final LongAdder loaded;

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
    return listOf(newest).effectOf(edit, newest.version());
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
    EditableList list = inMemory.find(this, newest);
    return list == null ? newest.refCount(rows) : list.width();
  }

  /** Makes the version {@code tid} out of the newest, and keeps that as an old one. */
  public void apply(Header newest, long tid, Body body, Change change) {
    long id = newest.id();
    EditableList list = listOf(newest);
    OldList before = list.apply(change);
    if (list.changesApartWith(change) <= tuning.changesKeptApart(list.width())) {
      headers.writeEdited(newest, tid, body);
      EditRows.add(rows, id, list.keepApart(change), change, list.width());
      inMemory.keep(this, id, tid, list);
    } else {
      long[] refs = list.toArray();
      headers.write(id, tid, body, refs);
      if (isWide(list)) {
        inMemory.keep(this, id, tid, new EditableList(refs, List.of()));
      } else {
        inMemory.forget(this, id);
        before = before.alone(refs);
      }
    }
    oldVersions.keep(newest, tid, before, list.width(), list::toArray);
  }

  /** Gives the newest version other references, in place of those that this copy had to guess. */
  public void mend(Header newest, long[] refs) {
    inMemory.forget(this, newest.id());
    headers.write(newest.id(), newest.version(), newest.body(), refs);
  }

  public boolean hasInMemory(Header newest) {
    return newest.inlineRefs() == null && inMemory.find(this, newest) != null;
  }

  public void close() {
    inMemory.forgetAll(this);
  }

  private EditableList listOf(Header newest) {
    EditableList list = inMemory.find(this, newest);
    if (list == null) {
      List<Change> apart = newest.edited() ? EditRows.read(rows, newest.id()).changes() : List.of();
      list = new EditableList(newest.refs(rows), apart);
      if (isWide(list)) {
        loaded.increment();
        inMemory.keep(this, newest.id(), newest.version(), list);
      }
    }
    return list;
  }

  private boolean isWide(EditableList list) {
    return list.width() >= tuning.leastWidth();
  }
}
