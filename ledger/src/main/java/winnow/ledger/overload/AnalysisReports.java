package winnow.ledger.overload;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.message.Heartbeat.Progress;

/** What the log and the heartbeats say of the analysis. */
record AnalysisReports(LedgerState state, NodeReports roster) {
  /** An overloaded collector misses heartbeats, so its last report counts for so long. */
  private static final long GONE_MS = 60_000;

  /** How far most of the worst partition's copies are behind. One copy alone is never most. */
  long lagMs() {
    return byPartition()
        .filter(copies -> copies.size() > 1)
        .mapToLong(this::lagOfMostMs)
        .reduce(0, Math::max);
  }

  /** Whether a rebuild is under way, or some partition depends on a single machine. */
  boolean isHindered() {
    return state.rebuild().wanted() || byPartition().anyMatch(copies -> copies.size() < 2);
  }

  boolean isJudgeOnALongWalk() {
    return byPartition().flatMap(List::stream).anyMatch(it -> it.waits().longWalk());
  }

  private long lagOfMostMs(List<Progress> copies) {
    return state.clockMs()
        - copies.stream().mapToLong(Progress::clockMs).sorted().toArray()[copies.size() / 2];
  }

  private Stream<List<Progress>> byPartition() {
    return IntStream.range(0, state.topology().partitions()).mapToObj(this::copiesOf);
  }

  private List<Progress> copiesOf(int partition) {
    return state.topology().copies(Role.COLLECTOR, partition).stream()
        .map(copy -> copy.member().name())
        .filter(name -> roster.silentMs(name) < GONE_MS)
        .flatMap(name -> Stream.ofNullable(roster.progress(name, partition)))
        .filter(Progress::serving)
        .toList();
  }
}
