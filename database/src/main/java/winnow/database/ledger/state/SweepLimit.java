package winnow.database.ledger.state;

import java.util.Arrays;
import java.util.stream.LongStream;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.LimitCalls;

/** The sweep limit, the commits that may pass it, and whether the database is large enough to. */
public final class SweepLimit {
  /** Each is given by hand and used within minutes, so the oldest can be forgotten. */
  private static final int APPROVALS_KEPT = 256;

  /** {@code mostObjects} is 0 in a state of 0.1.0, which did not count them. */
  record Saved(long mostObjects, long[] approved) {
    static final Saved START = new Saved(1, new long[0]);
  }

  private long limit;
  private long mostObjects;
  private long[] approved;

  SweepLimit(long limit, Saved saved, long nextId) {
    this.limit = limit;
    mostObjects = saved.mostObjects() == 0 ? nextId : saved.mostObjects();
    approved = saved.approved();
  }

  public LimitCalls.Terms terms() {
    return new LimitCalls.Terms(limit, mostObjects > limit, approved);
  }

  Saved save() {
    return new Saved(mostObjects, approved);
  }

  void apply(LogRecord record) {
    switch (record) {
      case Commit commit -> {
        for (Write write : commit.writes()) {
          mostObjects += write.creates() ? 1 : 0;
        }
      }
      case SweepRecord.Execute execute ->
          mostObjects = Math.max(1, mostObjects - execute.objects());
      case Notice.Base base -> mostObjects = 1 + Arrays.stream(base.objects()).sum();
      case LedgerRecord.SetSweepLimit set -> limit = set.objects();
      case LedgerRecord.ApproveOrphans approval ->
          approved =
              LongStream.concat(LongStream.of(approval.commit()), Arrays.stream(approved))
                  .distinct()
                  .limit(APPROVALS_KEPT)
                  .toArray();
      default -> {}
    }
  }
}
