package winnow.collector.judge;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.Index;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Records;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.RankLog;
import winnow.collector.search.SearchContext;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Takes the commits in order and logs a verdict on each: in batches while they are small, and
 * otherwise one by one. The leading copy of the root's partition does it. All that it starts from
 * is in the log, so the next copy takes over at once.
 */
public final class Judge {
  private static final Logger LOG = LoggerFactory.getLogger(Judge.class);

  /** Later commits wait for a large one, so its walk is due by then even if its window is long. */
  private static final long LONGEST_PATIENCE_MS = 30_000;

  /** A large commit that is being searched, with about how many orphans have been found. */
  public record Progress(long commit, long objects) {}

  private final Replica replica;
  private final Index index;
  private final IndexClient copies;
  private @Nullable LargeCommit large;

  private Judge(Replica replica, Index index, IndexClient copies) {
    this.replica = replica;
    this.index = index;
    this.copies = copies;
  }

  /** Runs for as long as the copy lives. */
  public static Judge start(Replica replica, Index index, IndexClient copies) {
    Judge judge = new Judge(replica, index, copies);
    if (replica.partition() == partition(replica.partitions())) {
      replica.loop().repeat(Records.gatherMs(replica) / 2, judge::catchUp);
    }
    return judge;
  }

  /** The partition whose leading copy judges. */
  public static int partition(int partitions) {
    return Ids.partition(Ids.ROOT, partitions);
  }

  public Optional<Progress> progress() {
    return Optional.ofNullable(large).map(commit -> new Progress(commit.tid(), commit.progress()));
  }

  /** Raises the alarm, and returns what to throw. */
  static Unavailable inconsistent(SearchContext context, long tid) {
    String reason = "commit " + tid + " linked objects again that the root does not reach";
    context.checkStillWanted();
    context.alarm().raise("safety_alarms", reason);
    return new Unavailable(reason);
  }

  private void catchUp() {
    if (!replica.leads() || index.marks().awaitsOldGarbage()) {
      return;
    }
    LedgerCalls.Newest newest = replica.cluster().askLedger(new LedgerCalls.GetNewest());
    replica.awaitPosition(newest.lastCommit());
    Verdicts verdicts = new Verdicts(replica, index.marks());
    try {
      while (!newest.rebuilding()
          && replica.leads()
          && verdicts.last().through() < newest.lastCommit()) {
        judgeNext(verdicts, newest.lastCommit());
      }
    } catch (Unavailable e) {
      LOG.debug("the judge will try again: {}", e.getMessage());
      replica.counters().get("verdicts_retried").increment();
    } finally {
      large = null;
    }
  }

  private void judgeNext(Verdicts verdicts, long lastCommit) {
    CommitBatch batch = new CommitBatch(context(verdicts, lastCommit, false, 0), verdicts.last());
    JudgeRecord.Verdict verdict = batch.judge(verdicts.newName());
    if (verdict.result().through() > verdicts.last().through()) {
      verdicts.add(verdict);
    }
    if (batch.large() != 0) {
      judgeLarge(verdicts, batch.large());
    }
  }

  private void judgeLarge(Verdicts verdicts, long tid) {
    long beganMs = replica.loop().millis();
    long leftMs =
        replica.cluster().askLedger(new LedgerCalls.GetWindows(new long[] {tid})).leftMs()[0];
    long dueMs = replica.time().clockMs() + Math.min(leftMs, LONGEST_PATIENCE_MS);
    LargeCommit commit = new LargeCommit(context(verdicts, tid, true, dueMs), verdicts);
    large = commit;
    JudgeRecord.Verdict verdict = commit.judge();
    verdicts.add(verdict);
    large = null;
    replica.counters().get("commits_judged_alone").increment();
    if (commit.progress() > index.limits().quickRows()) {
      LOG.info(
          "commit {} detached {} objects, which were found in {} ms",
          tid,
          verdict.sizes().stream().mapToLong(JudgeRecord.Size::objects).sum(),
          replica.loop().millis() - beganMs);
    }
  }

  private SearchContext context(Verdicts verdicts, long tid, boolean paced, long dueMs) {
    long position = replica.position();
    return new SearchContext(
        replica,
        index.alarm(),
        copies.forOneSweep(),
        index.limits(),
        new Viewpoint(position, position, paced, dueMs, new Lens(Lens.Side.PAST, tid, 0)),
        verdicts.newName(),
        position,
        Rank.BOTTOM,
        () -> index.marks().judged().through() < tid,
        RankLog.OF_SWEEPS);
  }
}
