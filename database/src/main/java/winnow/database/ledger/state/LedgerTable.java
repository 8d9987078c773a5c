package winnow.database.ledger.state;

import java.util.ArrayList;
import java.util.List;
import winnow.database.feed.ChangeHistory;
import winnow.database.feed.FeedTuning;
import winnow.database.ledger.Consensus;
import winnow.database.ledger.Consensus.Place;
import winnow.gate.OpenSets;
import winnow.model.codec.Codec;
import winnow.model.log.Batch;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * A member's state and the table that it is saved in: one head row, the open sets, the change feed,
 * and the request ids. A table without a head is an unfinished copy.
 */
public final class LedgerTable {
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  static final byte[] HEAD_KEY = Keys.of('h');

  record Head(Place place, LedgerState.Saved state, RetainedLog.Saved log) {
    static final Head START = at(Place.START, LedgerState.Saved.START, 0, 0);

    /** The head of a member whose consensus log has nothing up to {@code place}. */
    static Head at(Place place, LedgerState.Saved state, long archivedAfter, long bodiesThrough) {
      return new Head(
          place,
          state,
          new RetainedLog.Saved(
              List.of(new RetainedLog.Mark(state.position(), place.index() + 1)),
              archivedAfter,
              bodiesThrough));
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
  private Place place;

  LedgerTable(Consensus consensus, KeyValues table, Head head, FeedTuning feedTuning) {
    this.consensus = consensus;
    this.table = table;
    place = head.place();
    state = new LedgerState(head.state(), new RecentRequests(table, damage), OpenSets.load(table));
    changes = new ChangeHistory(table, head.state().lastCommit(), feedTuning);
    log = new RetainedLog(consensus, table, head.log());
  }

  public LedgerState state() {
    return state;
  }

  public Place place() {
    return place;
  }

  public void apply(Place at, Batch batch, int bytes) {
    state.apply(batch);
    changes.apply(batch);
    place = at;
    log.applied(state.position(), at.index(), bytes);
  }

  public ChangeHistory changes() {
    return changes;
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
    Head head = new Head(place, state.save(), log.save());
    List<KeyValues.Change> rows = new ArrayList<>();
    state.requests().save(state.clockMs(), rows::add);
    state.openSets().save(rows::add);
    changes.save(rows::add);
    long kept = state.history().at(state.clockMs() - changes.leastKeptMs()).position();
    long expired = Math.min(kept, state.clock().time().floor());
    loop.awaitOffloaded(
        () -> {
          changes.dropThrough(expired, rows::add);
          rows.add(head.toRow());
          table.write(rows);
        });
    consensus.release(head.place(), head.log().marks().getFirst().index() - 1);
  }
}
