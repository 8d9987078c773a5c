package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Row;
import winnow.collector.index.past.Dates.Place;
import winnow.model.ReferenceDiff;
import winnow.model.SortedIds;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

/**
 * How a partition's references differ from what they were at commits that are not yet judged.
 *
 * <p>Those commits' {@link Dates} are the truth, and all else is derived from them. The first make
 * up the {@link Epoch}, which is bounded and tells the references at each of its TIDs. All later
 * ones are summed up in {@link Entries}. So a read undoes one sum and a part of one epoch, whatever
 * the backlog. While the judge is near, the epoch has room for everything and no entry is written.
 *
 * <p>A page that does not go straight into the epoch waits for a {@link #step}, which takes many at
 * once. It is entered at most once, and retired once, when the epoch comes to it.
 */
public final class Past {
  private static final byte[] KEY = Keys.of(Entries.KIND);
  private static final Codec<Run> CODEC = Codec.of(Run.class);

  /** A chunk of entries takes about as many bytes as one with this many times more references. */
  private static final int LINKS_AS_AN_ENTRY = 4;

  /** The entries sum up the pages after one and through another. It is saved only if any are. */
  private record Run(Place after, Place through) {
    /** It begins before every verdict. */
    static final Run STALE = new Run(new Place(0, 0), new Place(0, 0));

    boolean isEmpty() {
      return after.equals(through);
    }

    boolean contains(Dates.Page page) {
      return after.isBefore(page.place()) && !through.isBefore(page.place());
    }

    Run beyond(Place place) {
      return new Run(after.orLater(place), through.orLater(place));
    }
  }

  private final Rows stored;
  private final Dates dates;
  private final Epoch epoch;
  private final Entries entries;
  private final long unaskedBytes;
  private final LongAdder undone;
  private final LongAdder pagesEntered;

  /** The epoch's last page. Only after a start is that before the run's beginning. */
  private Place loaded;

  private Run run;

  /** The TIDs of the first pages after the epoch and after the run, or {@link Dates#NO_TID}. */
  private long unloaded;

  private long unentered;

  /** The last TID as of which a reader has wanted rows since the last verdict. */
  private long wanted;

  /** The size to which the epoch may grow though no reader has asked. */
  private long freeBytes;

  /** Release 0.4.0 removes judged pages without retiring them. Entries are then made anew. */
  private boolean isStale;

  /** {@code judged} is the last judged TID. */
  public Past(Rows stored, CollectorTuning limits, int partitions, Counters counters, long judged) {
    this.stored = stored;
    dates = new Dates(stored, limits.paging().dateChanges(), this::added);
    epoch = new Epoch(dates, limits.epochBytes());
    entries = new Entries(stored, Math.ceilDiv(limits.chunkLinks(), LINKS_AS_AN_ENTRY));
    unaskedBytes = limits.unaskedEpochBytes(partitions);
    undone = counters.get("past_references_read");
    pagesEntered = counters.get("past_pages_entered");
    loaded = Place.endOf(judged);
    byte[] saved = stored.get(KEY);
    run = saved == null ? new Run(loaded, loaded) : CODEC.decode(saved);
    isStale = run.after().isBefore(loaded);
    if (isStale) {
      run = new Run(loaded, loaded);
    }
    unloaded = dates.tidAfter(loaded);
    unentered = dates.tidAfter(run.through());
  }

  public Dates dates() {
    return dates;
  }

  /** The memory that it holds. */
  public long bytes() {
    return epoch.bytes();
  }

  /** The size of all the chunks of entries that it has written. */
  long writtenBytes() {
    return entries.writtenBytes();
  }

  /**
   * Whether the epoch is near the size at which later pages would get entries unless it is free.
   */
  boolean isBusy() {
    return 2 * epoch.bytes() >= unaskedBytes;
  }

  /** Whether a byte of the epoch saves as many entries as it can. */
  boolean isDense() {
    return epoch.isDense();
  }

  void setFree(long bytes) {
    freeBytes = bytes;
  }

  /**
   * Is shown the unjudged pages in order, and says of a commit's first whether every copy's epoch
   * can take it.
   */
  public Predicate<Dates.Page> withinEveryEpoch() {
    return epoch.gauge();
  }

  /**
   * Has the next steps extend the epoch through a TID, or until it is full. So every copy can reach
   * a TID that one has reached.
   */
  public void extendTo(long tid) {
    wanted = Math.max(wanted, tid);
  }

  /** Whether it knows the {@link #epochEnd}, and what the commits through a TID changed. */
  public boolean knows(long tid) {
    return !isStale && !canLoad() && tid < unentered;
  }

  public boolean needsStep() {
    return !knows(Dates.NO_TID - 1);
  }

  /** Does a bounded part of what it takes to know all commits. */
  public void step() {
    if (isStale) {
      isStale = entries.clearSome();
      if (!isStale) {
        stored.delete(KEY);
      }
    } else if (canLoad()) {
      loadSome();
    } else if (unentered != Dates.NO_TID) {
      List<Dates.Page> pages = dates.after(run.through());
      entries.enter(pages);
      pagesEntered.add(pages.size());
      setRun(new Run(run.after(), pages.getLast().place()));
      unentered = dates.tidAfter(run.through());
    }
  }

  /** A verdict: shows the visitor each page of its commits, and then forgets them. */
  public void judge(long after, long through, Consumer<Dates.Page> visitor) {
    dates.forEachStep(
        after,
        through,
        pages -> {
          pages.forEach(visitor);
          entries.retire(pages.stream().filter(run::contains).toList());
          pages.forEach(page -> epoch.forget(page, through));
          pages.forEach(dates::remove);
        });
    if (through > after) {
      wanted = 0;
      loaded = loaded.orLater(Place.endOf(through));
      pass(unloaded > through ? unloaded : dates.tidAfter(loaded));
    }
  }

  /** The last TID as of which every row can be read now. It is never before the next commit. */
  public long epochEnd() {
    return unloaded - 1;
  }

  /**
   * Visits, oldest first, what the commits after one TID and through another did to the object's
   * references. It stops before a commit that would take it past so many, and returns the TID
   * through which it has come.
   */
  public long forEachChange(
      Row row, long after, long through, int most, Dates.ReferenceVisitor visitor) {
    if (row.used() <= after) {
      return through;
    }
    require(row, through);
    return epoch.forEachChange(
        row.id(),
        after,
        through,
        most,
        (tid, ofReferrers, other, added) -> {
          undone.increment();
          visitor.visit(tid, ofReferrers, other, added);
        });
  }

  /** Up to so many of the entries of one of the object's directions, from an id on. */
  public List<Entries.Entry> entries(Row row, boolean ofReferrers, long from, int most) {
    require(row, 0);
    List<Entries.Entry> found =
        row.used() <= epochEnd()
            ? List.of()
            : entries.list(new Entries.End(row.id(), ofReferrers, from), most);
    undone.add(found.size());
    return found;
  }

  /**
   * The referrers or referents that the object had at a TID and has not now, or the other way
   * round. The page begins at one id, and ends with another or after about {@code limit}.
   */
  PastLinks.Page differing(
      Row row, boolean ofReferrers, long tid, long from, long through, int limit) {
    require(row, tid);
    LongOpenHashSet odd = new LongOpenHashSet();
    LongConsumer flip =
        other -> {
          if (from <= other && other <= through && !odd.add(other)) {
            odd.remove(other);
          }
        };
    List<Entries.Entry> later = entries(row, ofReferrers, from, limit);
    later.stream().filter(Entries.Entry::differs).forEach(it -> flip.accept(it.end().other()));
    long last = later.size() < limit ? through : Math.min(through, later.getLast().end().other());
    undone.add(epoch.forEachHeld(row.id(), ofReferrers, tid, from, last, flip));
    for (Dates.Change change : epoch.pagedChanges(row.id(), tid)) {
      ReferenceDiff large = ofReferrers ? change.referrers() : change.referents();
      for (long[] ids : List.of(large.added(), large.dropped())) {
        int first = SortedIds.countThrough(ids, from - 1);
        int end = Math.min(ids.length, first + limit);
        Arrays.stream(ids, first, end).forEach(flip);
        last = end == ids.length ? last : Math.min(last, ids[end - 1]);
      }
    }
    long[] ids = odd.toLongArray();
    Arrays.sort(ids);
    last = ids.length <= limit ? last : Math.min(last, ids[limit - 1]);
    return PastLinks.Page.through(ids, last);
  }

  private void require(Row row, long tid) {
    if (!knows(row.used())) {
      throw new IllegalStateException("the past of object " + row.id() + " is not known yet");
    }
    if (Math.min(tid, row.used()) > epochEnd()) {
      throw new Unavailable("commit " + tid + " lies beyond this partition's epoch");
    }
  }

  /** After a restart, a page may be stored a second time. */
  private void added(Dates.Page page) {
    if (!run.through().isBefore(page.place())) {
      return;
    }
    if (unloaded == Dates.NO_TID && takes(page.tid())) {
      epoch.add(page);
      loaded = page.place();
      pass(Dates.NO_TID);
    } else {
      unloaded = Math.min(unloaded, page.tid());
      unentered = Math.min(unentered, page.tid());
    }
  }

  private boolean canLoad() {
    return unloaded != Dates.NO_TID && takes(unloaded);
  }

  /** Whether the epoch takes its next page, which is of this commit. */
  private boolean takes(long tid) {
    boolean isCalledFor =
        epoch.bytes() < unaskedBytes || tid <= wanted || loaded.isBefore(run.after());
    boolean fits = epoch.hasRoomWithin(freeBytes) || (epoch.hasRoom() && isCalledFor);
    return !isStale && (!loaded.endsCommit() || fits);
  }

  private void loadSome() {
    List<Dates.Page> entered = new ArrayList<>();
    for (Dates.Page page : dates.after(loaded)) {
      if (!takes(page.tid())) {
        break;
      }
      epoch.add(page);
      loaded = page.place();
      if (run.contains(page)) {
        entered.add(page);
      }
    }
    entries.retire(entered);
    if (loaded.isBefore(run.after()) && !takes(Dates.NO_TID)) {
      // The entries were made for a longer epoch.
      stored.put(KEY, CODEC.encode(Run.STALE));
      isStale = true;
      run = new Run(loaded, loaded);
    }
    pass(dates.tidAfter(loaded));
  }

  /** The epoch has moved on, and what it has passed is retired. */
  private void pass(long nextTid) {
    unloaded = nextTid;
    setRun(run.beyond(loaded));
    if (run.through().equals(loaded)) {
      unentered = nextTid;
    }
  }

  private void setRun(Run next) {
    if (!next.isEmpty() && !next.equals(run)) {
      stored.put(KEY, CODEC.encode(next));
    } else if (next.isEmpty() && !run.isEmpty()) {
      stored.delete(KEY);
    }
    run = next;
  }
}
