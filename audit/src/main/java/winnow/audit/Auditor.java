package winnow.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Member;
import winnow.model.message.AuditCalls;
import winnow.model.message.BuildCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.replica.Cluster;
import winnow.replica.rebuild.BuildAudit;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Runs audits on a collector node, one at a time: on demand, and once a day. */
public final class Auditor {
  /** On the log's clock, from the end of the last audit. */
  public static final long SCHEDULE_MS = 24 * 3_600_000;

  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final long CHECK_SCHEDULE_MS = 600_000;
  private static final long KEEP_RESULT_MS = 60_000;
  private static final long REBUILD_PATIENCE_MS = 600_000;
  private static final long REBUILD_POLL_MS = 250;

  private final Loop loop;
  private final Cluster cluster;
  private final Audit audit;
  private final Map<Long, Promise<AuditCalls.Progress>> asked = new HashMap<>();
  private Promise<AuditCalls.Progress> newest = Promise.of(new AuditCalls.Running());
  private boolean newestStarted = true;

  /** Call on {@code loop}. */
  public static Auditor start(
      Loop loop, Network network, Cluster cluster, Member self, AuditTuning tuning) {
    Auditor auditor = new Auditor(loop, cluster, new Audit(loop, network, cluster, tuning));
    network.serve(AuditCalls.Poll.class, auditor::poll);
    loop.repeat(CHECK_SCHEDULE_MS, () -> auditor.runIfDue(self));
    return auditor;
  }

  private Auditor(Loop loop, Cluster cluster, Audit audit) {
    this.loop = loop;
    this.cluster = cluster;
    this.audit = audit;
  }

  /** See {@link BuildAudit.Starter}. */
  public BuildAudit accompany(BuildCalls.Build build, BooleanSupplier wanted) {
    return audit.ofBuild(build, wanted);
  }

  private AuditCalls.Progress poll(AuditCalls.Poll poll) {
    Promise<AuditCalls.Progress> result =
        asked.computeIfAbsent(
            poll.audit(),
            id -> {
              Promise<AuditCalls.Progress> next = enqueue();
              next.whenDone(() -> loop.after(KEEP_RESULT_MS, () -> asked.remove(id)));
              return next;
            });
    return result.isDone() ? result.await() : new AuditCalls.Running();
  }

  private void runIfDue(Member self) {
    if (cluster.topology().isFirstUp(self)
        && newest.isDone()
        && cluster.askLedger(new LedgerCalls.GetNewest()).sinceAuditMs() >= SCHEDULE_MS) {
      enqueue().await();
    }
  }

  /** An audit whose marker comes after this call. All who ask before it starts share it. */
  private Promise<AuditCalls.Progress> enqueue() {
    if (newestStarted) {
      Promise<AuditCalls.Progress> previous = newest;
      newestStarted = false;
      newest =
          loop.fork(
              () -> {
                previous.await();
                newestStarted = true;
                return run();
              });
    }
    return newest;
  }

  private AuditCalls.Progress run() {
    try {
      AuditCalls.Findings findings = audit.check(markOnceBuilt());
      LOG.info("audit: {}", findings);
      return findings;
    } catch (Unavailable e) {
      LOG.warn("the audit did not finish: {}", e.getMessage());
      return new AuditCalls.Failed(e.getMessage());
    }
  }

  private long markOnceBuilt() {
    long deadline = loop.millis() + REBUILD_PATIENCE_MS;
    while (true) {
      if (cluster.askLedger(new LedgerCalls.MarkWholeIndex()) instanceof Outcome.Accepted marker) {
        return marker.tid();
      }
      if (loop.millis() > deadline) {
        throw new Unavailable("the index is still being built; status says when it is done");
      }
      loop.sleep(REBUILD_POLL_MS);
    }
  }
}
