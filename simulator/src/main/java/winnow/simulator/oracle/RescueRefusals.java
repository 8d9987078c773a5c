package winnow.simulator.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import winnow.gateway.Refusal;
import winnow.model.message.Api;

/**
 * The rule that an orphan can be got back for as long as it exists. So an undo or a relink may be
 * refused only for a reason that the history shows.
 */
record RescueRefusals(Graph graph) {
  /** {@code since} is the position of the call's ticket. */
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
                      wasDropped(id, rewritten, tid)
                          || wasDropped(id, graph.all(), since)
                          || new LaterWork(graph).leftItsNewPlaces(id, tid, since))
              : names(
                      refusal,
                      id -> rewritten.contains(graph.get(id)) && graph.get(id).newest().tid() > tid)
                  || wouldHaveCutOff(refusal, tid, since);
      default -> false;
    };
  }

  boolean justifyForRelink(long parent, long since, Refusal refusal) {
    return switch (refusal.code()) {
      case CONFLICT -> names(refusal, id -> wasDropped(id, graph.all(), since));
      case RECLAIMED -> graph.get(parent).isReclaimed();
      case DANGLING_REFERENCE -> namesOnlyReclaimed(refusal);
      default -> false;
    };
  }

  boolean justifyForTops(long commit, long parent, long since, Refusal refusal) {
    if (refusal.code() != Refusal.Code.INVALID) {
      return justifyForRelink(parent, since, refusal);
    }
    return refusal.ids().length == 0
        ? graph.orphans().stream().noneMatch(it -> it.orphanedAt == commit)
        : !graph.isReachable(parent) || graph.get(parent).rescuedAt > since;
  }

  boolean namesOnlyReclaimed(Refusal refusal) {
    return names(refusal, id -> graph.get(id).isReclaimed());
  }

  /** Whether, at some moment of the call, the undo would have left the named objects detached. */
  private boolean wouldHaveCutOff(Refusal refusal, long tid, long since) {
    List<Set<Long>> outcomes =
        graph.all().stream()
            .flatMap(life -> life.versions().stream())
            .filter(version -> version.tid() > tid)
            .map(version -> Math.max(version.tid(), since))
            .distinct()
            .map(at -> new LaterWork(graph).reachableIfUndone(tid, at))
            .toList();
    return names(refusal, id -> outcomes.stream().anyMatch(reached -> !reached.contains(id)));
  }

  private static boolean wasDropped(long id, List<Life> parents, long after) {
    return parents.stream().anyMatch(life -> LaterWork.droppedAfter(life, after).contains(id));
  }

  private static boolean names(Refusal refusal, LongPredicate atFault) {
    return refusal.ids().length > 0 && Arrays.stream(refusal.ids()).allMatch(atFault);
  }
}
