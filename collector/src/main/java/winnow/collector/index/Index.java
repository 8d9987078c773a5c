package winnow.collector.index;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Share;
import winnow.collector.analyser.Use;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Notice;
import winnow.replica.Replica;
import winnow.replica.Rows;

/**
 * One partition of the reference index. At the replica's position it equals the graph, plus the
 * references of dead objects that are not yet released. Apart from hints and the removal of dead
 * rows, only the log changes it.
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
  private final Limits limits;
  private final Alarm alarm;
  private final Census census;
  private final RowTable rows;
  private final LinkEditor referents;
  private final LinkEditor referrers;
  private final CandidateQueue queue;
  private final DeadRows dead;
  private final DeadRows released;
  private final Consumer<Row> beforeUse;
  private final Departures departures;

  /**
   * Opens the index on the replica's rows.
   *
   * @param beforeUse is shown the old row of each object that a commit uses
   */
  public Index(Replica replica, Limits limits, Consumer<Row> beforeUse, Departures departures) {
    this.departures = departures;
    this.replica = replica;
    this.limits = limits;
    this.beforeUse = beforeUse;
    Rows stored = replica.rows();
    alarm = new Alarm(replica);
    census = new Census(stored);
    rows = new RowTable(stored, limits);
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
    queue = new CandidateQueue(replica, limits);
    dead = new DeadRows(replica, DeadRows.UNRELEASED, limits.purgeIds());
    released = new DeadRows(replica, DeadRows.RELEASED, limits.purgeIds());
    new RowRemoval(replica, dead, released, census, this::purge, departures::batchEnded).start();
  }

  /** Null if the object was never created, or is purged. */
  public @Nullable Row row(long id) {
    return rows.get(id);
  }

  public Alarm alarm() {
    return alarm;
  }

  public Limits limits() {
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

  public DeadRows dead() {
    return dead;
  }

  public void apply(long tid, Share share) {
    switch (share) {
      case Share.Uses commit -> analyse(tid, commit.uses());
      case Share.Suspects suspects -> suspect(tid, suspects.ids());
      case Share.Releases releases -> {
        release(tid, releases.references());
        Arrays.stream(releases.purged()).forEach(batch -> dead.moveTo(released, batch));
        departures.batchEnded();
      }
      case Share.Settled settled -> queue.settle(settled.position());
    }
  }

  public void tick(long tid, Notice.Tick tick) {
    queue.tick(tid, tick);
  }

  public void reclaim(long tid, long clockMs, IdSet ids) {
    dead.add(tid, clockMs, ids);
    departures.reclaimed(tid, ids);
  }

  /** Makes {@code referrer} the object's hint on this copy, if it still is a referrer. */
  public void repairHint(long id, long referrer) {
    Row row = rows.get(id);
    if (row != null && referrers().contains(id, row.referrers(), referrer)) {
      rows.put(row.withHint(referrer));
    }
  }

  public void close() {
    dead.close();
    released.close();
  }

  public void flush() {
    rows.flush();
    census.flush();
  }

  private void analyse(long tid, List<Use> uses) {
    IdSet queued = new IdSet();
    for (Use use : uses) {
      Row old = use.creates() ? Row.empty(use.id()) : rows.get(use.id());
      if (old == null) {
        alarm.raise(
            "index_rows_missing",
            "commit " + tid + " used object " + use.id() + ", which has no index row");
        continue;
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
      boolean dropped = use.referrers().dropped().length > 0;
      if (use.makesCandidate() && mayBeQueued(use.id())) {
        queued.add(use.id());
        long parent = dropped ? use.referrers().dropped()[0] : LastDrop.NO_PARENT;
        row = row.withLost(tid).withDrop(row.drop().replacedBy(tid, parent));
      }
      rows.put(row);
    }
    queue.add(tid, tid, queued);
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
    long hint = row.hint();
    long secondHint = row.secondHint();
    if (use.via() != id) {
      if (hint == Row.NO_HINT && !use.viaIsNewborn()) {
        hint = use.via();
      } else if (secondHint == Row.NO_HINT || !use.viaIsNewborn()) {
        secondHint = use.via();
      }
    }
    int size = use.kind() == Use.Kind.REFERRED ? row.size() : use.size();
    return new Row(id, size, tid, row.lost(), out, in, hint, secondHint, row.drop());
  }

  private Row withoutReferrers(Row row, long[] dropped) {
    return row.withoutReferrers(dropped, referrers.remove(row.id(), row.referrers(), dropped));
  }

  private void suspect(long tid, IdSet ids) {
    long floor = replica.time().floor();
    NavigableMap<Long, IdSet> byDue = new TreeMap<>();
    ids.forEach(
        id -> {
          Row row = mayBeQueued(id) ? rows.get(id) : null;
          if (row == null) {
            return;
          }
          long due = row.used();
          boolean alreadyWaiting = due > floor && due == row.lost();
          if (!alreadyWaiting) {
            rows.put(row.withLost(due));
            byDue.computeIfAbsent(due, _ -> new IdSet()).add(id);
          }
        });
    queue.addAll(tid, byDue);
  }

  private void release(long tid, List<CollectorRecord.Released> references) {
    IdSet queued = new IdSet();
    for (CollectorRecord.Released released : references) {
      Row row = rows.get(released.survivor());
      if (row != null) {
        long[] dropped = released.referrers().toArray();
        departures.released(row, dropped);
        rows.put(
            withoutReferrers(row, dropped).withDrop(row.drop().releasedAt(replica.time().floor())));
        if (mayBeQueued(row.id())) {
          queued.add(row.id());
        }
      }
    }
    queue.add(tid, 0, queued);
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

  private boolean mayBeQueued(long id) {
    return id != Ids.ROOT && !replica.reclaimed().contains(id);
  }
}
