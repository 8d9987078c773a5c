package winnow.ledger.overload;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.message.Heartbeat.Progress;

/** What the log and the heartbeats say of each stage. */
final class StageReports {
  private static final int MOST_MOMENTS = 3_600;

  private final LedgerState state;
  private final NodeReports roster;

  /**
   * Until when each of some unjudged commits was the newest. The log's own history is too coarse.
   */
  private final NavigableMap<Long, Long> clockAtCommit = new TreeMap<>();

  StageReports(LedgerState state, NodeReports roster) {
    this.state = state;
    this.roster = roster;
  }

  /** How long the stage's oldest ordinary work has waited for it, in the worst partition. */
  long lagMs(Stage stage) {
    long nowMs = state.clockMs();
    return switch (stage) {
      case ANALYSIS -> ofMiddleCopies(Role.COLLECTOR, copy -> nowMs - copy.clockMs());
      case JUDGE -> judgeLagMs();
      case SWEEPS -> ofLeadingCopies(copy -> copy.waits().candidatesMs());
      case RELEASES -> ofLeadingCopies(copy -> copy.waits().deadRowsMs());
      case PURGING -> ofMiddleCopies(Role.STORE, copy -> copy.clockMs() - copy.settledMs());
    };
  }

  /** Whether an operator, a rebuild or a missing node keeps the stage from doing what it can. */
  boolean isHindered(Stage stage) {
    if (stage.followsWindow && (!state.pauses().isEmpty() || isFloorHeld())) {
      return true;
    }
    return stage == Stage.PURGING
        ? lacksACopy(Role.STORE)
        : state.rebuild().wanted() || lacksACopy(Role.COLLECTOR);
  }

  boolean isJudgeOnALongWalk() {
    return byPartition(Role.COLLECTOR).flatMap(List::stream).anyMatch(it -> it.waits().longWalk());
  }

  private long judgeLagMs() {
    long through = state.judged().through();
    long nowMs = state.clockMs();
    clockAtCommit.put(state.newest().lastCommit(), nowMs);
    if (clockAtCommit.size() > MOST_MOMENTS) {
      clockAtCommit.pollFirstEntry();
    }
    Map.Entry<Long, Long> judged = clockAtCommit.floorEntry(through);
    if (judged == null) {
      return state.history().ageMs(through, nowMs);
    }
    clockAtCommit.headMap(judged.getKey()).clear();
    return nowMs - judged.getValue();
  }

  private boolean isFloorHeld() {
    return state.held()
        || state.holds().stream().anyMatch(hold -> hold.floor() <= state.clock().floor().tid());
  }

  private boolean lacksACopy(Role role) {
    return IntStream.range(0, state.topology().partitions())
        .anyMatch(
            partition ->
                state.topology().copies(role, partition).stream()
                    .anyMatch(copy -> !roster.serves(copy.member().name(), partition)));
  }

  /** One slow machine should be replaced, and is no reason to slow everyone. */
  private long ofMiddleCopies(Role role, ToLongFunction<Progress> lagMs) {
    return byPartition(role)
        .filter(copies -> !copies.isEmpty())
        .mapToLong(
            copies -> copies.stream().mapToLong(lagMs).sorted().toArray()[(copies.size() - 1) / 2])
        .reduce(0, Math::max);
  }

  /** The other copies report no wait. */
  private long ofLeadingCopies(ToLongFunction<Progress> lagMs) {
    return byPartition(Role.COLLECTOR).flatMap(List::stream).mapToLong(lagMs).reduce(0, Math::max);
  }

  private Stream<List<Progress>> byPartition(Role role) {
    return IntStream.range(0, state.topology().partitions())
        .mapToObj(partition -> roster.serving(state.topology(), role, partition));
  }
}
