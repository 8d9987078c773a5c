package winnow.ledger;

import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What an import asks the ledger's leader. Each may be repeated without effect. */
public final class ImportCalls {
  private ImportCalls() {}

  /**
   * Closes a new database to commits.
   *
   * @param load names what is imported. With the same, an import that was interrupted goes on
   * @param aboveTid all TIDs from here on are higher
   */
  @RequestId(value = 0x6a5ad6c90f1b20fbL, cost = Cost.PROMPT)
  public record Begin(long load, long aboveTid) implements Request<Answer> {}

  /** Marks ids that were never loaded as reclaimed, after {@code before} others. */
  @RequestId(value = 0x0f2af8ebe03af5faL, cost = Cost.PROMPT)
  public record Reclaim(long tid, long before, IdSet ids) implements Request<Answer> {}

  /** Opens the database to commits again, and pauses reclaiming. */
  @RequestId(value = 0x32ee8caaf4fe2900L, cost = Cost.PROMPT)
  public record Finish(long tid, Notice.Base base, String pauseReason) implements Request<Answer> {}

  /** The TID at which the import began, unless there is a refusal. */
  public record Answer(long tid, String refusal) {}
}
