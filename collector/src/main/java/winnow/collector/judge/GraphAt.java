package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectFunction;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Hints;
import winnow.collector.index.past.Dates;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.ReferenceDiff;
import winnow.model.log.JudgeRecord;
import winnow.runtime.Promise;

/**
 * The graph as it was after one commit of a batch, with what the judge has decided so far. Its
 * changes are its own until the commit is decided. A call that needs rows waits for them, and
 * throws {@link TooLarge} once the commit has had its share.
 */
final class GraphAt {
  private static final Standing ROOT =
      new Standing(Rank.BOTTOM, Ids.ROOT, true, 0, Standing.NO_TOP, false);

  private static final Standing PURGED =
      new Standing(Rank.TOP, Hints.ABSENT, false, Standing.EARLIER, Standing.NO_TOP, false);

  /** A row is looked at going up, going down, and to find its top, each time from a few others. */
  static final int LOOKS_A_ROW = 8;

  /** A commit that is judged by itself costs several records, and ends its batch. */
  static final int WAITS_A_QUICK_SEARCH = 4;

  private static final int SHALLOW_WAITS = 12;
  private static final int NARROW_IDS = 8;

  private final long tid;
  private final BatchRows rows;
  private final Long2ObjectFunction<@Nullable Standing> before;
  private final List<JudgeRecord.Pin> pins;
  private final CollectorTuning limits;
  private final SearchMemory.Share memory;
  private Long2ObjectMap<Standing> changed = new Long2ObjectLinkedOpenHashMap<>(4);
  private long rowsLeft;
  private long looksLeft;
  private int waitsLeft;
  private int waits;

  /**
   * @param before the objects that earlier commits of the batch have changed
   */
  GraphAt(
      long tid,
      BatchRows rows,
      Long2ObjectFunction<@Nullable Standing> before,
      List<JudgeRecord.Pin> pins,
      CollectorTuning limits,
      SearchMemory.Share memory) {
    this.tid = tid;
    this.rows = rows;
    this.before = before;
    this.pins = pins;
    this.limits = limits;
    this.memory = memory;
    rowsLeft = limits.probeRows();
    looksLeft = LOOKS_A_ROW * rowsLeft;
    waitsLeft = WAITS_A_QUICK_SEARCH * limits.searching().quickRoundTrips();
  }

  /** The same graph with its own share of round trips, for reading ahead. */
  GraphAt beside() {
    GraphAt other = new GraphAt(tid, rows, before, pins, limits, memory);
    other.changed = changed;
    other.waitsLeft = waitsLeft;
    other.rowsLeft = rowsLeft;
    other.looksLeft = looksLeft;
    return other;
  }

  /** Before it is used. Rows that are there already cost nothing of what this divides. */
  void divideShare(int parts) {
    rowsLeft /= parts;
    waitsLeft /= parts;
  }

  long tid() {
    return tid;
  }

  Long2ObjectMap<Standing> changed() {
    return changed;
  }

  /** Like {@link #fetch}, for the next level of a walk. One that is deep and narrow reads ahead. */
  void stepTo(LongCollection ids, boolean upward) {
    // Most climbs are given up at a certain depth, and would not use more rows.
    int deep = SHALLOW_WAITS + (upward ? limits.searching().confirmRounds() : 0);
    if (waits >= deep && ids.size() <= NARROW_IDS) {
      ids.forEach(id -> rows.expect(new JudgeCalls.Chain(id, upward)));
    }
    fetch(ids);
  }

  void fetch(LongCollection ids) {
    looksLeft -= ids.size();
    long unread = 0;
    for (var each = ids.iterator(); each.hasNext(); ) {
      unread += rows.isFirstToAsk(each.nextLong()) ? 1 : 0;
    }
    rowsLeft -= unread;
    requireShare();
    memory.take(ids.size() + unread * SearchMemory.NEW_ROW);
    if (rows.fetch(ids)) {
      waitsLeft--;
      waits++;
    }
  }

  /** Like {@link #fetch}, for rows that have mostly been counted already. */
  void fetchMissing(LongList ids) {
    ids.removeIf(rows::has);
    fetch(ids);
  }

  CollectorTuning limits() {
    return limits;
  }

  /**
   * Whether a climb from the object may have to wait. One from a row with only marked referrers
   * does not.
   */
  boolean lacksReferrersOf(long id) {
    DatedRow row = row(id);
    return !row.allReferrers()
        || Arrays.stream(referrers(row)).anyMatch(above -> !rows.has(above) || !isMarked(above));
  }

  /** Whether this commit has orphaned the object, whose row need not have been fetched. */
  boolean wasOrphanedNow(long id) {
    Standing standing = changed.get(id);
    return standing != null && standing.mark() == tid;
  }

  /** Its row must have been fetched. */
  Standing of(long id) {
    Standing standing = changed.get(id);
    standing = standing == null ? before.get(id) : standing;
    if (standing != null) {
      return standing;
    }
    return id == Ids.ROOT ? ROOT : rows.get(id).map(Standing::of).orElse(PURGED);
  }

  boolean isMarked(long id) {
    return of(id).isMarked();
  }

  void set(long id, Standing standing) {
    requireChanges(id);
    changed.put(id, standing);
  }

  void seat(long id, Rank rank, long support) {
    set(id, of(id).seated(rank, support, support != Ids.ROOT || !isPinned(id)));
  }

  boolean isPinned(long id) {
    for (JudgeRecord.Pin pin : pins) {
      if (pin.id() == id && pin.holdsAt(tid)) {
        return true;
      }
    }
    return false;
  }

  DatedRow row(long id) {
    return rows.get(id).orElseThrow();
  }

  /** Whether it has a support, and that refers to it. */
  boolean isHeld(long id) {
    Standing standing = of(id);
    long support = standing.support();
    DatedRow row = row(id);
    if (support == Hints.ABSENT || (support == Ids.ROOT && isPinned(id))) {
      return support != Hints.ABSENT;
    }
    if (row.allReferrers()) {
      return Arrays.binarySearch(referrers(row), support) >= 0;
    }
    if (!row.allChanges() || support == Ids.ROOT) {
      return Arrays.binarySearch(page(id, true, support, 1).ids(), support) >= 0;
    }
    boolean held = standing.holds();
    for (Dates.Change change : row.changes()) {
      boolean added = Arrays.binarySearch(change.referrers().added(), support) >= 0;
      if (added || Arrays.binarySearch(change.referrers().dropped(), support) >= 0) {
        if (change.tid() > tid) {
          return !added;
        }
        held = added;
      }
    }
    return held;
  }

  /** What this commit did to the object's referrers. */
  ReferenceDiff referrerChange(long id) {
    requireChanges(id);
    return changeOf(row(id)).map(Dates.Change::referrers).orElse(ReferenceDiff.NONE);
  }

  /** The same, or nothing if the row has too many changes. */
  long[] newReferrers(DatedRow row) {
    return changeOf(row).map(Dates.Change::referrers).orElse(ReferenceDiff.NONE).added();
  }

  /** The row must list them all. */
  long[] referrers(DatedRow row) {
    return undone(row.referrers(), row, Dates.Change::referrers);
  }

  /** Pairs of one of the objects and a referent of it, whose row has been fetched. */
  LongList referencesFrom(LongList ids) {
    int limit = limits.paging().linkIds();
    for (long id : ids.toLongArray()) {
      if (!row(id).allReferents()) {
        rowsLeft -= limits.inlineLinks();
        requireShare();
        rows.page(id, false, tid, 0, limit, memory);
      }
    }
    LongList pairs = new LongArrayList();
    LongList referents = new LongArrayList();
    for (long id : ids.toLongArray()) {
      DatedRow row = row(id);
      int known = referents.size();
      if (row.allReferents()) {
        referents.addElements(known, undone(row.referents(), row, Dates.Change::referents));
      }
      for (long from = 0; from >= 0 && !row.allReferents(); ) {
        PastLinks.Page page = page(id, false, from, limit);
        referents.addElements(referents.size(), page.ids());
        from = page.next();
        if (referents.size() > looksLeft) {
          throw new TooLarge();
        }
      }
      for (int i = known; i < referents.size(); i++) {
        pairs.add(id);
        pairs.add(referents.getLong(i));
      }
    }
    stepTo(referents, false);
    return pairs;
  }

  /** The objects' referents. The rows of those that are marked have been fetched. */
  LongList referentsOf(LongList ids) {
    LongList pairs = referencesFrom(ids);
    LongList referents = new LongArrayList(pairs.size() / 2);
    for (int i = 1; i < pairs.size(); i += 2) {
      referents.add(pairs.getLong(i));
    }
    return referents;
  }

  /** Those of the objects' referents that have one of them for a support, or have none. */
  LongList restingOn(LongList ids) {
    LongList pairs = referencesFrom(ids);
    LongList resting = new LongArrayList();
    for (int i = 0; i < pairs.size(); i += 2) {
      long support = of(pairs.getLong(i + 1)).support();
      if (support == pairs.getLong(i) || support == Hints.ABSENT) {
        resting.add(pairs.getLong(i + 1));
      }
    }
    return resting;
  }

  /** Fetches the referrers that the objects' rows list, in one round. */
  void fetchReferrersOf(LongList ids) {
    LongList referrers = new LongArrayList();
    ids.forEach(
        id ->
            referrers.addElements(
                referrers.size(), row(id).allReferrers() ? referrers(row(id)) : new long[0]));
    fetchMissing(referrers);
  }

  PastLinks.Page page(long id, boolean ofReferrers, long from, int limit) {
    requireShare();
    Promise<PastLinks.Page> page = rows.page(id, ofReferrers, tid, from, limit, memory);
    waitsLeft -= page.isDone() ? 0 : 1;
    return page.await();
  }

  private Optional<Dates.Change> changeOf(DatedRow row) {
    for (Dates.Change change : row.changes()) {
      if (change.tid() == tid) {
        return Optional.of(change);
      }
    }
    return Optional.empty();
  }

  private long[] undone(long[] last, DatedRow row, Function<Dates.Change, ReferenceDiff> side) {
    long[] ids = last;
    for (Dates.Change change : row.changes()) {
      if (change.tid() > tid) {
        ReferenceDiff diff = side.apply(change);
        ids = PastLinks.inOne(PastLinks.inOne(ids, diff.added()), diff.dropped());
      }
    }
    return ids;
  }

  /** What happens to the object later in the batch could not be followed. */
  private void requireChanges(long id) {
    if (!row(id).allChanges()) {
      throw new TooLarge();
    }
  }

  private void requireShare() {
    if (rowsLeft < 0 || looksLeft < 0 || waitsLeft < 0) {
      throw new TooLarge();
    }
  }
}
