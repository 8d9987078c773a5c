package winnow.ledger.overload;

import java.util.Collection;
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
import winnow.model.Topology;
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
      case SWEEPS, RELEASES -> waitsByCollector(stage).stream().reduce(0L, Math::max);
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

  /** Whether just one of several collectors is so late, or at most a tenth of them. */
  boolean areFewLate(Stage stage, long lateMs) {
    if (stage != Stage.SWEEPS && stage != Stage.RELEASES) {
      return false;
    }
    Collection<Long> waits = waitsByCollector(stage);
    long late = waits.stream().filter(ms -> ms > lateMs).count();
    return late > 0 && late < waits.size() && late <= Math.max(1, waits.size() / 10);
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
        || state.clock().floorLeftMs() > 0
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

  /** The worst of the partitions that each comes first in. Only a leading copy reports a wait. */
  private Collection<Long> waitsByCollector(Stage stage) {
    Topology topology = state.topology();
    Map<String, Long> worst = new TreeMap<>();
    for (int partition = 0; partition < topology.partitions(); partition++) {
      long waitMs =
          roster.serving(topology, Role.COLLECTOR, partition).stream()
              .map(Progress::waits)
              .mapToLong(it -> stage == Stage.SWEEPS ? it.candidatesMs() : it.deadRowsMs())
              .reduce(0, Math::max);
      topology.copies(Role.COLLECTOR, partition).stream()
          .findFirst()
          .ifPresent(first -> worst.merge(first.member().name(), waitMs, Math::max));
    }
    return worst.values();
  }

  private Stream<List<Progress>> byPartition(Role role) {
    return IntStream.range(0, state.topology().partitions())
        .mapToObj(partition -> roster.serving(state.topology(), role, partition));
  }
}
