package winnow.collector.limit;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import winnow.collector.index.LastDrop;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.InUseCalls.Cut;

/** Finds the drops by which the parts of a detached set left what the root reaches. */
public final class Cuts {
  private static final int AT_EACH_END = 4;

  private final SearchContext context;
  private final Neighbours neighbours;
  private int roundTrips;

  private Cuts(SearchContext context) {
    this.context = context;
    neighbours = new Neighbours(context, _ -> spend());
  }

  /** In a fiber: the oldest and the newest among a sample of the search's members. */
  public static List<Cut> into(Search search, SearchContext context) {
    List<Cut> all = new Cuts(context).find(search);
    return IntStream.range(0, all.size())
        .filter(at -> at < AT_EACH_END || at >= all.size() - AT_EACH_END)
        .mapToObj(all::get)
        .toList();
  }

  /** In a fiber: those that a short walk finds reachable or reclaimed. */
  public static IdSet mendedAmong(IdSet ids, SearchContext context) {
    return ids.without(new Cuts(context).detachedAmong(ids, new IdSet(), ids));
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
    IdSet inside = detachedAmong(parents, search.members(), search.members());
    Map<Long, LastDrop> holders = new HashMap<>();
    new Neighbours(context, _ -> {})
        .above(parents.without(inside))
        .forEach(row -> holders.put(row.id(), row.drop()));
    return rows.stream()
        .filter(
            row ->
                row.drop().parent() == LastDrop.NO_PARENT || !inside.contains(row.drop().parent()))
        .map(row -> new Cut(row.id(), row.drop().commit(), isByAMove(row, holders)))
        .sorted(Comparator.comparingLong(Cut::commit))
        .toList();
  }

  /** An object that moves out of a folder takes its parent pointer with it. */
  private static boolean isByAMove(Neighbours.Above row, Map<Long, LastDrop> holders) {
    LastDrop holder = holders.getOrDefault(row.drop().parent(), LastDrop.NONE);
    return row.drop().regained()
        || (holder.regained()
            && holder.commit() == row.drop().commit()
            && holder.parent() == row.id());
  }

  /** If that takes long, it returns {@code otherwise}. */
  private IdSet detachedAmong(IdSet ids, IdSet members, IdSet otherwise) {
    Reachability graph = new Reachability(neighbours, Long.MAX_VALUE, new LongPaths());
    graph.assumeDetached(members);
    try {
      return graph.detachedAmong(ids);
    } catch (OrphanCount.Unfinished e) {
      return otherwise;
    }
  }

  private void spend() {
    if (roundTrips++ > context.limits().searching().quickRoundTrips()) {
      throw new OrphanCount.Unfinished();
    }
  }
}
