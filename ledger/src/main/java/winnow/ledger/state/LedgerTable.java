package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import winnow.gate.OpenSets;
import winnow.ledger.feed.ActivityLog;
import winnow.ledger.feed.ChangeHistory;
import winnow.ledger.feed.DropHistory;
import winnow.ledger.feed.ExpiringRows;
import winnow.ledger.feed.FeedTuning;
import winnow.ledger.feed.MarkHistory;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.Batch;
import winnow.model.log.FloorHistory;
import winnow.model.message.LimitCalls;
import winnow.runtime.Consensus;
import winnow.runtime.Consensus.Place;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * A member's state and the table that it is saved in: one head row, the open sets, the prepared
 * transactions, the change feed, and the request ids. A table without a head is an unfinished copy.
 */
public final class LedgerTable {
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  static final byte[] HEAD_KEY = Keys.of('h');

  /** The log's files hold nothing up to the TID {@code heldAfter}. It is 0 if not known. */
  record Head(
      Place place,
      SavedState state,
      RetainedLog.Saved log,
      @Since(3) long heldAfter,
      @Since(6) FloorHistory.Saved floors) {
    static final Head START = at(Place.START, SavedState.START, 0, 0, 0, new FloorHistory().save());

    /** The head of a member whose consensus log has nothing up to {@code place}. */
    static Head at(
        Place place,
        SavedState state,
        long archivedAfter,
        long bodiesAfter,
        long bodiesThrough,
        FloorHistory.Saved floors) {
      return new Head(
          place,
          state,
          new RetainedLog.Saved(
              List.of(new RetainedLog.Mark(state.position(), place.index() + 1)),
              archivedAfter,
              bodiesThrough),
          bodiesAfter,
          floors);
    }

    static Head decode(byte[] row) {
      return HEAD.decodeVersioned(row, "the ledger's state");
    }

    KeyValues.Change toRow() {

      return new KeyValues.Change(HEAD_KEY, HEAD.encodeVersioned(this));
    }
  }

  private final Consensus consensus;
  private final KeyValues table;
  private final ReadDamage damage = new ReadDamage();
  private final LedgerState state;
  private final RetainedLog log;
  private final ChangeHistory changes;
  private final DropHistory drops;
  private final ActivityLog activity;

  /** Release 0.4.0 noted which commits orphaned nothing. Its rows are only removed. */
  private final ExpiringRows oldVerdicts;

  private final HeldBodies held;
  private Place place;

  /** The last commit of a state that a release without a history of drops has saved, or 0. */
  private long dropsMissingThrough;

  LedgerTable(Consensus consensus, KeyValues table, Head head, FeedTuning feedTuning) {
    this.consensus = consensus;
    this.table = table;
    place = head.place();
    state =
        new LedgerState(
            head.state(),
            new RecentRequests(table, damage),
            OpenSets.load(table),
            new PreparedRecords(table),
            new CommitMetadata(table),
            new StagedParts(table),
            new MarkHistory(table),
            new TokenTable(table));
    changes =
        new ChangeHistory(table, head.state().position(), head.state().lastCommit(), feedTuning);
    drops = new DropHistory(table);
    activity = new ActivityLog(table);
    boolean isOfOldRelease = head.state().approvals().limit().isEmpty();
    dropsMissingThrough = isOfOldRelease ? head.state().lastCommit() : 0;
    oldVerdicts = new ExpiringRows(table, 'v');
    log = new RetainedLog(consensus, table, state.staged().rows(), head.log());
    long heldAfter = head.heldAfter() != 0 ? head.heldAfter() : head.log().marks().getFirst().tid();
    held = new HeldBodies(state, heldAfter, head.floors());
  }

  public LedgerState state() {
    return state;
  }

  public Place place() {
    return place;
  }

  public void apply(Place at, Batch logged, int bytes) {
    Batch batch = state.staged().withGraphs(logged);
    state.apply(batch);
    changes.apply(batch);
    held.apply(batch);
    List<DropHistory.Drop> dropped = drops.apply(batch, state.topology().clusterVersion());
    if (state.topology().clusterVersion() >= 6) {
      activity.apply(batch, dropped);
    }
    place = at;
    log.applied(state.position(), at.index(), bytes);
  }

  /** The member's files hold nothing that died before this time, on the log's clock. */
  public long erasedMs() {
    return held.erasedMs();
  }

  public ChangeHistory changes() {
    return changes;
  }

  public ActivityLog activity() {
    return activity;
  }

  public DropHistory drops() {
    return drops;
  }

  /** True only until the first save after an upgrade from a release without that history. */
  public boolean lacksOlderDrops() {
    return dropsMissingThrough != 0;
  }

  public ReadDamage damage() {
    return damage;
  }

  RetainedLog log() {
    return log;
  }

  KeyValues rows() {
    return table;
  }

  /**
   * In a fiber: saves the state, and only then lets consensus drop what the state no longer uses.
   */
  void save(Loop loop) {
    if (dropsMissingThrough != 0) {
      long after = Math.max(state.clock().time().detachesKeptAfter(), state.lastImport().end());
      loop.awaitOffloaded(() -> DropHistory.adopt(changes, after, dropsMissingThrough, table));
      dropsMissingThrough = 0;
    }
    long[] expiredMetadata = state.metadata().findExpired(state.clock().time().floor(), loop);
    if (!log.hasArchivedBodies()) {
      held.deletedBefore(consensus.firstHeld());
    }
    Head head = new Head(place, state.save(), log.save(), held.heldAfter(), held.save());
    List<KeyValues.Change> rows = new ArrayList<>();
    state.requests().save(state.clockMs(), rows::add);
    state.openSets().save(rows::add);
    state.prepared().save(state.clockMs(), rows::add);
    long cutThrough = head.log().marks().getFirst().tid();
    state.staged().save(state.clockMs(), state.history(), cutThrough, rows::add);
    state.metadata().save(expiredMetadata, state.clockMs(), rows::add);
    changes.save(rows::add);
    drops.save(rows::add);
    activity.save(rows::add);
    state.tokens().save(rows::add);
    Runnable saveMarks = state.marks().save(state.topology().clusterVersion(), rows::add);
    long kept = state.history().at(state.clockMs() - changes.leastKeptMs()).position();
    long expired = Math.min(kept, state.clock().time().floor());
    long dropsExpired =
        Math.min(
            state.history().at(state.clockMs() - DropHistory.LEAST_KEPT_MS).position(),
            state.dropsKeptAfter());
    List<LimitCalls.Question> questions = head.state().approvals().questions();
    loop.awaitOffloaded(
        () -> {
          NavigableSet<Long> asked =
              questions.stream()
                  .map(LimitCalls.Question::commit)
                  .collect(Collectors.toCollection(TreeSet::new));
          changes.dropThrough(expired, rows::add);
          drops.dropThrough(dropsExpired, asked, rows::add);
          activity.dropThrough(dropsExpired, asked, rows::add);
          saveMarks.run();
          oldVerdicts.dropThrough(head.state().position(), rows::add);
          rows.add(head.toRow());
          table.write(rows);
        });
    state.metadata().madeDurable();
    state.staged().madeDurable();
    state.marks().madeDurable();
    RetainedLog.Mark first = head.log().marks().getFirst();
    consensus.release(head.place(), first.index() - 1);
    held.release(first);
  }
}
