package winnow.ledger.leader;

import java.util.List;
import java.util.stream.Stream;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;

/**
 * Compares the database with the settings that its nodes were started with. A new, longer window is
 * taken. A shorter one would let orphans go, so that needs an order, and the status says so.
 */
public record ConfiguredSettings(OpenSweeps sweeps, LedgerState state, NodeReports roster) {
  /** For the leader's own, which so acts before its first tick can end a window. */
  void hear(List<Heartbeat.Counter> counters) {
    counters.stream()
        .filter(counter -> counter.name().equals(Heartbeat.CONFIGURED_GRACE_MS))
        .forEach(counter -> note(counter.value()));
  }

  void check() {
    roster.up().stream()
        .mapToLong(beat -> beat.counter(Heartbeat.CONFIGURED_GRACE_MS))
        .distinct()
        .forEach(this::note);
  }

  /** A repeat while the record is in flight changes nothing. */
  private void note(long graceMs) {
    if (graceMs != 0 && !state.clock().wasConfigured(graceMs)) {
      sweeps.changeWindow(graceMs, new LedgerRecord.ConfiguredGrace(graceMs));
    }
  }

  /** The nodes that have this setting, with another value than the database's. */
  public static Stream<String> differing(NodeReports roster, String counter, long actual) {
    return roster.up().stream()
        .filter(beat -> beat.counter(counter) != 0 && beat.counter(counter) != actual)
        .map(beat -> beat.member().name());
  }
}
