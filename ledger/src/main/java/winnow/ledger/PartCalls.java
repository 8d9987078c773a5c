package winnow.ledger;

import winnow.ledger.CommitCalls.Verdict;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.log.Amount;
import winnow.model.log.RequestKey;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What gateways ask the ledger's leader about transactions in parts. */
public final class PartCalls {
  private PartCalls() {}

  /** Keeps a part, which the content of {@code request} names, and renews the lease of all. */
  @RequestId(0x96f5eb37e6251117L)
  public record Stage(
      RequestKey request, Amount amount, byte[] content, long leaseMs, @Since(5) long after)
      implements Request<Verdict> {}

  /**
   * The first step of preparing: asks whether these parts are there and, with the request's {@code
   * own} content, fit every node. It renews their lease.
   */
  @RequestId(0x0d5c67712723dec6L)
  public record Gather(RequestKey request, long[] parts, Amount own, long leaseMs)
      implements Request<Gathered> {}

  /** The answer to a {@link Gather}. */
  public sealed interface Gathered {}

  @Tag(0)
  public record Ready(Amount total) implements Gathered {}

  /** The request is prepared, has ended or is refused, so its parts do not matter. */
  @Tag(1)
  public record Decided(Verdict verdict) implements Gathered {}

  @RequestId(0x0ffe8f09af00cf3cL)
  public record GetPart(RequestKey request, long part) implements Request<Content> {}

  public record Content(byte[] bytes) {}
}
