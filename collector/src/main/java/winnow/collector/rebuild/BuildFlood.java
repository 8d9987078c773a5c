package winnow.collector.rebuild;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.rebuild.GraphSender.Receiver;
import winnow.collector.rebuild.hints.HintCalls;
import winnow.replica.Cluster;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Unavailable;

/**
 * Runs the {@link HintFlood} of a whole build, whose walkers write the supports straight into the
 * copies. That is far quicker than the log, but the supports of two such floods could form a cycle.
 * So a flood that fails begins again only while nothing has been written.
 *
 * <p>The {@link SupportMender} gives each copy whatever it has not got here.
 */
final class BuildFlood {
  private static final Logger LOG = LoggerFactory.getLogger(BuildFlood.class);

  /** After these the build ends without it, since nothing is reclaimed until then. */
  private static final int ATTEMPTS = 3;

  private static final long PAUSE_MS = 500;

  private final Fanout build;
  private final Cluster cluster;
  private final long marker;
  private final CollectorTuning limits;
  private final Predicate<String> slow;
  private boolean hasWritten;

  BuildFlood(
      Fanout build, Cluster cluster, long marker, CollectorTuning limits, Predicate<String> slow) {
    this.build = build;
    this.cluster = cluster;
    this.marker = marker;
    this.limits = limits;
    this.slow = slow;
  }

  /**
   * In a fiber.
   *
   * @param caughtUp whether a copy that does not serve by now is not worth waiting for
   */
  void run(List<Receiver> receivers, BooleanSupplier caughtUp) {
    build.forEach(receivers, it -> awaitServing(it.address(), it.partition(), caughtUp));
    for (int attempt = 1; attempt <= ATTEMPTS && !hasWritten; attempt++) {
      try {
        flood(caughtUp);
        return;
      } catch (Unavailable e) {
        LOG.warn("attempt {} at the flood of supports has failed: {}", attempt, e.getMessage());
        build.loop().sleep(PAUSE_MS);
      }
    }
  }

  private void flood(BooleanSupplier caughtUp) {
    // A node that was silent in the build or in the last attempt may be back.
    Fanout fanout = new Fanout(build.loop(), build.network(), build.callsAtOnce());
    var flood =
        new HintFlood(fanout, limits, HintFlood.canvass(fanout, cluster.topology(), marker), slow);
    long beganMs = fanout.loop().millis();
    try {
      int levels = flood.walk(marker, (unwritten, _) -> writeTheFull(flood, unwritten));
      LOG.info(
          "the flood of supports took {} ms for {} levels",
          fanout.loop().millis() - beganMs,
          levels);
    } catch (Unavailable e) {
      if (hasWritten) {
        writeAll(flood, false);
      }
      flood.end(HintCalls.Outcome.NOTHING);
      throw e;
    }
    fanout.forEach(
        List.copyOf(flood.memories().keySet()),
        partition ->
            HintFlood.up(cluster.topology(), partition)
                .forEach(copy -> awaitServing(copy, partition, caughtUp)));
    writeAll(flood, true);
    flood.end(HintCalls.Outcome.NOTHING);
  }

  private void writeTheFull(HintFlood flood, SortedMap<Integer, Integer> unwritten) {
    int most = limits.storage().hinting().levelIds();
    List<Integer> full = List.copyOf(Maps.filterValues(unwritten, held -> held >= most).keySet());
    hasWritten |= !full.isEmpty();
    build.forAllAtOnce(full, partition -> flood.write(partition, cluster.topology(), false));
  }

  private void writeAll(HintFlood flood, boolean isLast) {
    build.forAllAtOnce(
        List.copyOf(flood.memories().keySet()),
        partition -> {
          try {
            flood.write(partition, cluster.topology(), isLast);
          } catch (Unavailable e) {
            LOG.warn(
                "partition {} gets its supports after the build: {}", partition, e.getMessage());
          }
        });
  }

  private void awaitServing(String copy, int partition, BooleanSupplier caughtUp) {
    var probe = new RoutingCalls.Probe(partition);
    while (!caughtUp.getAsBoolean()
        && build.network().canvass(List.of(copy), probe, PAUSE_MS).isEmpty()) {
      build.loop().sleep(PAUSE_MS);
    }
  }
}
