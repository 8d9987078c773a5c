package winnow.gateway;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import winnow.gateway.rescue.RescueCommit;
import winnow.gateway.rescue.RescueReads;
import winnow.model.message.Api;
import winnow.model.message.Order;

/**
 * All attempts at a rescue with one ticket and one content, on any gateway. They share a request
 * id, so at most one commits, and that id is barred before any of them is refused.
 */
final class RescueCall {
  /** Within the ten minutes for which the ledger knows a request id and a dropped reference. */
  private static final long TICKET_MS = 480_000;

  /** With these, a commit is refused because of what has happened since it was worked out. */
  private static final Set<Refusal.Code> OVERTAKEN =
      Set.of(Refusal.Code.CONFLICT, Refusal.Code.RECLAIMED, Refusal.Code.DANGLING_REFERENCE);

  private final RescueReads reads;
  private final Database database;
  private final String requestId;
  private final Rescues.Signature signature;

  /** The position of the ticket. */
  final long since;

  /** No attempt had this request id before this position. */
  private final long after;

  RescueCall(
      RescueReads reads,
      Rescues.Signature signature,
      String requestId,
      Order.Ticket ticket,
      boolean isBrought) {
    this.signature = signature;
    this.reads = reads;
    database = reads.database();
    this.requestId = requestId;
    since = ticket.position();
    long now = database.newTicket().position();
    // It would never grow too old, and so outlast the ledger's memory of its request id.
    if (since > now) {
      throw new Refusal(Refusal.Code.INVALID, "the ticket is not of this database");
    }
    after = isBrought ? since : now;
  }

  /** {@code ifMade} gives the answer if another attempt has committed, from that one's TID. */
  <T> T once(Supplier<T> attempt, LongFunction<T> ifMade) {
    OptionalLong made = madeAt();
    if (made.isEmpty()) {
      try {
        if (since < database.positionAgo(TICKET_MS)) {
          throw new Refusal(Refusal.Code.CONFLICT, "the ticket is too old; get a new one");
        }
        return Gateway.refusing(attempt);
      } catch (Refusal refusal) {
        made = OptionalLong.of(madeDespite(refusal));
      }
    }
    long tid = made.getAsLong();
    return Gateway.refusing(() -> ifMade.apply(tid));
  }

  OptionalLong madeAt() {
    return database.committedAt(requestId);
  }

  long commit(RescueCommit commit) {
    var transaction =
        new Api.Transaction(
            requestId,
            commit.puts(),
            commit.edits(),
            commit.checks(),
            signature.note().getBytes(StandardCharsets.UTF_8),
            after,
            signature.author());
    try {
      return database.commitUnlessDropped(transaction, commit.watched(), commit.since());
    } catch (Refusal refusal) {
      throw OVERTAKEN.contains(refusal.code()) ? new Overtaken(refusal) : refusal;
    }
  }

  /**
   * Bars the attempts that are still on their way, and throws the refusal unless one has committed.
   */
  private long madeDespite(Refusal refusal) {
    boolean wasBarred = refusal.code() == Refusal.Code.EXPIRED;
    if (refusal.code() == Refusal.Code.UNAVAILABLE
        || refusal.code() == Refusal.Code.FORGOTTEN
        || reads.mayPassWithMore(refusal)) {
      throw refusal;
    }
    return bar()
        .orElseThrow(
            () ->
                wasBarred
                    ? new Refusal(
                        Refusal.Code.CONFLICT,
                        "this call was refused before, and a refusal is final; get a new ticket")
                    : refusal);
  }

  private OptionalLong bar() {
    try {
      return database.abort(requestId, after);
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.EXPIRED) {
        return OptionalLong.empty();
      }
      throw refusal;
    }
  }

  /** Each attempt is told how many before it other commits have overtaken. */
  static <T> T untilTaken(int tries, IntFunction<T> attempt, UnaryOperator<Refusal> giveUp) {
    for (int overtaken = 0; ; overtaken++) {
      try {
        return attempt.apply(overtaken);
      } catch (Overtaken e) {
        if (overtaken + 1 == tries) {
          throw giveUp.apply(e.refusal);
        }
      }
    }
  }

  /** A commit was refused, but one that is worked out again may be taken. */
  private static final class Overtaken extends RuntimeException {
    final Refusal refusal;

    Overtaken(Refusal refusal) {
      super(null, refusal, false, false);
      this.refusal = refusal;
    }
  }
}
