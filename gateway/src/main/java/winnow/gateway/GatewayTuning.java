package winnow.gateway;

/**
 * The values at which a gateway cuts its questions, forgets and gives up. No answer may depend on
 * them, so the simulator draws them small enough to bind on small graphs.
 *
 * @param pieceBytes the most that one answer of a store holds, unless it is a single object
 * @param locatedIds a read of more ids does not ask the leader when each last changed: that would
 *     cost the leader more than waiting costs the stores
 * @param linksAskedAhead new objects' references are looked up with the versions, up to so many
 * @param writesNoted a commit of up to so many writes leaves them in the {@link RecentReadCache}
 * @param commitMs how long a commit is validated again before it is refused as unavailable
 */
public record GatewayTuning(
    long pieceBytes,
    int locatedIds,
    int linksAskedAhead,
    int writesNoted,
    long commitMs,
    Cache cache) {
  public static final GatewayTuning STANDARD =
      new GatewayTuning(
          2 << 20, 64, 256, 4, 20_000, new Cache(1 << 14, 1_024, 128, 1 << 11, 3_000_000));

  /**
   * How many ids a partition is asked about at a time when a commit is validated. A store looks
   * them up in one step, and may hold every partition: they share 65,536, but each gets at least
   * 256.
   */
  public int inspectedIds(int partitions) {
    return (int) Math.max(1, pieceBytes / 32 / Math.min(partitions, 256));
  }

  /**
   * The size of the {@link RecentReadCache}. Both counts of slots are powers of two.
   *
   * @param maxRefs an object with more references is not kept
   * @param narrowRefs of the objects with more than this, only the latest {@code wideSlots} are
   *     kept: in all slots they would take 128 MiB
   * @param maxAgeTids well inside the leader's memory. TIDs are near microseconds of wall time, and
   *     only speed depends on that
   */
  public record Cache(int slots, int maxRefs, int narrowRefs, int wideSlots, long maxAgeTids) {}
}
