package winnow.model.message;

import winnow.model.Role;

/** How a gateway tells the ledger that a re-link could commit. */
public final class ReachCalls {
  /** The counter that is 1 unless the ledger's leader answered the last try. */
  public static final String LEDGER_UNREACHED = "ledger_unreached";

  /** The counter of the partitions of which no store answered the last try. */
  public static final String PARTITIONS_UNREACHED = "partitions_unreached";

  /** The longest between two tries. */
  public static final long PAUSE_MS = 1_000;

  /** Tells the leader that every partition answered after its clock showed this, which may be 0. */
  @RequestId(value = 0x7697b848d5bdaa1dL, cost = Cost.PROMPT)
  public record Report(long reachedAfterMs) implements Request<Reading> {}

  /** The log's clock, and how soon the leader wants the next try. */
  public record Reading(long clockMs, long pauseMs) {}

  private ReachCalls() {}

  public static boolean isGatewayThatReachesAll(Heartbeat node) {
    return node.member().role() == Role.GATEWAY
        && node.counter(LEDGER_UNREACHED) == 0
        && node.counter(PARTITIONS_UNREACHED) == 0;
  }
}
