package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Share;
import winnow.collector.index.dead.DeadRows;
import winnow.collector.index.dead.ParkedReleases;
import winnow.collector.index.dead.ReleaseParking;
import winnow.collector.index.dead.RowRemoval;
import winnow.collector.index.past.Dates;
import winnow.collector.index.past.Past;
import winnow.collector.index.past.PastKeeper;
import winnow.collector.index.trash.Mark;
import winnow.collector.index.trash.Trash;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.log.Notice;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.replica.compacting.Compactor;
import winnow.runtime.Runs;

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
  private final IndexHeader header;
  private final Past past;
  private final PastKeeper pastKeeper;
  private final Marks marks;
  private final RowTable rows;
  private final SearchCache searchCache;
  private final DueTimes dueTimes;
  private final CandidateQueue queue;
  private final DeadRows dead;
  private final DeadRows released;
  private final ParkedReleases parked;
  private final ReleaseParking parking;
  private final RowLinks links;
  private final CommitApplier commits;
  private final SuspectApplier suspects;
  private final IndexAhead ahead;
  private final Compactor compactor;
  private final Departures departures;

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
    Rows stored = replica.rows();
    for (char kind : new char[] {Dates.KIND, Trash.SMALL, CandidateQueue.WAITING}) {
      stored.keepInRuns(kind, () -> replica.cluster().topology().clusterVersion() >= Runs.SINCE);
    }
    alarm = new Alarm(replica);
    header = new IndexHeader(stored);

    parked = new ParkedReleases(stored, replica.counters(), spare);
    rows = new RowTable(stored, limits, replica.counters(), this::afterParkedReleases);
    searchCache = new SearchCache(replica.loop(), rows, spare, limits.cacheBytes());
    links = new RowLinks(stored, limits);
    dueTimes = new DueTimes(stored);
    past =
        new Past(
            stored,
            limits,
            replica.partitions(),
            replica.counters(),
            Marks.judgedIn(stored).through());
    pastKeeper = new PastKeeper(replica, past, spare, limits.epochBytes());
    pastKeeper.wake();
    marks = new Marks(replica, rows, links.referrers(), past, limits, spare);
    queue = new CandidateQueue(replica, limits, dueTimes, this::horizon);
    dead = new DeadRows(replica.rows(), replica.counters(), DeadRows.UNRELEASED, limits.purgeIds());
    released =
        new DeadRows(replica.rows(), replica.counters(), DeadRows.RELEASED, limits.purgeIds());
    parking =
        new ReleaseParking(
            replica, parked, rows, marks, List.of(dead, released), limits.purgeIds());
    commits = new CommitApplier(this, replica, rows, links, header, beforeUse);
    suspects = new SuspectApplier(this, replica, rows, links);
    ahead = new IndexAhead(replica, rows, links, this);
    compactor = new Compactor(replica, "index", header.shrinkage(), limits.cacheBytes() / 2);
    new RowRemoval(
            replica,
            rows,
            dead,
            released,
            parking,
            ahead,
            compactor,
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
    return past.dates();
  }

  public Past past() {
    return past;
  }

  /** In a fiber: waits until the {@link #past} knows the commits through a TID. */
  public void awaitPast(long tid) {
    pastKeeper.await(tid);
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
    return links.referents();
  }

  public LinkChunks referrers() {
    return links.referrers();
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
      case Share.Uses commit -> commits.apply(tid, commit, maySave);
      case Share.Suspects named -> suspects.suspect(tid, named.ids(), _ -> false);
      case Share.Releases releases -> {
        suspects.release(tid, releases.pairs().after(releases.references()), releases.due());
        Arrays.stream(releases.purged()).forEach(batch -> dead.moveTo(released, batch));
      }
      case Share.Settled(long position, long after) when after == 0 -> queue.settle(position);
      case Share.Settled(long position, long after) -> queue.removeDue(after, position);
      case Share.Reranks reranks -> {
        if (reranks.position() >= marks.builtAt() && reranks.position() >= rows.era().marker()) {
          suspects.rerank(tid, reranks);
        }
      }
      case Share.Judgement judgement -> marks.apply(tid, judgement.record());
    }
    pastKeeper.wake();
  }

  /** Applies the rest of a commit in the middle of which the copy was last saved. */
  public void finishCommit(Runnable maySave) {
    commits.finishCommit(maySave);
    pastKeeper.wake();
  }

  /** Applies a commit from before the build's marker, or the rest of it. */
  void replay(long tid, Share.Uses commit, Runnable maySave) {
    commits.replay(tid, commit, maySave);
    pastKeeper.wake();
  }

  /** Some other partitions are being built again, from this marker. */
  public void outlive(long marker) {
    rows.forgetRanks(marker, marks.judged().through());
    marks.breakChain(marker);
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
    dead.add(tid, clockMs, set.due(), set.horizon(), ids);
    marks.reclaimed(ids);
    parking.deadRowsChanged();
    departures.reclaimed(tid, ids);
  }

  /** Notes on this copy that its build's flood came this way to a row that was just read. */
  public void noteParent(Row row, long referrer) {
    if (marks.awaitsOldGarbage()) {
      rows.put(
          row.with(row.hints().supportedBy(referrer, links.isReferrer(referrer, row)), row.rank()));
    }
  }

  public void close() {
    dead.close();
    released.close();
    parked.close();
    compactor.close();
    searchCache.close();
    marks.filter().stop();
    marks.totals().close();
  }

  public void flush() {
    rows.flush();
    header.flush();
    dueTimes.flush();
    dates().flush();
    marks.flush();
    commits.flush();
  }

  /** Null if none is parked for the row. */
  private @Nullable Row afterParkedReleases(Row row) {
    long[] dropped = parked.take(row.id());
    return dropped.length == 0 ? null : links.withoutReferrers(row, dropped);
  }

  /** Most rows of a large set have no mark of their own, and leave the trash together. */
  private void purged(List<Row> removed) {
    LongArrayList unmarked = new LongArrayList(removed.size());
    for (Row row : removed) {
      if (row.mark().isNone()) {
        unmarked.add(row.id());
      } else {
        departed(row.mark(), IdSet.of(row.id()));
        marks.purged(row.id(), row.mark());
      }
      links.clear(row);
      header.rowRemoved();
    }
    marks.trash().removeLarge(IdSet.of(unmarked.toLongArray()), this::departed);
  }

  private void departed(Mark mark, IdSet ids) {
    long commit = marks.knownCommit(mark.commit());
    ids.forEach(id -> departures.purged(id, commit, mark.top() == id));
  }
}
