package winnow.simulator.oracle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import winnow.model.SweepLimit;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.world.JudgeOracle;

/** Until when each orphan was kept by a question that the log had put to the operator. */
final class Awaited {
  private final Graph graph;
  private final JudgeOracle verdicts;
  private final Window window;
  private final Map<Long, Size> asked = new HashMap<>();
  private final Set<Long> approved = new HashSet<>();
  private final Map<Long, Long> untilMs = new HashMap<>();
  private SweepLimit limit = SweepLimit.DEFAULT;

  Awaited(Graph graph, JudgeOracle verdicts, Window window) {
    this.graph = graph;
    this.verdicts = verdicts;
    this.window = window;
  }

  /**
   * A {@link Window#elapsedMs}, or 0. For a question that stands, {@link #note} must come first.
   */
  long untilMs(long id) {
    return untilMs.getOrDefault(id, 0L);
  }

  /** Comes before the record takes effect. */
  void apply(LogRecord record) {
    switch (record) {
      case JudgeRecord.Verdict verdict -> verdict.sizes().forEach(this::ask);
      case LedgerRecord.AskApproval ask -> ask(ask.size());
      case LedgerRecord.ApproveOrphans(long commit) -> {
        note();
        approved.add(commit);
      }
      case LedgerRecord.SetSweepLimit set -> {
        note();
        limit = set.limit();
      }
      case LedgerRecord.Recount(long commit, long left, boolean topsAreBack) when topsAreBack -> {
        note();
        asked.computeIfPresent(commit, (_, old) -> new Size(commit, left, old.reachable()));
      }
      default -> {}
    }
  }

  /** Notes all that the orphans of standing questions reach now. */
  void note() {
    Set<Long> standing =
        asked.values().stream()
            .filter(size -> isPast(size) && !approved.contains(size.commit()))
            .map(Size::commit)
            .collect(Collectors.toSet());
    if (!standing.isEmpty()) {
      List<Long> waiting =
          graph.orphans().stream()
              .map(Life::id)
              .filter(id -> standing.contains(verdicts.markOf(id)))
              .toList();
      graph.reach(waiting).forEach(id -> untilMs.put(id, window.elapsedMs()));
    }
  }

  private void ask(Size size) {
    if (isPast(size)) {
      asked.put(size.commit(), size);
    }
  }

  private boolean isPast(Size size) {
    return limit.isPassedBy(size.objects(), size.reachable());
  }
}
