package winnow.simulator.oracle;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import winnow.gateway.Refusal;
import winnow.model.log.Commit;
import winnow.model.log.Notice;

/** Judges for how long a commit can be undone. */
public final class Undos {
  private final Graph graph;
  private final RescueOutcomes rescues;

  /** The commits that orphaned something, and are inside the window. */
  private final NavigableSet<Long> detaches = new TreeSet<>();

  /** Those whose window ended during the pause that still stands. */
  private final Set<Long> kept = new TreeSet<>();

  private boolean paused;
  private long oldestSnapshot;

  Undos(Graph graph) {
    this.graph = graph;
    rescues = new RescueOutcomes(graph);
  }

  public RescueOutcomes rescues() {
    return rescues;
  }

  /** For the workload to aim at. */
  public List<Long> undoable() {
    return Stream.concat(kept.stream(), detaches.stream()).toList();
  }

  public void refused(long tid, Refusal refusal) {
    if (refusal.code() == Refusal.Code.SNAPSHOT_TOO_OLD
        && (tid > oldestSnapshot || kept.contains(tid))) {
      throw new Violation(
          Violation.Kind.WRONG_ANSWER,
          "the undo of " + tid + " is wrongly told: " + refusal.getMessage());
    }
  }

  /** Called before the graph shows the commit. Whether it is what some call asked for. */
  boolean explains(Commit commit) {
    return rescues.committed(commit);
  }

  /** Called once the graph shows the commit. */
  void committed(long tid, Commit commit) {
    if (commit.writes().stream()
        .flatMap(write -> graph.get(write.id()).droppedAt(tid).stream())
        .anyMatch(graph.lastOrphaned()::contains)) {
      detaches.add(tid);
    }
  }

  void notice(Notice notice) {
    switch (notice) {
      case Notice.Pause _ -> paused = true;
      case Notice.Resume _ -> {
        paused = false;
        kept.clear();
      }
      case Notice.Tick tick -> {
        oldestSnapshot = tick.oldestSnapshot();
        Set<Long> expired = detaches.headSet(oldestSnapshot, true);
        if (paused) {
          kept.addAll(expired);
        }
        expired.clear();
      }
      default -> {}
    }
  }
}
