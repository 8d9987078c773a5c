package winnow.simulator.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.model.log.Write;
import winnow.model.message.Api;

/** What the commit of an undo or a relink must write. Ask before the graph shows that commit. */
record RescueEffects(Graph graph) {
  /** Each rewritten object gets its earlier version, but for references to reclaimed objects. */
  boolean restoreVersions(List<Write> writes, long tid, long since) {
    List<Life> rewritten = rewrittenAt(tid);
    return writes.size() == rewritten.size()
        && writes.stream()
            .allMatch(
                write -> rewritten.contains(graph.get(write.id())) && restores(write, tid, since));
  }

  /** {@code since} is the position of the call's ticket. */
  boolean restoreLinks(List<Write> writes, Api.Undo undo, long since) {
    Map<Long, Write> unexplained = new HashMap<>();
    writes.forEach(write -> unexplained.put(write.id(), write));
    for (Life life : rewrittenAt(undo.tid())) {
      List<Long> dropped = new ArrayList<>(existing(life.droppedAt(undo.tid())));
      Write write = unexplained.remove(life.id());
      if (undo.despiteLaterWork()) {
        List<Long> linked = write == null ? List.of() : Graph.list(write.refs());
        dropped.removeAll(LaterWork.droppedAfter(life, undo.tid()));
        dropped.removeIf(
            id ->
                !linked.contains(id)
                    && new LaterWork(graph).leftItsNewPlaces(id, undo.tid(), since));
      }
      if (write == null
          ? !hadAll(life, dropped, Math.max(undo.tid(), since))
          : !adds(write, dropped)) {
        return false;
      }
    }
    return unexplained.isEmpty();
  }

  /** Whether it adds those that are missing, anywhere in the list, and changes nothing else. */
  boolean adds(Write write, List<Long> ids) {
    Life.Version present = graph.get(write.id()).newest();
    List<Long> refs = Graph.list(write.refs());
    List<Long> missing = ids.stream().filter(id -> !present.refs().contains(id)).toList();
    return Arrays.equals(write.body(), present.body())
        && refs.containsAll(ids)
        && missing.stream()
            .allMatch(id -> Collections.frequency(refs, id) <= Collections.frequency(ids, id))
        && refs.stream().filter(id -> !missing.contains(id)).toList().equals(present.refs());
  }

  private boolean restores(Write write, long tid, long since) {
    Life life = graph.get(write.id());
    Life.Version before = life.at(tid - 1).orElseThrow();
    return life.newest().tid() <= Math.max(tid, since)
        && life.isAlikeAt(tid, Long.MAX_VALUE)
        && Graph.list(write.refs()).equals(existing(before.refs()))
        && Arrays.equals(write.body(), before.body());
  }

  /** An object needs no write if it had all those references at some time during the call. */
  static boolean hadAll(Life life, List<Long> ids, long since) {
    long first = life.at(since).orElseThrow().tid();
    return life.versions().stream().anyMatch(it -> it.tid() >= first && it.refs().containsAll(ids));
  }

  private List<Long> existing(List<Long> ids) {
    return ids.stream().filter(id -> !graph.get(id).isReclaimed()).toList();
  }

  private List<Life> rewrittenAt(long tid) {
    return graph.present().stream().filter(life -> life.wasRewrittenAt(tid)).toList();
  }
}
