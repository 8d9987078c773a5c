package winnow.collector.search;

import winnow.model.IdSet;

/** A flood down the references, which asks nothing about what is alive. Each call waits. */
public final class Descent {
  private final PartitionedWalk flood;

  public Descent(SearchContext context) {
    flood = new PartitionedWalk(context, SearchCalls.Along.REFERENTS);
  }

  /** All that these objects refer to. For use before the sweep condemns anything. */
  public IdSet referentsOf(IdSet ids) {
    IdSet referents = new IdSet();
    flood.run(
        ids,
        reply -> {
          referents.addAll(reply.next());
          return new IdSet();
        });
    return referents;
  }

  /**
   * The members of the sweep's open set that {@code from} reaches, itself included. It stops once
   * it has found more than {@code most}.
   */
  public static IdSet throughMembers(SearchContext context, IdSet from, long most) {
    PartitionedWalk flood = new PartitionedWalk(context, SearchCalls.Along.MEMBERS);
    flood.run(from, reply -> flood.rowsVisited() > most ? null : reply.next());
    return flood.visited();
  }
}
