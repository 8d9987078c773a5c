package winnow.collector.reading;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.replica.Replica;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.routing.RoutingCalls.Standing;
import winnow.runtime.Promise;

/**
 * Waits for copies of a partition that are behind the log, and moving. They refuse calls, so that
 * the caller asks another. If all are behind, work that began again would need a later position,
 * and never be answered.
 */
final class LaggingCopies {
  private static final long POLL_MS = 250;

  /** A busy lane may take this long to come round to a copy. */
  private static final long STALLED_MS = 10_000;

  /** Once another copy could answer, one that is further behind it is not worth waiting for. */
  private static final long MOST_BEHIND_ANOTHER_MS = 10_000;

  private static final long STALLED_BESIDE_ANOTHER_MS = 1_000;

  private final Replica replica;
  private final long timeoutMs;

  /** By partition. All who wait share one round of probes. */
  private final Map<Integer, Promise<Map<String, Standing>>> polls = new HashMap<>();

  LaggingCopies(Replica replica, long timeoutMs) {
    this.replica = replica;
    this.timeoutMs = timeoutMs;
  }

  /**
   * In a fiber, after a call has failed. Returns true if none of the awaited copies had reached the
   * position, and one now has.
   */
  boolean await(int partition, long position, Predicate<String> isAwaited, BooleanSupplier wanted) {
    long movedAtMs = 0;
    for (long reached = -1; ; replica.loop().sleep(POLL_MS)) {
      Map<String, Standing> all = standings(partition);
      Standing best = foremost(all, isAwaited);
      if (best == null || best.position() >= position) {
        return best != null && reached >= 0;
      }
      if (best.position() > reached) {
        reached = best.position();
        movedAtMs = replica.loop().millis();
      }
      long stillMs = replica.loop().millis() - movedAtMs;
      if (stillMs > STALLED_MS
          || all.values().stream()
              .anyMatch(it -> it.position() >= position && isBetter(it, best, stillMs))) {
        return false;
      }
      if (!wanted.getAsBoolean()) {
        return false;
      }
    }
  }

  /** In a fiber: those of the copies that answer, as of a moment ago. */
  Map<String, Standing> standings(int partition) {
    Promise<Map<String, Standing>> poll = polls.get(partition);
    if (poll == null) {
      var probe = new RoutingCalls.Probe(partition);
      poll = replica.loop().fork(() -> replica.network().canvass(up(partition), probe, timeoutMs));
      polls.put(partition, poll);
      poll.whenDone(() -> replica.loop().after(POLL_MS, () -> polls.remove(partition)));
    }
    return poll.await();
  }

  private static boolean isBetter(Standing other, Standing awaited, long stillMs) {
    return stillMs > STALLED_BESIDE_ANOTHER_MS
        || other.clockMs() - awaited.clockMs() > MOST_BEHIND_ANOTHER_MS;
  }

  private static @Nullable Standing foremost(Map<String, Standing> all, Predicate<String> among) {
    return all.entrySet().stream()
        .filter(copy -> among.test(copy.getKey()))
        .map(Map.Entry::getValue)
        .max(Comparator.comparingLong(Standing::position))
        .orElse(null);
  }

  private List<String> up(int partition) {
    return replica.cluster().topology().copies(Role.COLLECTOR, partition).stream()
        .filter(Topology.Node::up)
        .map(node -> node.member().address())
        .toList();
  }
}
