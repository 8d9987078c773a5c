package winnow.collector.limit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Finds what commits orphaned and later ones have linked again, so that a re-link does not bring
 * the rest of a large detach under the limit before it is counted. Every call waits.
 *
 * <p>An <b>entry</b> is an object that seems to have been detached until the link that its row
 * remembers: no hint leads from its other referrers to the root, except through the object itself.
 * That only says where to look. A needless question would keep a small delete for ever, so an
 * object counts only if the rows show that it was reachable before the commit and not after it.
 */
final class Reattached {
  /** So many of an object's other referrers have their hints followed. */
  private static final int WIDEST = 8;

  /** A walk up from an object that was linked at a commit. */
  private record Walk(long from, long linkedAt, long at, IdSet passed) {}

  private final Neighbours neighbours;
  private final IdSet read = new IdSet();

  /** The last drop and link of each entry. */
  private final Map<Long, LastDrop> entries = new HashMap<>();

  private final Map<Long, Long> countByCommit = new HashMap<>();
  private final IdSet objects = new IdSet();
  private final PastPaths pastPaths;

  Reattached(Neighbours neighbours) {
    this.neighbours = neighbours;
    pastPaths = new PastPaths(neighbours);
  }

  /** The entries among these reachable objects. */
  IdSet entriesAmong(IdSet ids, IdSet orphans) {
    forBatches(ids.without(read), rows -> findEntries(rows, orphans));
    read.addAll(ids);
    return ids.and(entriesWhose(_ -> true));
  }

  /**
   * Counts what each commit detached at and below the entries.
   *
   * @param edge the reachable objects among the commits' candidates and their orphans' referents
   */
  void count(IdSet edge, Map<Long, IdSet> candidatesByCommit, IdSet orphans) {
    IdSet met = entriesAmong(edge, orphans);
    candidatesByCommit.forEach(
        (commit, candidates) -> {
          IdSet linkedSince =
              met.and(entriesWhose(it -> it.commit() <= commit && commit < it.link().commit()));
          if (!linkedSince.isEmpty()) {
            IdSet from = linkedSince.and(reachedBefore(commit, candidates, orphans));
            IdSet own = detachedAfter(commit, from, orphans);
            countByCommit.put(commit, own.size());
            objects.addAll(own);
          }
        });
  }

  long size() {
    return objects.size();
  }

  long of(long commit) {
    return countByCommit.getOrDefault(commit, 0L);
  }

  /** The candidates that the commit took from a reachable parent, and their orphans' referents. */
  private IdSet reachedBefore(long commit, IdSet candidates, IdSet orphans) {
    IdSet found = new IdSet();
    forBatches(
        candidates,
        rows -> {
          List<Neighbours.Above> dropped =
              rows.stream()
                  .filter(row -> row.drop().commit() == commit)
                  .filter(row -> row.drop().parent() != LastDrop.NO_PARENT)
                  .toList();
          pastPaths.walkTogether(dropped.stream().map(Neighbours.Above::drop).toList());
          dropped.stream()
              .filter(row -> pastPaths.reachedBefore(row.drop().parent(), commit))
              .forEach(row -> found.add(row.id()));
        });
    found.addAll(neighbours.referents(neighbours.descend(found, ids -> ids.and(orphans))));
    return found;
  }

  /** Below the entries, what was linked since may have been moved in, and what was used be new. */
  private IdSet detachedAfter(long commit, IdSet from, IdSet orphans) {
    Reachability graph = Reachability.justAfter(commit, neighbours);
    IdSet found = graph.detachedAmong(from);
    if (graph.hasMetReclaimed()) {
      return new IdSet();
    }
    neighbours.descend(
        neighbours.referents(found).without(found),
        ids -> {
          IdSet stayed = new IdSet();
          forBatches(
              graph.detachedAmong(ids.without(orphans)),
              rows -> {
                for (Neighbours.Above row : rows) {
                  if (row.drop().link().commit() <= commit) {
                    stayed.add(row.id());
                  }
                  if (row.used() <= commit) {
                    found.add(row.id());
                  }
                }
              });
          return stayed;
        });
    return found;
  }

  private void forBatches(IdSet ids, Consumer<List<Neighbours.Above>> action) {
    for (IdSet rest = ids.copy(); !rest.isEmpty(); ) {
      action.accept(neighbours.above(rest.take(neighbours.batchSize())));
    }
  }

  private IdSet entriesWhose(Predicate<LastDrop> test) {
    IdSet found = new IdSet();
    entries.forEach(
        (id, drop) -> {
          if (test.test(drop)) {
            found.add(id);
          }
        });
    return found;
  }

  private void findEntries(List<Neighbours.Above> rows, IdSet orphans) {
    List<Walk> walks = new ArrayList<>();
    for (Neighbours.Above row : rows) {
      LastDrop.Link link = row.drop().link();
      if (link.commit() != 0) {
        entries.put(row.id(), row.drop());
        Arrays.stream(row.referrers())
            .filter(referrer -> referrer != link.referrer() && !orphans.contains(referrer))
            .limit(WIDEST)
            .forEach(to -> walks.add(new Walk(row.id(), link.commit(), to, IdSet.of(row.id()))));
      }
    }
    List<Walk> going = walks;
    for (int step = 0; step < Reachability.HINT_STEPS && !going.isEmpty(); step++) {
      going = step(going);
    }
    going.stream()
        .filter(walk -> !orphans.contains(walk.at()))
        .forEach(walk -> entries.remove(walk.from()));
  }

  /** Returns the walks that go on. */
  private List<Walk> step(List<Walk> walks) {
    walks.stream()
        .filter(walk -> walk.at() == Ids.ROOT)
        .forEach(walk -> entries.remove(walk.from()));
    List<Walk> open = walks.stream().filter(walk -> entries.containsKey(walk.from())).toList();
    if (open.isEmpty()) {
      return open;
    }
    Map<Long, Neighbours.Above> rows = new HashMap<>();
    neighbours
        .above(IdSet.of(open.stream().mapToLong(Walk::at).toArray()))
        .forEach(row -> rows.put(row.id(), row));
    List<Walk> next = new ArrayList<>();
    for (Walk walk : open) {
      Neighbours.Above row = rows.get(walk.at());
      if (row == null) {
        continue;
      }
      walk.passed().add(row.id());
      if (row.drop().commit() >= walk.linkedAt() && !row.drop().regained()) {
        entries.remove(walk.from()); // This way up was cut only after the link.
      } else if (row.referrers().length > 0 && !walk.passed().contains(row.referrers()[0])) {
        next.add(new Walk(walk.from(), walk.linkedAt(), row.referrers()[0], walk.passed()));
      }
    }
    return next;
  }
}
