package winnow.ledger;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.log.LedgerRecord.Followed;
import winnow.model.log.Replayed;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What a standby's follower, and its promotion, ask the ledger's leader. Each may be repeated. */
public final class StandbyCalls {
  private StandbyCalls() {}

  /** A cluster passes through these in order, if it ever leaves the first. */
  public enum Stage {
    NO_STANDBY,
    LOADING,
    FOLLOWING,
    PROMOTED
  }

  /** {@code last} is empty only if it is no standby. */
  public record State(Stage stage, List<Followed> last) {}

  @Since(6)
  @RequestId(value = 0x71c3e9a45d02b6f1L, cost = Cost.PROMPT)
  public record Get() implements Request<State> {}

  /** Makes the import that began at {@code tid} end in a standby, and not in an open database. */
  @Since(6)
  @RequestId(value = 0xb84f1d6372ae09c5L, cost = Cost.PROMPT)
  public record Begin(long tid, Standby start) implements Request<Answer> {}

  /** Makes this follower the only one, and then answers like {@link Get}. */
  @Since(6)
  @RequestId(value = 0x2d96a07be4c8513fL, cost = Cost.PROMPT)
  public record Claim(long follower) implements Request<State> {}

  /**
   * Writes the objects, and then reclaims the ids, if {@code next} is the follower's next step. It
   * is the only way in which a standby reclaims anything.
   */
  @Since(6)
  @RequestId(value = 0xe5072bc9f6381da4L, cost = Cost.PROMPT)
  public record Step(Followed next, Replayed objects, IdSet reclaimed) implements Request<Answer> {}

  /** Appends a marker, so that the follower can read which ids the standby has reclaimed. */
  @Since(6)
  @RequestId(value = 0x4ab1f5308c7de962L, cost = Cost.PROMPT)
  public record Mark() implements Request<Answer> {}

  /** Opens the database, if it is in a state that the primary had. */
  @Since(6)
  @RequestId(value = 0x9c6d82e1037f4b58L, cost = Cost.PROMPT)
  public record Promote() implements Request<Answer> {}

  public sealed interface Answer {}

  @Tag(0)
  public record Done(long tid) implements Answer {}

  /** The same request may succeed later. */
  @Tag(1)
  public record NotNow(String reason) implements Answer {}

  @Tag(2)
  public record Refused(String reason) implements Answer {}
}
