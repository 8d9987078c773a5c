package winnow.gateway;

import java.util.Optional;
import java.util.function.Supplier;
import winnow.model.message.ReachCalls;
import winnow.replica.Cluster;
import winnow.replica.Membership;
import winnow.runtime.Gauge;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Keeps trying the calls that a re-link through this gateway would need. Heartbeats take other
 * paths, so they do not show that these work. The result travels with them, as two counters.
 *
 * <p>A try reads the log's clock, asks the stores, and hands the reading back if all answered. A
 * window ends only once a reading from after its end has come back.
 */
public final class ReachCheck {

  private static final long TIMEOUT_MS = 2_000;

  private final Loop loop;
  private final Cluster cluster;
  private final StoreProbes stores;
  private final Gauge ledger;
  private final Gauge partitions;

  private ReachCheck(Host host, Membership membership) {
    loop = host.newLoop("reach");
    cluster = membership.cluster(loop);
    stores = new StoreProbes(loop, host.network(loop), cluster);
    ledger = new Gauge(host.counters(), ReachCalls.LEDGER_UNREACHED);
    partitions = new Gauge(host.counters(), ReachCalls.PARTITIONS_UNREACHED);
    ledger.show(1);
  }

  public static void start(Host host, Membership membership) {
    ReachCheck check = new ReachCheck(host, membership);
    check.loop.execute(() -> check.loop.repeat(ReachCalls.PAUSE_MS, check::tryUntilOneFails));
  }

  private void tryUntilOneFails() {
    for (Optional<ReachCalls.Reading> ended = tryAll(); ended.isPresent(); ended = tryAll()) {
      loop.sleep(ended.get().pauseMs());
    }
  }

  /** Returns the leader's last answer, if all went well. */
  private Optional<ReachCalls.Reading> tryAll() {
    int count = cluster.topology().partitions();
    Optional<ReachCalls.Reading> began = report(0);
    int unreached = stores.unreached(count, TIMEOUT_MS);
    Optional<ReachCalls.Reading> ended =
        unreached == 0 ? began.flatMap(it -> report(it.clockMs())) : began;
    partitions.show(unreached);
    ledger.show(ended.isPresent() ? 0 : 1);
    return ended.filter(_ -> unreached == 0);
  }

  private Optional<ReachCalls.Reading> report(long reachedAfterMs) {
    return answer(() -> cluster.askLedger(new ReachCalls.Report(reachedAfterMs), TIMEOUT_MS));
  }

  private static <R> Optional<R> answer(Supplier<R> call) {
    try {
      return Optional.of(call.get());
    } catch (Unavailable e) {
      return Optional.empty();
    }
  }
}
