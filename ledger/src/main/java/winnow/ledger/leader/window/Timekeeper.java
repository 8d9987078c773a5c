package winnow.ledger.leader.window;

import java.util.ArrayList;
import java.util.List;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.GraceClock;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.log.LedgerRecord.Hold;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Advances the log's clock, and keeps a tick from racing an order that bears on the floor. */
public final class Timekeeper {
  public static final long TICK_MS = 100;

  /** The most that one tick adds, however long the leader was frozen or cut off. */
  private static final long MAX_STEP_MS = 500;

  private final Loop loop;
  private final Sequencer sequencer;
  private final MemberClocks clocks;
  private final LedgerState state;
  private final RelinkWatch relinks;
  private final NodeReports roster;
  private final PruningFloor pruningFloor;
  private Promise<Boolean> newestRecord = Promise.of(true);
  private long lastTickMs;

  /** The log's clock once the last tick has committed. */
  private long tickedToMs;

  private boolean ranAtLastTick;

  /** The time with no leader before this term, until a tick has logged it. */
  private long unledMs;

  /** Time counts toward windows only while a re-link could commit. */
  public Timekeeper(
      Loop loop,
      Sequencer sequencer,
      LedgerState state,
      RelinkWatch relinks,
      MemberClocks clocks,
      NodeReports roster,
      long unledMs) {
    this.relinks = relinks;
    this.roster = roster;
    pruningFloor = new PruningFloor(state);
    this.unledMs = unledMs;
    this.loop = loop;
    this.sequencer = sequencer;
    this.clocks = clocks;
    this.state = state;
    lastTickMs = loop.millis();
    tickedToMs = state.clockMs();
  }

  /** The log's clock with the time that the next tick will add for what has already passed. */
  public long nowMs() {
    return tickedToMs + Math.min(loop.millis() + 1 - lastTickMs, MAX_STEP_MS);
  }

  /**
   * In a fiber. Time is in doubt until a gateway has reached the stores after it. An outage, or a
   * new term, takes back what is still in doubt.
   */
  public void tick() {
    awaitTurn();
    long now = loop.millis();
    // What is left out counts as lost time, which the status shows.
    long step = clocks.count(Math.min(now - lastTickMs, MAX_STEP_MS));
    relinks.observeStores();
    boolean runs = relinks.obstacle().isEmpty();
    boolean counts = runs && ranAtLastTick;
    long doubtMs = state.clock().time().doubtMs();
    var passed =
        new GraceClock.Step(
            step,
            unledMs + now - lastTickMs - step,
            counts ? step : -doubtMs,
            counts ? Math.min(doubtMs, relinks.doubtMs()) + step : 0,
            loop.wallMicros() / 1_000);
    unledMs = 0;
    lastTickMs = now;
    tickedToMs = state.clockMs() + step;
    ranAtLastTick = runs;
    List<Hold> holds = new ArrayList<>(state.holds());
    state.clock().keepingWindowsOpenAt(relinks.unseenLinksSinceMs()).ifPresent(holds::add);
    Notice.Tick tick = state.clock().next(passed, holds, takeCommitMicros());
    endTurn(sequencer.append(tick.with(pruningFloor.next(tick))));
  }

  /** The gateways see all that a commit waits for, but say nothing unless they have many. */
  private long takeCommitMicros() {
    long own = sequencer.takeSlowestMicros();
    long seen = roster.highest(state.topology(), Role.GATEWAY, Heartbeat.COMMIT_P95_US);
    return own == 0 || seen == 0 ? own : seen;
  }

  /** In a fiber: has the state show the time that the log's clock has missed until now. */
  public void logLostTime() {
    awaitTurn();
    if (unledMs > 0 || loop.millis() - lastTickMs > MAX_STEP_MS) {
      tick();
    }
  }

  /** In a fiber: waits until the state has every earlier tick and order applied. */
  public void awaitTurn() {
    while (!newestRecord.succeeded()) {
      newestRecord.await();
    }
  }

  /**
   * In a fiber: waits for the turn's last record. Nothing may wait between the turn's start and
   * this.
   */
  public void endTurn(Sequencer.Appended last) {
    newestRecord = last.durable();
    last.await();
  }
}
