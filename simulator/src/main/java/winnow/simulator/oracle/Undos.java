package winnow.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.gateway.Refusal;
import winnow.model.log.Commit;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.model.log.Write;

/** Judges the commits that gateways make for an operator's undo or relink, and their refusals. */
public final class Undos {
  /**
   * What a commit must leave of an object. Unless {@code inOrder}, any order that keeps the present
   * one will do. It is {@code optional} if the object had all those links at some time during the
   * call.
   */
  private record Wanted(List<Long> refs, byte[] body, boolean inOrder, boolean optional) {}

  /** One call, which may commit once and only while it undoes nothing after {@code since}. */
  private record Asked(long since, Supplier<Map<Long, Wanted>> wanted) {}

  private final Graph graph;
  private final List<Asked> asked = new ArrayList<>();

  /** The commits that orphaned something, and are inside the window. */
  private final NavigableSet<Long> detaches = new TreeSet<>();

  /** Those whose window ended during the pause that still stands. */
  private final Set<Long> kept = new TreeSet<>();

  private boolean paused;
  private long oldestSnapshot;
  private long judgedThrough;

  Undos(Graph graph) {
    this.graph = graph;
  }

  public void undoAsked(long tid, boolean linksOnly, long since) {
    asked.add(new Asked(since, () -> linksOnly ? linksBack(tid, since) : versionsBack(tid)));
  }

  public void relinkAsked(long id, long parent, long since) {
    asked.add(
        new Asked(since, () -> Map.of(parent, withLinks(graph.get(parent), List.of(id), false))));
  }

  /** For the workload to aim at. */
  public List<Long> undoable() {
    return Stream.concat(kept.stream(), detaches.stream()).toList();
  }

  public void refused(long tid, Refusal refusal) {
    boolean justified =
        switch (refusal.code()) {
          case SNAPSHOT_TOO_OLD -> tid <= oldestSnapshot && !kept.contains(tid);
          case RECLAIMED ->
              refusal.ids().length > 0
                  && Graph.list(refusal.ids()).stream().allMatch(id -> graph.get(id).isReclaimed());
          default -> true;
        };
    if (!justified) {
      throw new Violation(
          Violation.Kind.WRONG_ANSWER,
          "the undo of " + tid + " is wrongly told: " + refusal.getMessage());
    }
  }

  /** Called before the graph shows the commit. Whether it is what some call asked for. */
  boolean explains(Commit commit) {
    Optional<Asked> call =
        asked.stream().filter(it -> matches(commit, it.wanted().get(), it.since())).findFirst();
    call.ifPresent(asked::remove);
    return call.isPresent();
  }

  /** Called once the graph shows the commit. */
  void committed(long tid, Commit commit) {
    if (commit.writes().stream()
        .flatMap(write -> droppedAt(graph.get(write.id()), tid).stream())
        .anyMatch(graph.lastOrphaned()::contains)) {
      detaches.add(tid);
    }
  }

  /**
   * What a commit leaves hanging from a folder that is between its cut and its paste moves with
   * that folder. Such a commit has no orphans that could wait for a pause. Only its first verdict
   * can show that.
   */
  void judged(JudgeRecord.Verdict verdict) {
    long through = verdict.result().through();
    List<JudgeRecord.Pin> pins = verdict.result().pins();
    Predicate<Long> onlyMoved =
        tid ->
            judgedThrough < tid
                && tid <= through
                && pins.stream().anyMatch(pin -> pin.holdsAt(tid))
                && pins.stream().noneMatch(pin -> pin.cut() == tid)
                && verdict.sizes().stream().noneMatch(size -> size.commit() == tid);
    detaches.removeIf(onlyMoved);
    kept.removeIf(onlyMoved);
    judgedThrough = Math.max(judgedThrough, through);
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

  private boolean matches(Commit commit, Map<Long, Wanted> wanted, long since) {
    List<Long> written = commit.writes().stream().map(Write::id).toList();
    // An edit can have the same effect as an undo. Its metadata tells them apart.
    return commit.metadata().length == 0
        && wanted.entrySet().stream()
            .allMatch(it -> it.getValue().optional() || written.contains(it.getKey()))
        && commit.writes().stream()
            .allMatch(
                write ->
                    wanted.containsKey(write.id())
                        && matches(write, requireNonNull(wanted.get(write.id())), since));
  }

  private boolean matches(Write write, Wanted wanted, long since) {
    List<Long> refs = Graph.list(write.refs());
    if (wanted.inOrder() || !Arrays.equals(write.body(), wanted.body())) {
      return refs.equals(wanted.refs()) && Arrays.equals(write.body(), wanted.body());
    }
    Life life = graph.get(write.id());
    List<Long> present = life.newest().refs();
    return refs.stream().sorted().toList().equals(wanted.refs().stream().sorted().toList())
        && refs.stream().filter(present::contains).toList().equals(present)
        && life.versions().stream()
            .filter(version -> version.tid() > since)
            .flatMap(version -> droppedAt(life, version.tid()).stream())
            .filter(id -> id != life.id()) // Dropping a reference to itself detaches nothing.
            .noneMatch(id -> refs.contains(id) && !present.contains(id));
  }

  private Map<Long, Wanted> versionsBack(long tid) {
    Map<Long, Wanted> wanted = new TreeMap<>();
    for (Life life : rewrittenAt(tid)) {
      if (life.newest().tid() != tid) {
        return Map.of();
      }
      Life.Version before = life.at(tid - 1).orElseThrow();
      wanted.put(life.id(), new Wanted(before.refs(), before.body(), true, false));
    }
    return wanted;
  }

  private Map<Long, Wanted> linksBack(long tid, long since) {
    Map<Long, Wanted> wanted = new TreeMap<>();
    for (Life life : rewrittenAt(tid)) {
      List<Long> dropped = droppedAt(life, tid);
      if (!life.newest().refs().containsAll(dropped)) {
        long first = life.at(Math.max(tid, since)).orElseThrow().tid();
        boolean hadThem =
            life.versions().stream()
                .anyMatch(it -> it.tid() >= first && it.refs().containsAll(dropped));
        wanted.put(life.id(), withLinks(life, dropped, hadThem));
      }
    }
    return wanted;
  }

  private static Wanted withLinks(Life life, List<Long> ids, boolean optional) {
    List<Long> present = life.newest().refs();
    return new Wanted(
        Stream.concat(present.stream(), ids.stream().filter(id -> !present.contains(id))).toList(),
        life.newest().body(),
        false,
        optional);
  }

  private List<Life> rewrittenAt(long tid) {
    return graph.present().stream()
        .filter(life -> life.at(tid - 1).isPresent() && life.at(tid).orElseThrow().tid() == tid)
        .toList();
  }

  private static List<Long> droppedAt(Life life, long tid) {
    Set<Long> after = new HashSet<>(life.at(tid).orElseThrow().refs());
    return life.at(tid - 1).stream()
        .flatMap(before -> before.refs().stream())
        .filter(id -> !after.contains(id))
        .toList();
  }
}
