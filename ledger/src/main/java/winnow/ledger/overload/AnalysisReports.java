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
  /** How far most of the worst partition's copies are behind. One copy alone is never most. */
  long lagMs() {
    return byPartition()
        .filter(copies -> copies.size() > 1)
        .mapToLong(this::lagOfMostMs)
        .reduce(0, Math::max);
  }

  /** Whether a rebuild or a missing copy keeps the collectors from doing what they can. */
  boolean isHindered() {
    return state.rebuild().wanted()
        || IntStream.range(0, state.topology().partitions()).anyMatch(this::lacksACopy);
  }

  boolean isJudgeOnALongWalk() {
    return byPartition().flatMap(List::stream).anyMatch(it -> it.waits().longWalk());
  }

  private boolean lacksACopy(int partition) {
    return state.topology().copies(Role.COLLECTOR, partition).stream()
        .anyMatch(copy -> !roster.serves(copy.member().name(), partition));
  }

  private long lagOfMostMs(List<Progress> copies) {
    return state.clockMs()
        - copies.stream().mapToLong(Progress::clockMs).sorted().toArray()[copies.size() / 2];
  }

  private Stream<List<Progress>> byPartition() {
    return IntStream.range(0, state.topology().partitions())
        .mapToObj(partition -> roster.serving(state.topology(), Role.COLLECTOR, partition));
  }
}
