package winnow.ledger.leader;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import winnow.ledger.leader.window.Timekeeper;
import winnow.ledger.state.LedgerState;
import winnow.model.Token;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * Revokes a named token when its time is up, so that no clock can bring it back. That is for good,
 * so it goes by the time of day that a majority of the members have reached.
 */
public final class TokenExpiry {
  private static final long COMPARE_EVERY_MS = 1_000;
  private static final long CALL_MS = 200;

  @Dispensable
  @RequestId(value = 0x4f83d1a6b92c70e5L, cost = Cost.PROMPT)
  record GetTimeOfDay() implements Request<TimeOfDay> {}

  record TimeOfDay(long millis) {}

  private final Loop loop;
  private final Network network;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final Timekeeper timekeeper;
  private final Supplier<List<String>> members;
  private Promise<Boolean> comparison = Promise.of(true);
  private long compareAtMs = Long.MIN_VALUE;

  /** The majority's time of day, less this member's monotonic time. */
  private OptionalLong offsetMs = OptionalLong.empty();

  /** Every member answers, whether or not it leads. */
  public static void serve(Loop loop, Network network) {
    network.serve(GetTimeOfDay.class, _ -> new TimeOfDay(loop.wallMicros() / 1_000));
  }

  TokenExpiry(
      Loop loop,
      Network network,
      Sequencer sequencer,
      LedgerState state,
      Timekeeper timekeeper,
      Supplier<List<String>> members) {
    this.loop = loop;
    this.network = network;
    this.sequencer = sequencer;
    this.state = state;
    this.timekeeper = timekeeper;
    this.members = members;
  }

  /** Until a majority has answered in this term, it is the leader's own time of day. */
  long nowMs() {
    return offsetMs.isPresent() ? offsetMs.getAsLong() + loop.millis() : loop.wallMicros() / 1_000;
  }

  /** In a fiber: logs the expiries that are due, and returns the time up to which it has. */
  long settle() {
    // Once it has a time, it must follow the clocks when they are corrected.
    boolean needsTheTime = state.tokens().someWillExpire() || offsetMs.isPresent();
    if (needsTheTime && loop.millis() >= compareAtMs) {
      compareAtMs = loop.millis() + COMPARE_EVERY_MS;
      comparison = loop.fork(this::compare);
    }
    comparison.await();
    long nowMs = nowMs();
    if (offsetMs.isPresent() && !state.tokens().dueAt(nowMs).isEmpty()) {
      // A revocation goes by name, so no order that replaces the token may be on its way.
      timekeeper.awaitTurn();
      for (Token token : state.tokens().dueAt(nowMs)) {
        // The TID tells an expiry from an operator's revocation.
        sequencer.appendAbove(
            token.expiresAtMs() * 1_000, _ -> new LedgerRecord.RevokeToken(token.name()));
      }
      timekeeper.endTurn(sequencer.barrier());
    }
    return nowMs;
  }

  private boolean compare() {
    List<String> asked = members.get();
    network.canvass(asked, new GetTimeOfDay(), CALL_MS).values().stream()
        .map(TimeOfDay::millis)
        .sorted(Comparator.reverseOrder())
        .skip(asked.size() / 2)
        .findFirst()
        .ifPresent(reached -> offsetMs = OptionalLong.of(reached - loop.millis()));
    return true;
  }
}
