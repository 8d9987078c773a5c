package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Share;
import winnow.collector.analyser.Use;
import winnow.collector.index.trash.Mark;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.ReferenceDiff;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Notice;
import winnow.replica.Replica;
import winnow.replica.Rows;

/**
 * One partition of the reference index. At the replica's position it equals the graph, plus the
 * references of dead objects that are not yet released. Apart from hints and the removal of dead
 * rows, only the log changes it.
 *
 * <p>The judge keeps the rule of {@link Marks} among the unmarked objects. Every marked one that is
 * not reclaimed has a referrer of lower {@link Rank}, which may be a dead one that awaits its
 * release, or else is queued. So the lowest object of a dead set is always found.
 */
public final class Index {
  /** Hears how objects leave the index. Its calls may not wait. */
  public interface Departures {
    void reclaimed(long tid, IdSet ids);

    /** {@code commit} detached the object, or is 0 if that is not known. */
    void purged(long id, long commit, boolean isTop);

    /** Follows the purges of one batch of dead rows. */
    void batchEnded();
  }

  private final Replica replica;
  private final CollectorTuning limits;
  private final Alarm alarm;
  private final IndexHeader census;
  private final Dates dates;
  private final Marks marks;
  private final RowTable rows;
  private final SearchCache searchCache;
  private final LinkEditor referents;
  private final LinkEditor referrers;
  private final DueTimes dueTimes;
  private final CandidateQueue queue;
  private final DeadRows dead;
  private final DeadRows released;
  private final ParkedReleases parked;
  private final ReleaseParking parking;
  private final IndexAhead ahead;
  private final Consumer<Row> beforeUse;
  private final Departures departures;
  private @Nullable OpenCommit open;

  /**
   * Opens the index on the replica's rows.
   *
   * @param beforeUse is shown the old row of each object that a commit uses
   */
  public Index(
      Replica replica,
      CollectorTuning limits,
      SpareMemory spare,
      Consumer<Row> beforeUse,
      Departures departures) {
    this.departures = departures;
    this.replica = replica;
    this.limits = limits;
    this.beforeUse = beforeUse;
    Rows stored = replica.rows();
    alarm = new Alarm(replica);
    census = new IndexHeader(stored);

    parked = new ParkedReleases(stored, replica.counters(), spare);
    rows = new RowTable(stored, limits, replica.counters(), this::afterParkedReleases);
    searchCache = new SearchCache(replica.loop(), rows, spare, limits.cacheBytes());
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
    dueTimes = new DueTimes(stored);
    dates = new Dates(stored, limits.paging().dateChanges(), 2L * limits.cacheBytes());
    marks = new Marks(replica, rows, referrers.chunks(), dates, limits, spare);
    queue = new CandidateQueue(replica, limits, dueTimes, this::horizon);
    dead = new DeadRows(replica, DeadRows.UNRELEASED, limits.purgeIds());
    released = new DeadRows(replica, DeadRows.RELEASED, limits.purgeIds());
    parking =
        new ReleaseParking(
            replica, parked, rows, marks, List.of(dead, released), limits.purgeIds());
    ahead = new IndexAhead(replica, rows, this);
    Compaction compaction = new Compaction(replica, census, limits);
    new RowRemoval(
            replica,
            rows,
            dead,
            released,
            parking,
            ahead,
            census,
            compaction,
            this::purged,
            departures::batchEnded)
        .start();
  }

  /** Null if the object was never created, or is purged. */
  public @Nullable Row row(long id) {
    return rows.get(id);
  }

  /**
   * Visits the ids of the block that covers {@code from}, some of which may have no row now.
   * Returns where the next block begins, which is negative after the last.
   */
  public long idsOfBlock(long from, LongConsumer visitor) {
    return rows.idsOfBlock(from, visitor);
  }

  public IndexAhead ahead() {
    return ahead;
  }

  public SearchCache searchCache() {
    return searchCache;
  }

  public Alarm alarm() {
    return alarm;
  }

  public Dates dates() {
    return dates;
  }

  public Marks marks() {
    return marks;
  }

  /** The newest TID that is both judged and older than the window. */
  public long horizon() {
    return Math.min(replica.time().floor(), marks.judged().through());
  }

  public CollectorTuning limits() {
    return limits;
  }

  public LinkChunks referents() {
    return referents.chunks();
  }

  public LinkChunks referrers() {
    return referrers.chunks();
  }

  public CandidateQueue queue() {
    return queue;
  }

  public DueTimes dueTimes() {
    return dueTimes;
  }

  public DeadRows dead() {
    return dead;
  }

  public ReleaseParking parking() {
    return parking;
  }

  /** Applies a record. Between the uses of a commit it runs {@code maySave}. */
  public void apply(long tid, Share share, Runnable maySave) {
    switch (share) {
      case Share.Uses commit ->
          analyse(tid, new OpenCommit(replica.rows(), commit.uses()), maySave);
      case Share.Suspects suspects -> suspect(tid, suspects.ids(), _ -> false);
      case Share.Releases releases -> {
        release(tid, releases.references(), releases.due());
        Arrays.stream(releases.purged()).forEach(batch -> dead.moveTo(released, batch));
      }
      case Share.Settled(long position, long after) when after == 0 -> queue.settle(position);
      case Share.Settled(long position, long after) -> queue.removeDue(after, position);
      case Share.Reranks reranks -> {
        if (reranks.position() >= marks.builtAt()) {
          rerank(tid, reranks);
        }
      }
      case Share.Judgement judgement -> marks.apply(tid, judgement.record());
    }
  }

  /** Applies the rest of a commit in the middle of which the copy was last saved. */
  public void finishCommit(Runnable maySave) {
    OpenCommit.savedIn(replica.rows())
        .filter(_ -> !WindowReplay.isUnfinished(replica.rows()))
        .ifPresent(commit -> analyse(replica.position(), commit, maySave));
  }

  /** Applies a commit from before the build's marker, or the rest of it. */
  void replay(long tid, Share.Uses commit, Runnable maySave) {
    Rows stored = replica.rows();
    analyse(tid, OpenCommit.savedIn(stored).orElse(new OpenCommit(stored, commit.uses())), maySave);
  }

  public void tick(long tid, Notice.Tick tick) {
    dueTimes.tick(tick);
    queue.tick(tid, tick);
  }

  public void reclaim(long tid, long clockMs, IdSet ids) {
    OpenSet set =
        replica.reclaimed().unfolded().stream()
            .filter(each -> each.executedAt() == tid)
            .findAny()
            .orElseThrow();
    dead.add(tid, clockMs, set, ids);
    marks.reclaimed(ids);
    parking.deadRowsChanged();
    departures.reclaimed(tid, ids);
  }

  /** Notes on this copy that its build's flood came to the object this way. */
  public void noteParent(long id, long referrer) {
    Row row = marks.awaitsOldGarbage() ? rows.get(id) : null;
    if (row != null) {
      rows.put(row.with(row.hints().supportedBy(referrer, isReferrer(referrer, row)), row.rank()));
    }
  }

  public void close() {
    dead.close();
    released.close();
    parked.close();
    searchCache.close();
    marks.filter().stop();
  }

  public void flush() {
    rows.flush();
    census.flush();
    dueTimes.flush();
    dates.flush();
    marks.flush();
    if (open != null) {
      open.flush(alarm);
    }
  }

  private void analyse(long tid, OpenCommit commit, Runnable maySave) {
    if (commit.wasAlarmed()) {
      alarm.raise("safety_alarms", "the index did not fit commit " + tid);
    }
    open = commit;
    IdSet queued = new IdSet();
    long seen = 0;
    for (Use use : commit.uses()) {
      boolean isQueued = use.makesCandidate() && mayBeQueued(use.id());
      if (++seen > commit.done()) {
        noteUse(tid, use, isQueued, maySave);
        commit.advance();
        maySave.run();
      }
      if (isQueued) {
        queued.add(use.id());
      }
    }
    dates.finish(tid);
    queue.add(tid, tid, queued);
    commit.finish();
    open = null;
  }

  private void noteUse(long tid, Use use, boolean isQueued, Runnable maySave) {
    Row old = use.creates() ? Row.empty(use.id()) : rows.get(use.id());
    if (old == null) {
      alarm.raise(
          "index_rows_missing",
          "commit " + tid + " used object " + use.id() + ", which has no index row");
      return;
    }
    if (use.creates()) {
      census.rowAdded();
      dates.countCreated(tid, use.id());
    } else {
      beforeUse.accept(old);
    }
    date(tid, old, use, maySave);
    Row row = afterUse(tid, old, use);
    if (!changedBy(old.referrers(), row.referrers(), use.referrers())
        || !changedBy(old.referents(), row.referents(), use.referents())) {
      alarm.raise(
          "safety_alarms",
          "the index row of object "
              + use.id()
              + " lacked a reference that commit "
              + tid
              + " dropped, or had one that it added");
    }
    marks.recount(old, row);
    rows.put(isQueued ? row.withLost(tid) : row);
  }

  /** Nobody reads a row as of a commit before its creation, so that needs no undoing. */
  private void date(long tid, Row old, Use use, Runnable maySave) {
    if (!use.creates()) {
      long previous = old.used() > marks.judged().through() ? old.used() : 0;
      var change =
          new Dates.Change(tid, use.id(), previous, false, use.referents(), use.referrers());
      boolean harmless = marks.of(old).isNone() && !change.dropsSupport(old.hints().support());
      if (change.references() > limits.paging().linkIds()) {
        // The commit, its date and the change of the row are each large enough for a save of their
        // own.
        Objects.requireNonNull(open).flush(alarm);
        maySave.run();
        dates.addAlone(harmless ? change.asHarmless() : change);
        maySave.run();
      } else {
        dates.add(harmless ? change.asHarmless() : change);
      }
    } else if (use.makesCandidate() && use.id() != Ids.ROOT) {
      dates.add(new Dates.Change(tid, use.id(), 0, true, ReferenceDiff.NONE, ReferenceDiff.NONE));
    }
  }

  private static boolean changedBy(Links before, Links after, ReferenceDiff diff) {
    return after.count() - before.count() == diff.added().length - diff.dropped().length;
  }

  private Row afterUse(long tid, Row old, Use use) {
    long id = use.id();
    Links in = referrers.remove(id, old.referrers(), use.referrers().dropped());
    Links out = referents.remove(id, old.referents(), use.referents().dropped());
    Row row =
        old.usedAt(tid, use.kind() == Use.Kind.REFERRED ? old.size() : use.size())
            .withLinks(
                referents.add(id, out, use.referents().added()),
                referrers.add(id, in, use.referrers().added()));
    Hints hints = old.hints().after(use.referrers());
    if (hints.holds() && !old.isSupported() && !marks.of(old).isNone()) {
      hints = hints.withoutSupport();
    }
    if (use.creates()) {
      return row.with(
          use.via() == id ? hints : hints.supportedBy(use.via(), true),
          Rank.born(tid, use.depth()));
    }
    return row.with(
        use.via() == id ? hints : hints.offered(use.via(), use.viaIsNewborn()), row.rank());
  }

  /** Null if none is parked for the row. */
  private @Nullable Row afterParkedReleases(Row row) {
    long[] dropped = parked.take(row.id());
    return dropped.length == 0 ? null : withoutReferrers(row, dropped);
  }

  private Row withoutReferrers(Row row, long[] dropped) {
    return row.withLinks(row.referents(), referrers.remove(row.id(), row.referrers(), dropped))
        .with(row.hints().after(new ReferenceDiff(LongArrays.EMPTY_ARRAY, dropped)), row.rank());
  }

  private boolean isReferrer(long referrer, Row row) {
    return referrer >= 0 && referrers().contains(row.id(), row.referrers(), referrer);
  }

  /**
   * A sweep's lines may come late. What has been linked again meanwhile is the judge's. What has
   * been used may have lost or gained its support's reference, so it gets only the rank that those
   * below it need.
   */
  private void rerank(long tid, Share.Reranks reranks) {
    IdSet unsupported = new IdSet();
    for (CollectorRecord.Lowered line : reranks.lines()) {
      Row row = mayBeQueued(line.id()) ? rows.get(line.id()) : null;
      if (row == null
          || row.rank().isBelow(line.rank())
          || !marks.of(row).isSetBy(reranks.horizon())) {
        continue;
      }
      if (marks.drafts().revive(line.id())) {
        // The judge may have checked its rank already. Until the verdict it stays a candidate.
        // Copies may know of different supports, and must all queue the same.
        unsupported.add(line.id());
      } else if (row.used() <= reranks.horizon() && isReferrer(line.support(), row)) {
        rows.put(row.with(row.hints().supportedBy(line.support(), true), line.rank()));
      } else if (line.rank().isBelow(row.rank())) {
        rows.put(row.with(row.hints().withoutSupport(), line.rank()));
        unsupported.add(line.id());
      }
    }
    suspect(tid, unsupported, marks.drafts()::revive);
  }

  /** Those that are marked lose their supports, so that their sweeps look afresh. */
  private void suspect(long tid, IdSet ids, LongPredicate keepsSupport) {
    long horizon = horizon();
    NavigableMap<Long, IdSet> byDue = new TreeMap<>();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    ids.forEach(
        id -> {
          Row row = mayBeQueued(id) ? rows.get(id) : null;
          if (row == null) {
            return;
          }
          long due = Math.max(row.used(), marks.of(row).commit());
          dues.accept(Math.max(due, row.due()));
          boolean alreadyWaiting = due > horizon && due == row.lost();
          Hints hints =
              marks.of(row).isNone() || (row.isSupported() && keepsSupport.test(id))
                  ? row.hints()
                  : row.hints().withoutSupport();
          rows.put(row.withLost(row.used()).with(hints, row.rank()));
          if (!alreadyWaiting) {
            byDue.computeIfAbsent(due, _ -> new IdSet()).add(id);
          }
        });
    queue.addAll(tid, byDue, dueMs(dues));
  }

  private void release(long tid, List<CollectorRecord.Released> references, long due) {
    long floor = replica.time().floor();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    IdSet queued = new IdSet();
    for (CollectorRecord.Released released : parking.park(tid, references, due)) {
      Row row = rows.get(released.survivor());
      if (row != null) {
        boolean isMarked = !marks.of(row).isNone();
        Row left = withoutReferrers(row, released.referrers().toArray());
        left = isMarked ? left.releasedAt(due == 0 ? floor : due) : left;
        rows.put(left);
        if (isMarked && mayBeQueued(row.id()) && !left.isSupported()) {
          queued.add(row.id());
          dues.accept(Math.max(left.due(), marks.of(row).commit()));
        }
      }
    }
    if (!references.isEmpty()) {
      queue.addReleased(tid, queued, dueMs(dues));
      replica.counters().get("survivors_queued").add(queued.size());
    }
  }

  /** When the earliest of these TIDs fell due; the present if none has. */
  private long dueMs(LongSummaryStatistics dues) {
    return dueTimes.dueMs(dues.getMin(), replica.time().clockMs());
  }

  private void purged(Row row) {
    Mark mark = marks.of(row);
    departures.purged(row.id(), marks.knownCommit(mark.commit()), mark.top() == row.id());
    marks.purged(row.id(), mark);
    referents.clear(row.id(), row.referents());
    referrers.clear(row.id(), row.referrers());
    census.rowRemoved();
  }

  private boolean mayBeQueued(long id) {
    return id != Ids.ROOT && !replica.reclaimed().contains(id);
  }
}
