package winnow.database.gateway;

import java.util.List;
import java.util.stream.IntStream;
import winnow.model.Role;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.replica.Membership;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Gauge;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Keeps trying the calls that a re-link through this gateway would need. Heartbeats take other
 * paths, so they do not show that these work. The result travels with them, as two counters.
 */
public final class ReachCheck {
  /** The counter that is 1 unless the ledger's leader answered the last try. */
  public static final String LEDGER_UNREACHED = "ledger_unreached";

  /** The counter of the partitions of which no store answered the last try. */
  public static final String PARTITIONS_UNREACHED = "partitions_unreached";

  private static final long PAUSE_MS = 1_000;
  private static final long TIMEOUT_MS = 2_000;

  private final Loop loop;
  private final Cluster cluster;
  private final Gauge ledger;
  private final Gauge partitions;

  private ReachCheck(Host host, Membership membership) {
    loop = host.newLoop("reach");
    cluster = membership.cluster(loop);
    ledger = new Gauge(host.counters(), LEDGER_UNREACHED);
    partitions = new Gauge(host.counters(), PARTITIONS_UNREACHED);
    ledger.show(1);
  }

  public static void start(Host host, Membership membership) {
    ReachCheck check = new ReachCheck(host, membership);
    check.loop.execute(() -> check.loop.repeat(PAUSE_MS, check::tryAll));
  }

  private void tryAll() {
    int count = cluster.topology().partitions();
    Promise<Integer> leader =
        failures(() -> cluster.askLedger(new LedgerCalls.GetWindows(new long[0]), TIMEOUT_MS));
    List<Promise<Integer>> stores = IntStream.range(0, count).mapToObj(this::tryStores).toList();
    partitions.show(Promise.awaitAll(stores).stream().mapToInt(failed -> failed).sum());
    ledger.show(leader.await());
  }

  private Promise<Integer> tryStores(int partition) {
    return failures(
        () -> cluster.askCopy(Role.STORE, new RoutingCalls.Probe(partition), TIMEOUT_MS));
  }

  private Promise<Integer> failures(Runnable call) {
    return loop.fork(
        () -> {
          try {
            call.run();
            return 0;
          } catch (Unavailable e) {
            return 1;
          }
        });
  }
}
