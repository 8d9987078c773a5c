package winnow.ledger;

import java.util.List;
import winnow.ledger.CommitCalls.Verdict;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.log.Amount;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What gateways ask the ledger's leader about transactions in parts. */
public final class PartCalls {
  private PartCalls() {}

  /** Keeps a part, which the content of {@code request} names, and renews the lease of all. */
  @RequestId(value = 0x96f5eb37e6251117L, cost = Cost.PROMPT)
  public record Stage(
      RequestKey request, Amount amount, byte[] content, long leaseMs, @Since(5) long after)
      implements Request<Verdict> {}

  /**
   * The first step of preparing: asks whether these parts are there and, with the request's {@code
   * own} content, fit every node. It renews their lease.
   */
  @RequestId(value = 0x0d5c67712723dec6L, cost = Cost.PROMPT)
  public record Gather(RequestKey request, long[] parts, Amount own, long leaseMs)
      implements Request<Gathered> {}

  /** The answer to a {@link Gather}. */
  public sealed interface Gathered {}

  /** A gateway holds only so many parts at once, and so much. */
  @Tag(0)
  public record Ready(Amount total, @Since(6) Amount atOnce, @Since(6) int partsAtOnce)
      implements Gathered {}

  /** The request is prepared, has ended or is refused, so its parts do not matter. */
  @Tag(1)
  public record Decided(Verdict verdict) implements Gathered {}

  @RequestId(value = 0x0ffe8f09af00cf3cL, cost = Cost.READ)
  public record GetPart(RequestKey request, long part) implements Request<Content> {}

  public record Content(byte[] bytes) {}

  @Since(6)
  @RequestId(value = 0x3c1f6a92d74be805L, cost = Cost.READ)
  public record GetIds(RequestKey request, long part) implements Request<Ids> {}

  @Since(6)
  public record Ids(long[] written, long[] checked) {}

  /** Takes all the locks of a transaction in parts, and keeps them for the lease. */
  @Since(6)
  @RequestId(value = 0xa7e40d15c9836f2bL, cost = Cost.PROMPT)
  public record Lock(String requestId, Api.Lease lease, RequestKey request, LockSets ids)
      implements Request<Verdict> {}

  /** The objects whose staged writes and checks a prepare replaces by its own. */
  @Since(6)
  public record Replaced(IdSet writes, IdSet checks) {}

  /** Asks which of these parts are valid, and renews the locks. */
  @Since(6)
  @RequestId(value = 0x58b2f7c03e6d91a4L, cost = Cost.PROMPT)
  public record GetProgress(RequestKey request, long[] parts, Replaced own, long leaseMs)
      implements Request<Progress> {}

  /** {@code locks} is empty unless they were last taken for this very request. */
  @Since(6)
  public record Progress(List<LockSets> locks, List<Valid> valid) {}

  @Since(6)
  public record Valid(long name, Commit.Part part, Growth growth) {}

  /**
   * Logs a part as valid, and answers {@code Leased}, unless it has gone out of date.
   *
   * @param proposal has no bodies
   * @param left what the proposal leaves out of the part
   */
  @Since(6)
  @RequestId(value = 0xe16c48ab205f73d9L, cost = Cost.PROMPT)
  public record Validate(
      CommitCalls.Propose proposal, long part, Replaced left, Growth growth, long leaseMs)
      implements Request<Verdict> {}
}
