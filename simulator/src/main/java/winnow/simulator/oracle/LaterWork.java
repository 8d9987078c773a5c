package winnow.simulator.oracle;

import com.google.common.graph.Traverser;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import winnow.model.Ids;

/** The rule that an undo never undoes or orphans the work of another commit unasked. */
record LaterWork(Graph graph) {
  /**
   * Before the graph shows a whole undo: what it would cut off that is not the commit's to lose.
   */
  List<Long> orphanedByUndoOf(long tid) {
    Set<Long> afterwards = reachableIfUndone(tid, Long.MAX_VALUE);
    Set<Long> before = graph.reachableAt(tid - 1);
    return graph.present().stream()
        .filter(life -> graph.isReachable(life.id()) && !afterwards.contains(life.id()))
        .filter(life -> !life.isAlikeAt(tid, Long.MAX_VALUE) || before.contains(life.id()))
        .map(Life::id)
        .toList();
  }

  /** What the root would reach, had the commit been undone just after the TID {@code at}. */
  Set<Long> reachableIfUndone(long tid, long at) {
    Set<Long> reached = new HashSet<>();
    Traverser.<Long>forGraph(id -> refsIfUndone(graph.get(id), tid, at))
        .breadthFirst(Ids.ROOT)
        .forEach(reached::add);
    return reached;
  }

  private static List<Long> refsIfUndone(Life life, long tid, long at) {
    return life.wasReclaimedBy(at)
        ? List.of()
        : life.at(life.wasRewrittenAt(tid) ? tid - 1 : at).orElseThrow().refs();
  }

  /**
   * Whether a commit moved the object, and each of its new places has lacked it since a position.
   */
  boolean leftItsNewPlaces(long id, long tid, long since) {
    List<Life> places = newPlaces(id, tid);
    return !places.isEmpty()
        && places.stream()
            .allMatch(
                it ->
                    droppedAfter(it, tid).contains(id) && hasLacked(it, id, Math.max(tid, since)));
  }

  private static boolean hasLacked(Life life, long id, long since) {
    return life.isReclaimed() || !refers(life, id, since) || droppedAfter(life, since).contains(id);
  }

  /** Whether that was so by a position, and none of those places has had it since. */
  boolean staysAwayFromItsNewPlaces(long id, long tid, long since) {
    return leftItsNewPlaces(id, tid, since)
        && newPlaces(id, tid).stream()
            .noneMatch(it -> RescueEffects.hadAll(it, List.of(id), Math.max(tid, since)));
  }

  List<Life> newPlaces(long id, long tid) {
    return graph.all().stream()
        .filter(it -> it.id() != id && refers(it, id, tid) && !refers(it, id, tid - 1))
        .toList();
  }

  private static boolean refers(Life life, long id, long at) {
    return life.at(at).filter(version -> version.refs().contains(id)).isPresent();
  }

  /** The references that commits after a TID dropped from an object. */
  static Set<Long> droppedAfter(Life life, long tid) {
    return life.versions().stream()
        .filter(version -> version.tid() > tid)
        .flatMap(version -> life.droppedAt(version.tid()).stream())
        .filter(id -> id != life.id()) // Dropping a reference to itself detaches nothing.
        .collect(Collectors.toSet());
  }
}
