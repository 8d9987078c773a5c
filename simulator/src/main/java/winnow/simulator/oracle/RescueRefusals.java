package winnow.simulator.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import winnow.gateway.Refusal;
import winnow.model.message.Api;

/**
 * The rule that an orphan can be got back for as long as it exists. So an undo or a relink may be
 * refused only for a reason that the history shows. {@code since} is the position of its ticket.
 */
final class RescueRefusals {
  private final Graph graph;
  private final LaterWork later;
  private long oldestSnapshot;
  private long lastBase;

  RescueRefusals(Graph graph) {
    this.graph = graph;
    later = new LaterWork(graph);
  }

  void windowEndsAt(long tid) {
    oldestSnapshot = tid;
  }

  void indexBuiltFrom(long base) {
    lastBase = Math.max(lastBase, base);
  }

  boolean justify(Api.Undo undo, long since, Refusal refusal) {
    long tid = undo.tid();
    List<Life> rewritten = graph.all().stream().filter(life -> life.wasRewrittenAt(tid)).toList();
    return switch (refusal.code()) {
      case SNAPSHOT_TOO_OLD -> true; // Undos judges which versions must be kept.
      case INVALID ->
          rewritten.stream()
              .allMatch(
                  it -> it.isReclaimed() || (undo.linksOnly() && it.droppedAt(tid).isEmpty()));
      case CONFLICT ->
          undo.linksOnly()
              ? names(
                  refusal,
                  id ->
                      wasDropped(id, rewritten, Math.min(tid, since))
                          || wasDropped(id, later.newPlaces(id, tid), since)
                          || mayHaveBeenDeleted(id, since, refusal)
                          || later.leftItsNewPlaces(id, tid, since))
              : names(
                      refusal,
                      id -> rewritten.contains(graph.get(id)) && hasChanged(id, tid, since))
                  || wouldHaveCutOff(refusal, tid, since);
      default -> false;
    };
  }

  boolean justifyForRelink(long parent, long since, Refusal refusal) {
    return switch (refusal.code()) {
      case CONFLICT ->
          names(
              refusal,
              id ->
                  wasDropped(id, List.of(graph.get(parent)), since)
                      || mayHaveBeenDeleted(id, since, refusal));
      case RECLAIMED -> graph.get(parent).isReclaimed();
      case DANGLING_REFERENCE -> namesOnlyReclaimed(refusal);
      default -> false;
    };
  }

  boolean justifyForTops(long commit, long parent, long since, Refusal refusal) {
    if (refusal.code() != Refusal.Code.INVALID) {
      return justifyForRelink(parent, since, refusal);
    }
    if (refusal.getMessage().contains("cannot tell which commits")) {
      return commit <= lastBase;
    }
    return refusal.ids().length == 0
        ? graph.orphans().stream().noneMatch(it -> it.orphanedAt == commit)
        : !graph.isReachable(parent) || graph.get(parent).rescuedAt > since;
  }

  boolean namesOnlyReclaimed(Refusal refusal) {
    return names(refusal, id -> graph.get(id).isReclaimed());
  }

  /** A drop is no reason if the root has reached the object all along, and the index can tell. */
  private boolean mayHaveBeenDeleted(long id, long since, Refusal refusal) {
    return wasDropped(id, graph.all(), since)
        && (!graph.isReachable(id)
            || graph.get(id).rescuedAt > since
            || refusal.getMessage().contains("the index cannot tell"));
  }

  /**
   * A later write is no reason if the object held what the commit left, by the time of the ticket.
   * That can be seen for as long as the commit's own version can be read.
   */
  private boolean hasChanged(long id, long tid, long since) {
    Life life = graph.get(id);
    return life.newest().tid() > tid
        && (life.newest().tid() > since
            || !life.isAlikeAt(tid, Long.MAX_VALUE)
            || life.versions().stream()
                .anyMatch(it -> it.tid() > tid && it.tid() <= oldestSnapshot));
  }

  /**
   * Whether, at some moment of the call, the undo would have left the named objects detached, and
   * they are not the commit's to lose.
   */
  private boolean wouldHaveCutOff(Refusal refusal, long tid, long since) {
    List<Set<Long>> outcomes =
        Stream.concat(Stream.of(tid), graph.all().stream().flatMap(Life::changes))
            .filter(at -> at >= tid)
            .map(at -> Math.max(at, since))
            .distinct()
            .map(at -> later.reachableIfUndone(tid, at))
            .toList();
    Set<Long> before = graph.reachableAt(tid - 1);
    boolean pastIsKnown = tid - 1 > oldestSnapshot;
    return names(
        refusal,
        id ->
            outcomes.stream().anyMatch(reached -> !reached.contains(id))
                && (!pastIsKnown || before.contains(id) || hasChanged(id, tid, since)));
  }

  static boolean wasDropped(long id, List<Life> parents, long after) {
    return parents.stream().anyMatch(life -> LaterWork.droppedAfter(life, after).contains(id));
  }

  private static boolean names(Refusal refusal, LongPredicate atFault) {
    return refusal.ids().length > 0 && Arrays.stream(refusal.ids()).allMatch(atFault);
  }
}
