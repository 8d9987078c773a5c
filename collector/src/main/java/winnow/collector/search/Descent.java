package winnow.collector.search;

import winnow.model.IdSet;

/** A flood down the references, which asks nothing about what is alive. Each call waits. */
public final class Descent {
  private final Flood flood;

  public Descent(Scout scout) {
    flood = new Flood(scout, SearchCalls.Along.REFERENTS);
  }

  /** All that these objects refer to. For use before the sweep condemns anything. */
  IdSet referentsOf(IdSet ids) {
    IdSet referents = new IdSet();
    flood.run(
        ids,
        reply -> {
          referents.addAll(reply.next());
          return new IdSet();
        });
    return referents;
  }

  /** Those of the sweep's {@code condemned} that {@code from} reaches, itself included. */
  public IdSet throughCondemned(IdSet from, IdSet condemned) {
    return reach(from, condemned, Long.MAX_VALUE);
  }

  /** The same for a set that the partitions do not know, as far as so many round trips go. */
  IdSet through(IdSet from, IdSet set, long mostDepth) {
    flood.fence(set);
    return reach(from, set, mostDepth);
  }

  private IdSet reach(IdSet from, IdSet set, long mostDepth) {
    flood.run(from, reply -> flood.depth() > mostDepth ? null : reply.next().and(set));
    return flood.visited();
  }
}
