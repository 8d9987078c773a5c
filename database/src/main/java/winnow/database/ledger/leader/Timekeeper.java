package winnow.database.ledger.leader;

import java.util.function.BooleanSupplier;
import winnow.database.ledger.state.GraceClock;
import winnow.database.ledger.state.LedgerState;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Advances the log's clock, and keeps a tick from racing an order that bears on the floor. */
final class Timekeeper {
  static final long TICK_MS = 100;

  /** The most that one tick adds, however long the leader was frozen or cut off. */
  private static final long MAX_STEP_MS = 500;

  /** The longest that an outage goes unnoticed: a gateway's pause, its try, and two heartbeats. */
  private static final long UNNOTICED_MS = 3_500;

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final BooleanSupplier windowRuns;
  private Promise<Boolean> newestRecord = Promise.of(true);
  private long lastTickMs;
  private boolean ranAtLastTick;

  /** What an outage takes back. It is at most half of what was counted, so windows always end. */
  private long inDoubtMs;

  /** Time counts toward windows only while {@code windowRuns}. */
  Timekeeper(Loop loop, Sequencer sequencer, LedgerState state, BooleanSupplier windowRuns) {
    this.windowRuns = windowRuns;
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    lastTickMs = loop.millis();
  }

  /** The log's clock with the time that the next tick will add for what has already passed. */
  long nowMs() {
    return state.clockMs() + Math.min(loop.millis() + 1 - lastTickMs, MAX_STEP_MS);
  }

  /** In a fiber. */
  void tick() {
    awaitTurn();
    long now = loop.millis();
    long step = Math.min(now - lastTickMs, MAX_STEP_MS);
    boolean runs = windowRuns.getAsBoolean();
    long counted = runs && ranAtLastTick ? step : -inDoubtMs;
    inDoubtMs = counted < 0 ? 0 : Math.min(inDoubtMs + counted / 2, UNNOTICED_MS);
    var passed = new GraceClock.Step(step, now - lastTickMs - step, counted);
    lastTickMs = now;
    ranAtLastTick = runs;
    endTurn(
        sequencer.append(state.clock().next(passed, state.holds(), sequencer.takeSlowestMicros())));
  }

  /** In a fiber: waits until the state has every earlier tick and order applied. */
  void awaitTurn() {
    while (!newestRecord.succeeded()) {
      newestRecord.await();
    }
  }

  /**
   * In a fiber: waits for the turn's last record. Nothing may wait between the turn's start and
   * this.
   */
  void endTurn(Sequencer.Appended last) {
    newestRecord = last.durable();
    last.await();
  }
}
