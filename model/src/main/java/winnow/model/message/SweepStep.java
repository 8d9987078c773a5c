package winnow.model.message;

import winnow.model.IdSet;
import winnow.model.codec.Tag;

/**
 * A sweep's request to the ledger.
 *
 * @param sweep a random number that names the sweep
 * @param previous the TID of the sweep's last accepted step; 0 with its first Condemn
 */
public record SweepStep(long sweep, long previous, Step step) implements Request<Outcome> {
  /** An open sweep that sends nothing for this long is ended. */
  public static final long LEASE_MS = 10_000;

  /** A seal lapses this long after it was set. */
  public static final long SEAL_MS = 2_000;

  /** What the sweep asks for. */
  public sealed interface Step {}

  /** Of two sweeps, the one with the lower {@code (startedAt, sweep)} is the older. */
  @Tag(0)
  public record Condemn(long startedAt, IdSet ids) implements Step {}

  /** A set past the sweep limit must name an approved commit whose orphans it holds. */
  @Tag(1)
  public record Seal(long approval) implements Step {
    public Seal() {
      this(0);
    }
  }

  @Tag(2)
  public record Unseal() implements Step {}

  @Tag(3)
  public record Spare(IdSet ids) implements Step {}

  /**
   * Reclaims the set. The ledger checks that it is the one that the safety rule was applied to.
   *
   * @param objects how many members the rule was applied to
   * @param bytes the total size of their last bodies
   * @param evidenceAt the evidence covers every use through this TID
   */
  @Tag(4)
  public record Execute(long horizon, long objects, long bytes, long evidenceAt) implements Step {}

  /** Accepted whatever {@code previous} says. */
  @Tag(5)
  public record End() implements Step {}

  /** Extends the lease, whatever {@code previous} says, and writes no record. */
  @Tag(6)
  public record Renew() implements Step {}
}
