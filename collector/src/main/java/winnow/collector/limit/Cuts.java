package winnow.collector.limit;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import winnow.collector.index.LastDrop;
import winnow.collector.search.Scout;
import winnow.collector.search.Search;
import winnow.model.IdSet;
import winnow.model.message.InUseCalls.Cut;

/** Finds the drops by which the parts of a detached set left what the root reaches. */
public final class Cuts {
  private static final int AT_EACH_END = 4;

  private final Scout scout;
  private final Neighbours neighbours;
  private int roundTrips;

  private Cuts(Scout scout) {
    this.scout = scout;
    neighbours = new Neighbours(scout, _ -> spend());
  }

  /** In a fiber: the oldest and the newest among a sample of the search's members. */
  public static List<Cut> into(Search search, Scout scout) {
    List<Cut> all = new Cuts(scout).find(search);
    return IntStream.range(0, all.size())
        .filter(at -> at < AT_EACH_END || at >= all.size() - AT_EACH_END)
        .mapToObj(all::get)
        .toList();
  }

  private List<Cut> find(Search search) {
    List<Neighbours.Above> rows =
        neighbours.above(search.queuedMembers().take(neighbours.batchSize())).stream()
            .filter(row -> row.drop().commit() != 0)
            .toList();
    IdSet parents = new IdSet();
    rows.stream()
        .map(row -> row.drop().parent())
        .filter(parent -> parent != LastDrop.NO_PARENT)
        .forEach(parents::add);
    IdSet inside = detachedAmong(parents, search.members());
    return rows.stream()
        .filter(
            row ->
                row.drop().parent() == LastDrop.NO_PARENT || !inside.contains(row.drop().parent()))
        .map(row -> new Cut(row.id(), row.drop().commit()))
        .sorted(Comparator.comparingLong(Cut::commit))
        .toList();
  }

  /** If that takes long, only the members are known to be. */
  private IdSet detachedAmong(IdSet ids, IdSet members) {
    Reachability graph = new Reachability(neighbours, Long.MAX_VALUE, new LongPaths());
    graph.assumeDetached(members);
    try {
      return graph.detachedAmong(ids);
    } catch (OrphanCount.Unfinished e) {
      return members;
    }
  }

  private void spend() {
    if (roundTrips++ > scout.limits().searching().quickRoundTrips()) {
      throw new OrphanCount.Unfinished();
    }
  }
}
