package winnow.model.message;

/** What gateways ask the index. */
public final class IndexCalls {
  private IndexCalls() {}

  /**
   * Up to {@code limit} referrers of {@code id}, ascending from {@code from}, at the replica's
   * position, once that has reached {@code need}.
   */
  @RequestId(value = 0x9729dd805b39f32cL, cost = Cost.READ)
  public record GetReferrers(int partition, long need, long id, long from, int limit)
      implements Request<Referrers> {}

  public record Referrers(long analysedTid, long[] ids) {}
}
