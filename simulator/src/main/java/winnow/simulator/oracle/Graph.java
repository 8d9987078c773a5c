package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.CONFLICTING_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.DANGLING_REFERENCE;
import static winnow.simulator.oracle.Violation.Kind.DOUBLE_DELETE;
import static winnow.simulator.oracle.Violation.Kind.RECLAIMED_IN_WINDOW;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.model.Ids;
import winnow.model.log.Commit;
import winnow.model.log.Write;

/** The objects at every TID, by brute force. It judges the first two promises. */
public final class Graph {
  private final NavigableMap<Long, Life> all = new TreeMap<>();
  private final NavigableMap<Long, Life> present = new TreeMap<>();
  private Set<Long> reachable = Set.of();
  private Set<Long> lastOrphaned = Set.of();

  public @Nullable Life find(long id) {
    return all.get(id);
  }

  public Life get(long id) {
    return Objects.requireNonNull(all.get(id), () -> id + " was never created");
  }

  /** Every object that was ever created, ascending. */
  public List<Life> all() {
    return List.copyOf(all.values());
  }

  /** The objects that are not reclaimed, ascending. */
  public List<Life> present() {
    return List.copyOf(present.values());
  }

  /** The objects that are neither reachable nor reclaimed, ascending. */
  public List<Life> orphans() {
    List<Life> orphans = new ArrayList<>();
    for (Life life : present.values()) {
      if (!reachable.contains(life.id())) {
        orphans.add(life);
      }
    }
    return orphans;
  }

  public boolean isReachable(long id) {
    return reachable.contains(id);
  }

  /** The commit with each edit written out as it would change the object now. */
  Commit withWholeLists(Commit commit) {
    return new Commit(
        commit.request(),
        commit.writes().stream().map(write -> write.isEdit() ? whole(write) : write).toList(),
        commit.metadata());
  }

  /** The index relies on an edit's naming only what it changes. */
  private Write whole(Write edit) {
    Life life = present.get(edit.id());
    List<Long> before = life == null ? List.of() : life.newest().refs();
    List<Long> added = list(edit.refs());
    List<Long> dropped = list(edit.previousRefs());
    if (!before.containsAll(dropped) || !Collections.disjoint(before, added)) {
      throw new Violation(
          CONFLICTING_COMMIT,
          "an edit adds %s and drops %s, but %d has %s"
              .formatted(added, dropped, edit.id(), before));
    }
    List<Long> after = new ArrayList<>(before);
    after.removeAll(dropped);
    after.addAll(added);
    return Write.replacing(edit.id(), Longs.toArray(before), Longs.toArray(after), edit.body());
  }

  /** Applies a commit, and returns the objects that it leaves as possible orphans. */
  Set<Long> commit(long tid, List<Write> writes) {
    Set<Long> used = new TreeSet<>();
    Set<Long> created = new TreeSet<>();
    for (Write write : writes) {
      used.addAll(
          Sets.symmetricDifference(
              new TreeSet<>(write(tid, write)), new TreeSet<>(list(write.refs()))));
      used.add(write.id());
      if (write.creates()) {
        created.add(write.id());
      }
    }
    writes.forEach(write -> checkReferences(get(write.id()), tid));

    Set<Long> needed = reach(used);
    needed.addAll(reachable);
    lastOrphaned = new HashSet<>(reachable);
    lastOrphaned.addAll(created);
    reachable = reach(List.of(Ids.ROOT));
    Sets.difference(reachable, lastOrphaned).forEach(id -> get(id).rescuedAt = tid);
    lastOrphaned.removeAll(reachable);
    lastOrphaned.forEach(id -> get(id).orphanedAt = tid);
    needed.addAll(reachable);
    needed.forEach(id -> get(id).neededAt = tid);
    used.forEach(id -> get(id).usedAt = tid);
    return candidates(tid, writes);
  }

  /** The objects that a commit, once it is applied, has left as possible orphans. */
  Set<Long> candidates(long tid, List<Write> writes) {
    Set<Long> created = new TreeSet<>();
    Set<Long> candidates = new TreeSet<>();
    for (Write write : writes) {
      Set<Long> dropped = new TreeSet<>(list(write.previousRefs()));
      list(write.refs()).forEach(dropped::remove);
      dropped.remove(write.id());
      candidates.addAll(dropped);
      if (write.creates()) {
        created.add(write.id());
      }
    }
    candidates.addAll(tops(tid, writes.stream().map(Write::id).toList(), created));
    return candidates;
  }

  List<Long> refsAt(long tid, long id) {
    return get(id).at(tid).orElseThrow().refs();
  }

  /**
   * The created objects that are queued: each that is not reached from an older object or an
   * earlier top, trying first those that no other written object refers to.
   */
  List<Long> tops(long tid, List<Long> written, Set<Long> created) {
    Function<Long, List<Long>> newReferents =
        id ->
            refsAt(tid, id).stream()
                .filter(ref -> created.contains(ref) && !ref.equals(id))
                .toList();
    Set<Long> referred = new TreeSet<>();
    written.forEach(id -> referred.addAll(newReferents.apply(id)));
    Set<Long> reached =
        new TreeSet<>(
            walk(written.stream().filter(id -> !created.contains(id)).toList(), newReferents));
    List<Long> tops = new ArrayList<>();
    for (long id : written.stream().sorted(Comparator.comparing(referred::contains)).toList()) {
      if (!reached.contains(id)) {
        tops.add(id);
        reached.addAll(walk(List.of(id), newReferents));
      }
    }
    return tops;
  }

  void reclaim(long tid, Set<Long> ids, long floor) {
    for (long id : ids) {
      Life life = present.get(id);
      if (life == null) {
        throw new Violation(DOUBLE_DELETE, id + " is reclaimed at " + tid + ", but does not exist");
      }
      if (reachable.contains(id) || life.neededAt > floor) {
        throw new Violation(
            RECLAIMED_IN_WINDOW,
            "%d is reclaimed at %d with the floor at %d, but %s"
                .formatted(
                    id,
                    tid,
                    floor,
                    reachable.contains(id) ? "is reachable" : "was needed at " + life.neededAt));
      }
    }
    present.keySet().removeAll(ids);
    for (long id : ids) {
      get(id).reclaimedAt = tid;
      get(id).newest().refs().stream()
          .filter(present::containsKey)
          .forEach(get(id).unreleased::add);
    }
    present.values().forEach(life -> checkReferences(life, tid));
  }

  /** The objects that these lead to now, with themselves. Reclaimed ones lead nowhere. */
  Set<Long> reach(Collection<Long> from) {
    return walk(from, id -> present.containsKey(id) ? get(id).newest().refs() : List.of());
  }

  /** What the last commit cut off from the root, or created unreachable. */
  Set<Long> lastOrphaned() {
    return lastOrphaned;
  }

  Set<Long> reachableAt(long tid) {
    return reachedAt(tid, Ids.ROOT);
  }

  Set<Long> reachedAt(long tid, long from) {
    return walk(List.of(from), id -> refsAt(tid, id));
  }

  static List<Long> list(long[] ids) {
    return Arrays.stream(ids).boxed().toList();
  }

  /** Returns the object's previous references. */
  private List<Long> write(long tid, Write write) {
    Life life = all.get(write.id());
    if (write.creates() != (life == null) || (life != null && life.isReclaimed())) {
      throw new Violation(CONFLICTING_COMMIT, "commit " + tid + " may not write " + write.id());
    }
    List<Long> before = life == null ? List.of() : life.newest().refs();
    if (!before.equals(list(write.previousRefs()))) {
      throw new Violation(
          CONFLICTING_COMMIT,
          "commit " + tid + " has the wrong previous references for " + write.id());
    }
    if (life == null) {
      life = new Life(write.id());
      all.put(write.id(), life);
      present.put(write.id(), life);
    }
    life.versions().add(new Life.Version(tid, list(write.refs()), write.body()));
    return before;
  }

  private void checkReferences(Life life, long tid) {
    for (long referent : life.newest().refs()) {
      if (!present.containsKey(referent)) {
        throw new Violation(
            DANGLING_REFERENCE, life.id() + " refers to the missing " + referent + " at " + tid);
      }
    }
  }

  private static Set<Long> walk(Collection<Long> from, Function<Long, List<Long>> next) {
    Set<Long> seen = new HashSet<>(from);
    ArrayDeque<Long> front = new ArrayDeque<>(seen);
    while (!front.isEmpty()) {
      for (Long id : next.apply(front.remove())) {
        if (seen.add(id)) {
          front.add(id);
        }
      }
    }
    return seen;
  }
}
