package winnow.ledger;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Cost;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What a continuous backup, or a restore, tells and asks the ledger's leader. */
public final class BackupCalls {
  private BackupCalls() {}

  /**
   * A backup's place in the log, which its catalog stores.
   *
   * @param reclaimed how many objects the database had reclaimed there
   */
  public record Place(long position, long reclaimed) {
    public static final Place NOWHERE = new Place(0, 0);
  }

  /** Asks what was reclaimed after a place and, if {@code dated}, at which TIDs. */
  @RequestId(value = 0xa7275172f7e98a52L, cost = Cost.PROMPT)
  public record GetNews(Place since, @Since(5) boolean dated) implements Request<News> {}

  /** The ids that one sweep reclaimed, and the TID at which they went. */
  public record Swept(long tid, IdSet ids) {}

  /** How the present stands to the place that was asked about. */
  public enum Link {
    /** The answer has every id that was reclaimed since. */
    WHOLE,
    /** The leader does not remember them all, so the stores must be asked. */
    FORGOTTEN,
    /** The place is not in this database's history, or a forced recovery has come between. */
    BROKEN
  }

  /**
   * The answer to {@link GetNews}.
   *
   * @param reclaimedInAll counts the objects up to the last of {@code reclaimed}
   * @param openLoad the name of the import or restore that is under way, or 0
   * @param gaps where the ledger stood still, or may have lost commits
   * @param sweeps the same ids as {@code reclaimed}, oldest first, if their TIDs were asked for
   */
  public record News(
      Link link,
      IdSet reclaimed,
      long reclaimedInAll,
      LedgerCalls.Newest newest,
      long openLoad,
      List<Topology.Gap> gaps,
      @Since(5) List<Swept> sweeps) {}

  /** For the status. */
  @RequestId(value = 0x89b9f49e0c6f7557L, cost = Cost.PROMPT)
  public record Report(LedgerRecord.BackedUp progress) implements Request<Request.Done> {}
}
