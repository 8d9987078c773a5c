package winnow.collector.index;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Share;
import winnow.collector.analyser.Use;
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
 * <p>Every object that is not reclaimed has a referrer of lower {@link Rank}, which may be a dead
 * one that awaits its release, or else is queued. So the lowest object of a dead set is always
 * found.
 */
public final class Index {
  /** Hears how objects leave the index. Its calls may not wait. */
  public interface Departures {
    void reclaimed(long tid, IdSet ids);

    /** The row is about to lose these reclaimed referrers, which ascend. */
    void released(Row survivor, long[] referrers);

    void purged(Row row);

    /** Follows the releases of one record, or the purges of one batch of dead rows. */
    void batchEnded();
  }

  private final Replica replica;
  private final CollectorTuning limits;
  private final Alarm alarm;
  private final IndexHeader census;
  private final RankEra era;
  private final RowTable rows;
  private final LinkEditor referents;
  private final LinkEditor referrers;
  private final DueTimes dueTimes;
  private final CandidateQueue queue;
  private final DeadRows dead;
  private final DeadRows released;
  private final Consumer<Row> beforeUse;
  private final Departures departures;
  private @Nullable OpenCommit open;

  /**
   * Opens the index on the replica's rows.
   *
   * @param beforeUse is shown the old row of each object that a commit uses
   */
  public Index(
      Replica replica, CollectorTuning limits, Consumer<Row> beforeUse, Departures departures) {
    this.departures = departures;
    this.replica = replica;
    this.limits = limits;
    this.beforeUse = beforeUse;
    Rows stored = replica.rows();
    alarm = new Alarm(replica);
    census = new IndexHeader(stored);
    era = new RankEra(stored);
    rows = new RowTable(stored, limits);
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
    dueTimes = new DueTimes(stored);
    queue = new CandidateQueue(replica, limits);
    queue.groupOldLists(this::lostAt);
    dead = new DeadRows(replica, DeadRows.UNRELEASED, limits.purgeIds());
    released = new DeadRows(replica, DeadRows.RELEASED, limits.purgeIds());
    new RowRemoval(replica, dead, released, census, this::purge, departures::batchEnded).start();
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

  public Alarm alarm() {
    return alarm;
  }

  public RankEra era() {
    return era;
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

  /** Applies a record. Between the uses of a commit it runs {@code maySave}. */
  public void apply(long tid, Share share, Runnable maySave) {
    switch (share) {
      case Share.Uses commit ->
          analyse(tid, new OpenCommit(replica.rows(), commit.uses()), maySave);
      case Share.Suspects suspects -> suspect(tid, suspects.ids());
      case Share.Releases releases -> {
        release(tid, releases.references(), releases.due());
        Arrays.stream(releases.purged()).forEach(batch -> dead.moveTo(released, batch));
        departures.batchEnded();
      }
      case Share.Settled(long position, long after) when after == 0 -> queue.settle(position);
      case Share.Settled(long position, long after) -> queue.removeDue(after, position);
      case Share.Reranks reranks -> {
        if (era.includes(reranks.position())) {
          rerank(tid, reranks.lines());
        }
      }
      case Share.RanksStarted started -> era.start(tid, started.position());
    }
  }

  /** Applies the rest of a commit in the middle of which the copy was last saved. */
  public void finishCommit(Runnable maySave) {
    OpenCommit.savedIn(replica.rows())
        .ifPresent(commit -> analyse(replica.position(), commit, maySave));
  }

  public void tick(long tid, Notice.Tick tick) {
    dueTimes.tick(tick);
    queue.tick(tid, tick);
  }

  public void reclaim(long tid, long clockMs, IdSet ids) {
    long due =
        replica.reclaimed().unfolded().stream()
            .filter(set -> set.executedAt() == tid)
            .mapToLong(OpenSet::due)
            .findAny()
            .orElseThrow();
    dead.add(tid, clockMs, due, ids);
    departures.reclaimed(tid, ids);
  }

  /**
   * Notes on this copy that a sweep which began at the position found the referrer below the rank.
   */
  public void noteSupport(long id, long referrer, Rank rank, long position) {
    Row row = era.includes(position) ? rows.get(id) : null;
    if (row != null && !row.rank().isBelow(rank) && isReferrer(referrer, row)) {
      rows.put(row.turnedTo(referrer, row.rank()));
    }
  }

  /** Notes on this copy that its build's flood came to the object this way. */
  public void noteParent(long id, long referrer) {
    Row row = era.hasStarted() ? null : rows.get(id);
    if (row != null && isReferrer(referrer, row)) {
      rows.put(row.with(row.hints().supportedBy(referrer), row.rank()));
    }
  }

  public void close() {
    dead.close();
    released.close();
  }

  public void flush() {
    rows.flush();
    census.flush();
    dueTimes.flush();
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
        noteUse(tid, use, isQueued);
        commit.advance();
        maySave.run();
      }
      if (isQueued) {
        queued.add(use.id());
      }
    }
    queue.add(tid, tid, queued);
    commit.finish();
    open = null;
  }

  private void noteUse(long tid, Use use, boolean isQueued) {
    Row old = use.creates() ? Row.empty(use.id()) : rows.get(use.id());
    if (old == null) {
      alarm.raise(
          "index_rows_missing",
          "commit " + tid + " used object " + use.id() + ", which has no index row");
      return;
    }
    if (use.creates()) {
      census.rowAdded();
    } else {
      beforeUse.accept(old);
    }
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
    if (isQueued) {
      row = row.withLost(tid).withDrop(dropAfter(tid, old, row, use));
    }
    if (!use.creates() && use.via() != use.id()) {
      row = row.withDrop(row.drop().linkedAt(tid, use.via(), use.viaIsNewborn()));
    }
    rows.put(row);
  }

  private static LastDrop dropAfter(long tid, Row old, Row row, Use use) {
    LastDrop drop = row.drop().replacedBy(tid, use.referrers().dropped());
    return isLeftOnlyByChildren(old.hints(), use)
        ? drop.asByChild(old.isSupported() ? LastDrop.Link.NONE : old.drop().standingCut())
        : drop;
  }

  /**
   * A child and its parent let go of each other in one commit. That looks the same from both ends,
   * so a referrer that the hints take for the way up is no child.
   */
  private static boolean isLeftOnlyByChildren(Hints hints, Use use) {
    long up = hints.first() == Hints.ABSENT ? hints.second() : hints.first();
    long[] dropped = use.referrers().dropped();
    return dropped.length > 0
        && Arrays.stream(dropped)
            .allMatch(id -> id != up && Arrays.binarySearch(use.referents().dropped(), id) >= 0);
  }

  private static boolean changedBy(Links before, Links after, ReferenceDiff diff) {
    return after.count() - before.count() == diff.added().length - diff.dropped().length;
  }

  private Row afterUse(long tid, Row old, Use use) {
    long id = use.id();
    Row row = withoutReferrers(old, use.referrers().dropped());
    Links in = referrers.add(id, row.referrers(), use.referrers().added());
    Links out = referents.remove(id, row.referents(), use.referents().dropped());
    out = referents.add(id, out, use.referents().added());
    Hints hints =
        use.via() == id ? row.hints() : row.hints().offered(use.via(), use.viaIsNewborn());
    Rank rank = row.rank();
    if (!era.hasStarted()) {
      // The build may have taken a ring of garbage for supports, and this may be a link into it.
      hints =
          use.referrers().added().length + use.referrers().dropped().length > 0
              ? hints.unproven()
              : hints;
    } else if (use.creates()) {
      rank = Rank.born(tid, use.depth());
      hints = use.via() == id ? hints : hints.supportedBy(use.via());
    }
    int size = use.kind() == Use.Kind.REFERRED ? row.size() : use.size();
    boolean mayGetFirstHint =
        !use.creates() && row.hints().first() == Hints.ABSENT && use.referrers().added().length > 0;
    LastDrop drop = mayGetFirstHint ? row.drop().withHintAt(tid) : row.drop();
    return new Row(id, size, tid, row.lost(), out, in, hints, rank, drop);
  }

  private Row withoutReferrers(Row row, long[] dropped) {
    return row.withoutReferrers(dropped, referrers.remove(row.id(), row.referrers(), dropped));
  }

  private boolean isReferrer(long referrer, Row row) {
    return referrer >= 0 && referrers().contains(row.id(), row.referrers(), referrer);
  }

  /**
   * A support may have been dropped since the sweep read it. What lies below still needs the rank.
   */
  private void rerank(long tid, List<CollectorRecord.Lowered> lines) {
    IdSet unsupported = new IdSet();
    for (CollectorRecord.Lowered line : lines) {
      Row row = mayBeQueued(line.id()) ? rows.get(line.id()) : null;
      if (row == null || !line.rank().isBelow(row.rank())) {
        continue;
      }
      if (isReferrer(line.support(), row)) {
        rows.put(row.turnedTo(line.support(), line.rank()));
      } else {
        rows.put(row.with(row.hints(), line.rank()));
        unsupported.add(line.id());
      }
    }
    suspect(tid, unsupported);
  }

  /** Whatever was known of their supports is dropped, so that their sweeps look afresh. */
  private void suspect(long tid, IdSet ids) {
    long floor = replica.time().floor();
    NavigableMap<Long, IdSet> byDue = new TreeMap<>();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    ids.forEach(
        id -> {
          Row row = mayBeQueued(id) ? rows.get(id) : null;
          if (row == null) {
            return;
          }
          long due = row.used();
          dues.accept(row.due());
          boolean alreadyWaiting = due > floor && due == row.lost();
          rows.put(row.withLost(due).with(row.hints().unproven(), row.rank()));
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
    for (CollectorRecord.Released released : references) {
      Row row = rows.get(released.survivor());
      if (row != null) {
        long[] dropped = released.referrers().toArray();
        departures.released(row, dropped);
        Row left =
            withoutReferrers(row, dropped)
                .withDrop(row.drop().releasedAt(floor, due == 0 ? floor : due));
        rows.put(left);
        if (mayBeQueued(row.id()) && !left.isSupported()) {
          queued.add(row.id());
          dues.accept(left.due());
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

  private void purge(long id) {
    Row row = rows.get(id);
    if (row != null) {
      departures.purged(row);
      referents.clear(id, row.referents());
      referrers.clear(id, row.referrers());
      rows.remove(id);
      census.rowRemoved();
    }
  }

  private long lostAt(long id) {
    Row row = rows.get(id);
    return row == null ? 0 : row.lost();
  }

  private boolean mayBeQueued(long id) {
    return id != Ids.ROOT && !replica.reclaimed().contains(id);
  }
}
