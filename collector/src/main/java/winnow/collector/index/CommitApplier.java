package winnow.collector.index;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Share;
import winnow.collector.analyser.Use;
import winnow.collector.index.past.Dates;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.ReferenceDiff;
import winnow.replica.Replica;
import winnow.replica.Rows;

/**
 * Applies what commits did to the index's rows, dates the changes, and queues the objects that lost
 * a reference. A copy may be saved in the middle of a commit.
 */
final class CommitApplier {
  private final Replica replica;
  private final RowTable rows;
  private final RowLinks links;
  private final IndexHeader header;
  private final Consumer<Row> beforeUse;
  private final CollectorTuning limits;
  private final Alarm alarm;
  private final Dates dates;
  private final Marks marks;
  private final CandidateQueue queue;
  private @Nullable OpenCommit open;

  CommitApplier(
      Index index,
      Replica replica,
      RowTable rows,
      RowLinks links,
      IndexHeader header,
      Consumer<Row> beforeUse) {
    this.replica = replica;
    this.rows = rows;
    this.links = links;
    this.header = header;
    this.beforeUse = beforeUse;

    limits = index.limits();
    alarm = index.alarm();
    dates = index.dates();
    marks = index.marks();
    queue = index.queue();
  }

  void apply(long tid, Share.Uses commit, Runnable maySave) {
    analyse(tid, new OpenCommit(replica.rows(), commit.uses()), maySave);
  }

  void finishCommit(Runnable maySave) {
    OpenCommit.savedIn(replica.rows())
        .filter(_ -> !WindowReplay.isUnfinished(replica.rows()))
        .ifPresent(commit -> analyse(replica.position(), commit, maySave));
  }

  void replay(long tid, Share.Uses commit, Runnable maySave) {
    Rows stored = replica.rows();
    analyse(tid, OpenCommit.savedIn(stored).orElse(new OpenCommit(stored, commit.uses())), maySave);
  }

  void flush() {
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
      boolean isQueued = use.makesCandidate() && queue.mayTake(use.id());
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
      header.rowAdded();
    } else {
      beforeUse.accept(old);
    }
    boolean isJudged = tid <= marks.judged().through();
    if (!isJudged) {
      date(tid, old, use, maySave);
    }
    Row row = isJudged ? unranked(afterUse(tid, old, use)) : afterUse(tid, old, use);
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

  /**
   * A partial build replays commits that have been judged. The lines of those verdicts are lost, so
   * nothing is known of the ranks and supports of what the commits used.
   */
  private static Row unranked(Row row) {
    return row.with(row.hints().withoutSupport(), Rank.OLD);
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
      return;
    }
    dates.countCreated(tid, use.id());
    if (use.makesCandidate() && use.id() != Ids.ROOT) {
      dates.add(new Dates.Change(tid, use.id(), 0, true, ReferenceDiff.NONE, ReferenceDiff.NONE));
    }
  }

  private static boolean changedBy(Links before, Links after, ReferenceDiff diff) {
    return after.count() - before.count() == diff.added().length - diff.dropped().length;
  }

  private Row afterUse(long tid, Row old, Use use) {
    long id = use.id();
    Row row =
        links.after(
            use, old.usedAt(tid, use.kind() == Use.Kind.REFERRED ? old.size() : use.size()));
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
}
