package winnow.database.ledger.leader;

import java.util.function.Supplier;
import winnow.database.ledger.state.LedgerState;
import winnow.model.log.LogRecord;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Advances the log's clock, and keeps a tick from racing an order that bears on the floor. */
final class Timekeeper {
  static final long TICK_MS = 100;

  /** The most that one tick adds, however long the leader was frozen or cut off. */
  private static final long MAX_STEP_MS = 500;

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private Promise<Boolean> newestRecord = Promise.of(true);
  private long lastTickMs;

  Timekeeper(Loop loop, Sequencer sequencer, LedgerState state) {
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
    inTurn(
        () -> {
          long now = loop.millis();
          long step = Math.min(now - lastTickMs, MAX_STEP_MS);
          lastTickMs = now;
          return state.clock().next(step, !state.holds().isEmpty(), sequencer.takeSlowestMicros());
        });
  }

  /**
   * In a fiber: commits a record that is made from a state in which all earlier ones are applied.
   */
  void inTurn(Supplier<LogRecord> record) {
    while (!newestRecord.succeeded()) {
      newestRecord.await();
    }
    Sequencer.Appended appended = sequencer.append(record.get());
    newestRecord = appended.durable();
    appended.await();
  }
}
