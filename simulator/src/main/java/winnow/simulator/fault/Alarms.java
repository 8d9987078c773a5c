package winnow.simulator.fault;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Violation;

/** The system raises an alarm when it finds its own state wrong. No fault here may cause that. */
public final class Alarms {
  static final String OPERATOR = "the operator's own pause";

  private static final List<String> COUNTERS =
      List.of("safety_alarms", "index_rows_missing", "index_builds_inexact", "store_lost_bodies");

  /** Repair from a peer would hide damage that a node has done to itself. */
  private static final List<String> DAMAGE_COUNTERS =
      List.of("store_damaged_reads", "replicas_damaged");

  /** Far more than a run's objects call for: only a collector that goes in circles gets here. */
  private static final int MOST_RECORDS = 20_000;

  private Alarms() {}

  public static void forbid(Fleet fleet, Mischief mischief, BooleanSupplier hasLostCommits) {
    List<String> counters =
        mischief.faults().contains(Fault.DAMAGE)
            ? COUNTERS
            : Stream.concat(COUNTERS.stream(), DAMAGE_COUNTERS.stream()).toList();
    int[] records = {0};
    fleet
        .oracle()
        .watch(
            entry -> {
              if (entry.record() instanceof Notice.Pause pause
                  && !pause.reason().contains(OPERATOR)
                  && !(hasLostCommits.getAsBoolean() && pause.reason().contains("lost"))
                  && !(mischief.faults().contains(Fault.FORCED_RECOVERY)
                      && pause.reason().contains("forced recovery"))) {
                throw new Violation(
                    Violation.Kind.ALARM, "reclaiming paused itself: " + pause.reason());
              }
              if (entry.record() instanceof LedgerRecord.IndexFault fault) {
                throw new Violation(Violation.Kind.ALARM, "the index is wrong: " + fault.reason());
              }
              if ((entry.record() instanceof SweepRecord
                      || entry.record() instanceof CollectorRecord)
                  && ++records[0] > MOST_RECORDS) {
                throw new Violation(
                    Violation.Kind.STUCK, "the collector has written " + MOST_RECORDS + " records");
              }
              if (entry.record() instanceof Notice.Tick) {
                Stream.of(Role.STORE, Role.COLLECTOR)
                    .forEach(role -> fleet.nodes(role).forEach(node -> check(node, counters)));
              }
            });
  }

  private static void check(Node node, List<String> counters) {
    for (String counter : counters) {
      if (node.counter(counter) > 0) {
        throw new Violation(Violation.Kind.ALARM, node + " counts " + counter);
      }
    }
  }
}
