package winnow.collector.limit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Finds what commits orphaned and later ones have linked again, so that a re-link does not bring
 * the rest of a large detach under the limit before it is counted. Every call waits.
 *
 * <p>An <b>entry</b> is an object that seems to have been detached until the link that its row
 * remembers: no hint leads from its other referrers to the root, except through the object itself.
 */
final class Reattached {
  /** So many of an object's other referrers have their hints followed. */
  private static final int WIDEST = 8;

  /** A walk up from an object that was linked at a commit. */
  private record Walk(long from, long linkedAt, long at, IdSet passed) {}

  private final Neighbours neighbours;
  private final IdSet read = new IdSet();

  /** When each entry was linked. */
  private final Map<Long, Long> linkedAt = new HashMap<>();

  private IdSet entries = new IdSet();
  private IdSet objects = new IdSet();

  Reattached(Neighbours neighbours) {
    this.neighbours = neighbours;
  }

  /** The entries among these reachable objects. */
  IdSet entriesAmong(IdSet ids, IdSet orphans) {
    for (IdSet rest = ids.without(read); !rest.isEmpty(); ) {
      IdSet batch = rest.take(neighbours.batchSize());
      List<Neighbours.Above> rows = neighbours.above(batch);
      read.addAll(batch);
      findEntries(rows, orphans);
    }
    return linkedAfter(0, ids);
  }

  /**
   * Counts what the root reaches only through the entries that were linked after a commit.
   *
   * @param edge the reachable objects among the commits' candidates and their orphans' referents
   */
  long count(IdSet edge, long oldestCommit, IdSet orphans) {
    entries = linkedAfter(oldestCommit, entriesAmong(edge, orphans));
    if (entries.isEmpty()) {
      return 0;
    }
    Reachability graph = new Reachability(neighbours, Long.MAX_VALUE, new LongPaths());
    graph.assumeDetached(orphans);
    graph.assumeDetached(entries);
    objects = neighbours.descend(entries, ids -> graph.detachedAmong(ids.without(orphans)));
    return objects.size();
  }

  long size() {
    return objects.size();
  }

  /** How many of the counted objects one commit orphaned, if it has any orphan left. */
  long of(long commit, IdSet candidates, IdSet orphans) {
    if (orphans.isEmpty() || entries.isEmpty()) {
      return 0;
    }
    IdSet edge = neighbours.referents(orphans);
    edge.addAll(candidates);
    IdSet own = linkedAfter(commit, edge.and(entries));
    return neighbours.descend(own, ids -> ids.and(objects)).size();
  }

  private IdSet linkedAfter(long commit, IdSet ids) {
    IdSet found = new IdSet();
    linkedAt.forEach(
        (id, tid) -> {
          if (tid > commit && ids.contains(id)) {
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
        linkedAt.put(row.id(), link.commit());
        Arrays.stream(row.referrers())
            .filter(referrer -> referrer != link.referrer())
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
        .forEach(walk -> linkedAt.remove(walk.from()));
  }

  /** Returns the walks that go on. */
  private List<Walk> step(List<Walk> walks) {
    walks.stream()
        .filter(walk -> walk.at() == Ids.ROOT)
        .forEach(walk -> linkedAt.remove(walk.from()));
    List<Walk> open = walks.stream().filter(walk -> linkedAt.containsKey(walk.from())).toList();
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
        linkedAt.remove(walk.from()); // This way up was cut only after the link.
      } else if (row.referrers().length > 0 && !walk.passed().contains(row.referrers()[0])) {
        next.add(new Walk(walk.from(), walk.linkedAt(), row.referrers()[0], walk.passed()));
      }
    }
    return next;
  }
}
