package winnow.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Member;
import winnow.model.message.AuditCalls;
import winnow.model.message.BuildCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.replica.rebuild.BuildAudit;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Runs audits on a collector node, one at a time: on demand, and once a day. A caller names its
 * audit, so it can ask again through any gateway without starting another.
 */
public final class Auditor {
  /** On the log's clock, from the end of the last audit. */
  public static final long SCHEDULE_MS = 24 * 3_600_000;

  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final long CHECK_SCHEDULE_MS = 600_000;
  private static final long KEEP_RESULT_MS = 600_000;
  private static final long REBUILD_PATIENCE_MS = 600_000;
  private static final long REBUILD_POLL_MS = 250;

  /**
   * For so long after a caller was first told of a failure, its next poll starts the audit again.
   * After that the failure stands, so that a caller who repeats until it has an answer gives up.
   */
  private static final long RETRY_MS = 60_000;

  /** What is known of one name that a caller gave. */
  private static final class Asked {
    Run run;
    boolean toldOfFailure;
    long retriesEndMs = Long.MAX_VALUE;

    Asked(Run run) {
      this.run = run;
    }
  }

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final AuditTuning tuning;
  private final Map<Long, Asked> asked = new HashMap<>();
  private Promise<AuditCalls.Progress> newest = Promise.of(new AuditCalls.Failed("none has run"));

  /** The audit that has yet to start, if there is one. */
  private @Nullable Run waiting;

  /** Call on {@code loop}. */
  public static Auditor start(
      Loop loop, Network network, Cluster cluster, Member self, AuditTuning tuning) {
    Auditor auditor = new Auditor(loop, network, cluster, tuning);
    network.serve(AuditCalls.Poll.class, auditor::poll);
    network.serve(
        AuditCalls.Find.class,
        find -> new AuditCalls.Found(auditor.asked.containsKey(find.audit())));
    loop.repeat(CHECK_SCHEDULE_MS, () -> auditor.runIfDue(self));
    return auditor;
  }

  private Auditor(Loop loop, Network network, Cluster cluster, AuditTuning tuning) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.tuning = tuning;
  }

  /** See {@link BuildAudit.Starter}. */
  public BuildAudit accompany(
      BuildCalls.Build build, int takeovers, BooleanSupplier wanted, Counters counters) {
    return new Audit(loop, network, cluster, tuning).ofBuild(build, takeovers, wanted, counters);
  }

  private AuditCalls.Progress poll(AuditCalls.Poll poll) {
    Asked ask = asked.computeIfAbsent(poll.audit(), id -> new Asked(enqueueFor(id)));
    if (ask.toldOfFailure && loop.millis() < ask.retriesEndMs) {
      ask.toldOfFailure = false;
      ask.run = enqueueFor(poll.audit());
    }
    AuditCalls.Progress progress = ask.run.progress();
    if (progress instanceof AuditCalls.Failed) {
      ask.toldOfFailure = true;
      ask.retriesEndMs = Math.min(ask.retriesEndMs, loop.millis() + RETRY_MS);
    }
    return progress;
  }

  private Run enqueueFor(long id) {
    Run run = enqueue();
    Runnable forget = () -> asked.computeIfPresent(id, (_, ask) -> ask.run == run ? null : ask);
    run.result.whenDone(() -> loop.after(KEEP_RESULT_MS, forget));
    return run;
  }

  private void runIfDue(Member self) {
    if (cluster.topology().isFirstUp(self)
        && newest.isDone()
        && cluster.askLedger(new LedgerCalls.GetNewest()).sinceAuditMs() >= SCHEDULE_MS) {
      enqueue().result.await();
    }
  }

  /** An audit whose marker comes after this call. All who ask before it starts share it. */
  private Run enqueue() {
    if (waiting != null) {
      return waiting;
    }
    Run run = new Run();
    Promise<AuditCalls.Progress> previous = newest;
    waiting = run;
    newest = run.result;
    loop.spawn(
        () -> {
          previous.await();
          waiting = null;
          run.result.complete(run.check());
        });
    return run;
  }

  /** One audit. It is also that audit's network, and so counts the work in the stores' replies. */
  private final class Run implements Network {
    final Promise<AuditCalls.Progress> result = new Promise<>();
    private final long askedMs = loop.millis();
    private String stage = "waiting for an earlier audit";
    private long compared;
    private long marked;

    AuditCalls.Progress progress() {
      return result.isDone()
          ? result.await()
          : new AuditCalls.Running(stage, loop.millis() - askedMs, compared, marked);
    }

    /** In a fiber. */
    AuditCalls.Progress check() {
      try {
        stage = "waiting for a whole index";
        long marker = markOnceBuilt();
        stage = "comparing the copies";
        AuditCalls.Findings findings = new Audit(loop, this, cluster, tuning).check(marker);
        LOG.info("audit: {}", findings);
        return findings;
      } catch (Unavailable e) {
        LOG.warn("the audit did not finish: {}", e.getMessage());
        return new AuditCalls.Failed(e.getMessage());
      }
    }

    @Override
    public <R> Promise<R> call(String address, Request<R> request, long timeoutMillis) {
      Promise<R> reply = network.call(address, request, timeoutMillis);
      reply.whenDone(
          () -> {
            if (reply.succeeded()) {
              count(reply.await());
            }
          });
      return reply;
    }

    @Override
    public <Q extends Request<R>, R> Binding serve(
        Class<Q> type, int partition, Function<Q, R> handler) {
      return network.serve(type, partition, handler);
    }

    private void count(Object reply) {
      if (reply instanceof Calls.StoreSums slice) {
        compared += slice.objects();
      } else if (reply instanceof Calls.Marked slice) {
        stage = "marking from the root";
        marked += slice.objects();
      }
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
