package winnow.audit;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.log.JudgeRecord;
import winnow.model.message.AuditCalls;
import winnow.model.message.BuildCalls;
import winnow.model.message.Heartbeat;
import winnow.model.message.LimitCalls;
import winnow.replica.Cluster;
import winnow.replica.rebuild.BuildAudit;
import winnow.runtime.Counters;
import winnow.runtime.Gauge;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Audits a build with one mark from the root. The mark reads the build's own checkpoints while the
 * copies are being written. The copies are compared with the stores later, once they have caught
 * up.
 */
final class NewIndexAudit implements BuildAudit {
  private static final Logger LOG = LoggerFactory.getLogger(NewIndexAudit.class);
  private static final int TRIES_FOR_CHECKPOINTS = 15;
  private static final long RETRY_MS = 1_000;

  private final Loop loop;
  private final Cluster cluster;
  private final AuditTuning tuning;
  private final Audit audit;
  private final BuildCalls.Build build;
  private final int takeovers;
  private final Gauge lacksMemory;
  private final Promise<Optional<FoundGarbage>> search;

  NewIndexAudit(
      Loop loop,
      Cluster cluster,
      AuditTuning tuning,
      Audit audit,
      BuildCalls.Build build,
      int takeovers,
      BooleanSupplier wanted,
      Counters counters) {
    lacksMemory = new Gauge(counters, Heartbeat.MARKS_WITHOUT_MEMORY);
    this.loop = loop;
    this.cluster = cluster;
    this.tuning = tuning;
    this.audit = audit;
    this.build = build;
    this.takeovers = takeovers;
    search = loop.fork(() -> findOldGarbage(wanted));
    search.whenDone(() -> lacksMemory.show(0));
  }

  @Override
  public List<JudgeRecord.Verdict> lostMarks() {
    if (search.await().orElse(null) instanceof LostMarks marks) {
      return marks.batches();
    }
    throw new Unavailable("the stores have lost its checkpoints");
  }

  @Override
  public boolean hasLostItsCheckpoints() {
    return search.succeeded() && search.await().isEmpty();
  }

  @Override
  public Result check() {
    FoundGarbage garbage = search.await().orElse(null);
    if (garbage == null) {
      return Result.BUILD_AGAIN;
    }
    if (build.replaysCommits() && !garbage.dangling().isEmpty()) {
      return Result.BUILD_WITHOUT_WINDOW; // Those references may have been mended since.
    }
    AuditCalls.Findings findings = audit.checkNew(build, garbage);
    LOG.info("audit of the new index: {}", findings);
    return findings.indexMismatches() == 0 || findings.storesAreWrong()
        ? Result.KEEP
        : Result.BUILD_WITHOUT_WINDOW;
  }

  @Override
  public void logOldGarbage() {
    search.await().orElseThrow().log(cluster, loop, tuning);
  }

  /** It is empty if no longer wanted, or if no store of some partition keeps the checkpoint. */
  private Optional<FoundGarbage> findOldGarbage(BooleanSupplier wanted) {
    for (int tries = 0; tries < TRIES_FOR_CHECKPOINTS && wanted.getAsBoolean(); tries++) {
      try {
        LimitCalls.Terms terms = cluster.askLedger(new LimitCalls.GetTerms(-1));
        long asOf = build.isPartial() ? build.kept().through() : build.base();
        Mark mark = audit.markOfStores(build.marker(), asOf, takeovers);
        tries = 0;
        return Optional.of(
            build.isPartial()
                ? new LostMarks(cluster, tuning, build, mark)
                : new OldGarbage(cluster, tuning, build, terms, mark));
      } catch (Unavailable e) {
        lacksMemory.show(AuditTuning.NO_MEMORY.equals(e.getMessage()) ? 1 : 0);
        LOG.info("the search for old garbage will be tried again: {}", e.getMessage());
        loop.sleep(RETRY_MS);
      }
    }
    return Optional.empty();
  }
}
