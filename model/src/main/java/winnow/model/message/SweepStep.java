package winnow.model.message;

import winnow.model.IdSet;
import winnow.model.codec.Tag;
import winnow.model.log.SweepRecord;

/**
 * A sweep's request to the ledger. Any step may be repeated, or come late.
 *
 * @param sweep a random number that names the sweep
 */
@RequestId(value = 0xa6c917180a102402L, cost = Cost.PROMPT)
public record SweepStep(long sweep, Step step) implements Request<Outcome> {
  /** A set that is still being condemned is ended if its sweep sends nothing for this long. */
  public static final long LEASE_MS = 10_000;

  /** It is ended after this long already, if another sweep asks for some of its ids. */
  public static final long SILENCE_MS = 2_000;

  /** A closed set waits longer, since another coordinator can finish it. */
  public static final long CLOSED_LEASE_MS = 60_000;

  /** From this long after it was set, a seal lapses as soon as a commit touches a member. */
  public static final long SEAL_MS = 2_000;

  /** What the sweep asks for. */
  public sealed interface Step {}

  /** Of two sweeps, the one with the lower {@code (startedAt, sweep)} is the older. */
  @Tag(0)
  public record Condemn(long startedAt, long horizon, IdSet ids) implements Step {}

  /**
   * Says that the set is whole, with so many ids, and when the sweep limit was set under which it
   * was found.
   */
  @Tag(7)
  public record Close(long objects, long limitSetAt, SweepRecord.Handover handover)
      implements Step {}

  /** {@code after} must be the set's newest record, so that a late Seal holds up no commit. */
  @Tag(1)
  public record Seal(long after) implements Step {}

  @Tag(2)
  public record Unseal() implements Step {}

  @Tag(3)
  public record Spare(IdSet ids) implements Step {}

  /**
   * Reclaims the set.
   *
   * @param objects how many members the witnesses vouched for
   * @param bytes the total size of their last bodies
   * @param evidenceAt the record at which they did, which must still be the set's newest
   */
  @Tag(4)
  public record Execute(long objects, long bytes, long evidenceAt) implements Step {}

  @Tag(5)
  public record End() implements Step {}

  /**
   * Extends the lease. It writes no record, and is answered with the set's newest.
   *
   * @param bytes the size of the members' bodies for the status, or 0 if that is not known
   */
  @Tag(6)
  public record Renew(long bytes) implements Step {}
}
