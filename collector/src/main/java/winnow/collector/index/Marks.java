package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Use;
import winnow.collector.index.past.Dates;
import winnow.collector.index.past.Past;
import winnow.collector.index.trash.Detach;
import winnow.collector.index.trash.Drafts;
import winnow.collector.index.trash.Mark;
import winnow.collector.index.trash.RowTotals;
import winnow.collector.index.trash.Trash;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Codec;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.SweepRecord;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

/**
 * What the judge's verdicts have left in one partition.
 *
 * <p>As of the last judged commit, an object has a mark exactly if neither the root nor a pinned
 * object reaches it. Every other object has an unmarked referrer of lower rank, which is its
 * support if it has one.
 */
public final class Marks {
  private static final byte[] KEY = Keys.of('k');
  private static final byte[] MADE_UP_KEY = Keys.of('k', 0);
  private static final Codec<MadeUp> MADE_UP = Codec.of(MadeUp.class);
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  /** The marker and the base of the build that made this index are 0 if none did. */
  private record Saved(long builtAt, long base, Judged judged) {}

  /** The marks that stand for no real commit. */
  private record MadeUp(IdSet commits) {}

  /** One commit's new orphans in this partition. */
  private record Found(Trash.Entry entry, IdSet ids, List<Detach.Group> groups, boolean isLarge) {}

  private final Rows stored;
  private final RowTable rows;
  private final LinkChunks referrers;
  private final Past past;
  private final Trash trash;
  private final MarkFilter filter;
  private final Drafts drafts;
  private final RowTotals totals;
  private final Replica replica;
  private final int mostInRows;
  private final long builtAt;
  private final long base;
  private final int largeObjects;

  /** Objects that verdicts have changed since a use that is not yet judged, with their last use. */
  private final Long2LongOpenHashMap changedSinceUse = new Long2LongOpenHashMap();

  /** Through this TID, any object may be such a one. */
  private long allInDoubtThrough;

  private Judged judged;
  private IdSet madeUp;

  Marks(
      Replica replica,
      RowTable rows,
      LinkChunks referrers,
      Past past,
      CollectorTuning limits,
      SpareMemory spare) {
    stored = replica.rows();
    allInDoubtThrough = replica.position();
    largeObjects = limits.early().objects();
    this.rows = rows;
    this.referrers = referrers;
    this.past = past;
    trash = new Trash(stored);
    filter = new MarkFilter(replica.loop(), trash, spare);
    drafts = new Drafts(stored);
    totals = new RowTotals(stored, largeObjects, replica.counters());
    this.replica = replica;
    mostInRows = limits.sweepCandidates();
    Saved saved = savedIn(stored);
    builtAt = saved.builtAt();
    base = saved.base();
    judged = saved.judged();
    byte[] listed = stored.get(MADE_UP_KEY);
    madeUp = listed == null ? IdSet.of(base) : MADE_UP.decode(listed).commits();
  }

  /** For a new copy, whose old garbage has yet to be marked. */
  static void noteBuild(Rows stored, Judged judged, long base) {
    stored.put(KEY, CODEC.encode(new Saved(judged.name(), base, judged)));
    if (judged.through() != 0) {
      stored.put(MADE_UP_KEY, MADE_UP.encode(new MadeUp(new IdSet()))); // Its base may be a commit.
    }
  }

  static Judged judgedIn(KeyValueReader stored) {
    return savedIn(stored).judged();
  }

  private static Saved savedIn(KeyValueReader stored) {
    byte[] saved = stored.get(KEY);
    return saved == null ? new Saved(0, 0, Judged.NOTHING) : CODEC.decode(saved);
  }

  public Judged judged() {
    return judged;
  }

  /** The marker of the build that made this index, or 0. */
  public long builtAt() {
    return builtAt;
  }

  /**
   * Refuses a copy that asks from this position, if this index was built after it. The judge has
   * gone back to the base since, so these marks may be older than the asker's.
   */
  public void requireBuiltBy(long position) {
    if (builtAt > position) {
      throw new Unavailable("the index has been built again");
    }
  }

  /** The TID as of which that build wrote its rows. It stands for every earlier use. */
  public long base() {
    return base;
  }

  /** Whether this index was built, and some garbage that it was built with may have no mark yet. */
  public boolean awaitsOldGarbage() {
    return builtAt != 0 && judged.through() == 0;
  }

  /**
   * The TID as of which the marks and supports hold. The judge of a new index starts at its base.
   */
  public long judgedOrBase() {
    return awaitsOldGarbage() ? base : judged.through();
  }

  public Trash trash() {
    return trash;
  }

  public MarkFilter filter() {
    return filter;
  }

  public Drafts drafts() {
    return drafts;
  }

  public RowTotals totals() {
    return totals;
  }

  /** A mark's commit, or 0 if that only stands for whatever came before the index's build. */
  public long knownCommit(long commit) {
    return madeUp.contains(commit) ? 0 : commit;
  }

  /** The marks of no real commit that may stand for this one, among others. */
  public LongStream standInsFor(long commit) {
    return madeUp.contains(commit)
        ? LongStream.empty()
        : Arrays.stream(madeUp.toArray()).filter(mark -> commit <= Math.max(mark, base));
  }

  public Mark of(Row row) {
    return row.mark().isNone() ? trash.largeMarkOf(row.id()) : row.mark();
  }

  /** Whether the judge can skip the change, without a look at its object's row. */
  public boolean isHarmless(Dates.Change change) {
    return change.harmless()
        && change.tid() > allInDoubtThrough
        && !changedSinceUse.containsKey(change.id())
        && !trash.isInALargeDetach(change.id());
  }

  void apply(long tid, JudgeRecord record) {
    switch (record) {
      case JudgeRecord.Piece piece when piece.orphans().commit() > judged.through() ->
          drafts.add(tid, piece);
      case JudgeRecord.Verdict verdict when judged.isFollowedBy(verdict) -> follow(verdict);
      default -> {}
    }
  }

  /** Drops what a judge was working on when a partial build began. */
  void breakChain(long marker) {
    drafts.keepOnly(0);
    judged = judged.renamed(marker);
    stored.put(KEY, CODEC.encode(new Saved(builtAt, base, judged)));
  }

  /**
   * Gives a copy of a partial build some of the marks that the lost copies had.
   *
   * @param uses of each commit after the base
   */
  void restore(WindowReplay.MarkBatch batch, LongFunction<Iterable<Use>> uses) {
    Map<Long, List<Detach.Group>> groups = groupsByCommit(batch.orphans());
    NavigableMap<Long, Found> found = new TreeMap<>();
    for (JudgeRecord.Size size : batch.sizes()) {
      List<Detach.Group> own = Objects.requireNonNull(groups.get(size.commit()));
      Found orphans = mark(size, own, true, List.of());
      found.put(size.commit(), orphans);
      for (Use use : uses.apply(size.commit())) {
        noteIfTop(
            use.id(), use.kind() == Use.Kind.CREATED_ADRIFT, use.referrers().dropped(), orphans);
      }
    }
    inherit(batch.madeUp(), batch.formerParents(), found.headMap(base, true));
    found.values().forEach(this::list);
    forgetChangesUsedBy(judged.through());
  }

  /** Keeps the totals in step with a row whose mark or size may have changed. */
  void recount(Row old, Row now) {
    if ((!old.mark().isNone() || !now.mark().isNone()) && !replica.reclaimed().isFolded(old.id())) {
      count(old, -1);
      count(now, 1);
    }
  }

  void reclaimed(IdSet ids) {
    trash.withoutLarge(ids).forEach(id -> count(rows.get(id), -1));
    totals.show();
  }

  private void count(@Nullable Row row, int sign) {
    if (row != null && !row.mark().isNone()) {
      totals.count(row.id(), row.mark(), row.size(), sign);
    }
  }

  void purged(long id, Mark mark) {
    if (!mark.isNone()) {
      trash.remove(id, mark, false, stored);
    }
  }

  void flush() {
    trash.flush(stored);
    totals.flush();
  }

  private void follow(JudgeRecord.Verdict verdict) {
    long through = verdict.result().through();
    boolean adopts = through > judged.through() || verdict.marksOverflow();
    Drafts.Draft draft = drafts.of(adopts ? verdict.attempt() : 0);
    drafts.keepOnly(adopts ? 0 : verdict.attempt());

    revive(draft.revived());
    revive(verdict.revived());
    verdict.lines().forEach(line -> seat(line, verdict.mayRaise()));

    Map<Long, List<Detach.Group>> groups = groupsByCommit(verdict.orphans());
    Map<Long, Found> found = new HashMap<>();
    List<String> searched = verdict.searched().stream().map(SweepRecord.Searched::address).toList();
    for (JudgeRecord.Size size : verdict.sizes()) {
      List<Detach.Group> listed = groups.get(size.commit());
      List<Detach.Group> own = listed == null ? draft.groups(size.commit()) : listed;
      if (listed != null && !searched.isEmpty() && size.objects() >= largeObjects) {
        found.put(size.commit(), mark(size, own, true, searched));
      } else if (!own.isEmpty()) {
        found.put(size.commit(), mark(size, own, listed == null, draft.searched()));
      }
    }
    past.judge(
        judged.through(),
        through,
        page -> {
          for (Dates.Change change : page.changes()) {
            Found orphans = found.get(page.tid());
            if (orphans != null) {
              noteIfTop(change.id(), change.adrift(), change.referrers().dropped(), orphans);
            }
            if (change.referrers().dropped().length > 0 && !isHarmless(change)) {
              forgetLostSupport(change, orphans);
            }
          }
        });
    inherit(verdict.ofBuild().madeUp(), verdict.ofBuild().formerParents(), found);
    found.values().forEach(this::list);
    forgetChangesUsedBy(through);
    judged = verdict.result();
    stored.put(KEY, CODEC.encode(new Saved(builtAt, base, judged)));
  }

  private static Map<Long, List<Detach.Group>> groupsByCommit(List<JudgeRecord.Orphans> all) {
    Map<Long, List<Detach.Group>> groups = new HashMap<>();
    for (JudgeRecord.Orphans orphans : all) {
      groups
          .computeIfAbsent(orphans.commit(), _ -> new ArrayList<>())
          .add(new Detach.Group(orphans.top(), orphans.ids()));
    }
    return groups;
  }

  /** In a long backlog they would pile up. Each of its changes then costs a look at its row. */
  private void forgetChangesUsedBy(long judgedTid) {
    changedSinceUse.values().removeIf((long used) -> used <= judgedTid);
    if (changedSinceUse.size() > mostInRows) {
      changedSinceUse
          .values()
          .forEach((long used) -> allInDoubtThrough = Math.max(allInDoubtThrough, used));
      changedSinceUse.clear();
    }
    changedSinceUse.trim();
  }

  private void inherit(IdSet unreal, ReferenceSet parents, Map<Long, Found> found) {
    if (!unreal.isEmpty()) {
      madeUp = unreal;
      stored.put(MADE_UP_KEY, MADE_UP.encode(new MadeUp(madeUp)));
    }
    if (parents.ids().length == 0) {
      return;
    }
    IdSet tops = IdSet.of(parents.ids());
    for (Found orphans : found.values()) {
      tops.and(orphans.ids()).forEach(top -> orphans.entry().addTop(top, parents.parentsOf(top)));
    }
  }

  private void revive(IdSet ids) {
    trash
        .reviveLarge(ids)
        .forEach(
            id -> {
              Row row = rows.get(id);
              if (row != null && !row.mark().isNone()) {
                trash.remove(id, row.mark(), true, stored);
                putMark(row, Mark.NONE);
              }
            });
  }

  /**
   * If a sweep has lowered a revived object since the judge read it, a batch's line undoes that.
   */
  private void seat(CollectorRecord.Lowered line, boolean mayRaise) {
    Row row = rows.get(line.id());
    if (row != null && (mayRaise || !row.rank().isBelow(line.rank()))) {
      boolean holds =
          line.support() >= 0 && referrers.contains(row.id(), row.referrers(), line.support());
      put(row.with(row.hints().supportedBy(line.support(), holds), line.rank()));
    }
  }

  private Found mark(
      JudgeRecord.Size size, List<Detach.Group> groups, boolean mayBeLarge, List<String> searched) {
    IdSet ids = new IdSet();
    groups.forEach(group -> ids.addAll(group.ids()));
    boolean leadsALargeSet =
        size.objects() >= largeObjects
            && groups.stream().anyMatch(group -> ids.contains(group.top()));
    boolean isLarge = mayBeLarge && (ids.size() > mostInRows || leadsALargeSet);
    for (Detach.Group group : isLarge ? List.<Detach.Group>of() : groups) {
      Mark mark = new Mark(size, group.top());
      filter.note(group.ids());
      group
          .ids()
          .forEach(
              id -> {
                Row row = rows.get(id);
                if (row != null) {
                  putMark(row, mark);
                }
              });
    }
    return new Found(new Trash.Entry(size, groups, searched), ids, groups, isLarge);
  }

  private void noteIfTop(long id, boolean adrift, long[] dropped, Found orphans) {
    if ((adrift || dropped.length > 0) && orphans.ids().contains(id)) {
      Row row = dropped.length > 1 ? rows.get(id) : null;
      long support = row == null ? Hints.ABSENT : row.hints().support();
      orphans
          .entry()
          .addTop(
              id,
              Arrays.binarySearch(dropped, support) < 0
                  ? dropped
                  : LongStream.concat(LongStream.of(support), Arrays.stream(dropped))
                      .distinct()
                      .toArray());
    }
  }

  private void list(Found orphans) {
    for (Detach.Group group : orphans.groups()) {
      if (orphans.ids().contains(group.top())) {
        orphans.entry().addTop(group.top(), new long[0]);
      }
    }
    trash.add(orphans.entry(), orphans.isLarge(), stored);
  }

  /**
   * The former support of a detached object may move up in rank, so its next link must not count as
   * a support. This is for one that came before the mark. The index sees to later ones.
   */
  private void forgetLostSupport(Dates.Change change, @Nullable Found orphans) {
    Row row = rows.get(change.id());
    if (row != null
        && row.isSupported()
        && change.dropsSupport(row.hints().support())
        && (!of(row).isNone() || (orphans != null && orphans.ids().contains(row.id())))) {
      put(row.with(row.hints().withoutSupport(), row.rank()));
    }
  }

  private void putMark(Row old, Mark mark) {
    Row row = old.withMark(mark);
    recount(old, row);
    put(row);
  }

  private void put(Row row) {
    changedSinceUse.put(row.id(), row.used());
    rows.put(row);
  }
}
