package winnow.collector.purge;

import java.util.List;
import winnow.collector.index.Index;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;

/** Finds out which referents of dead objects, in any partition, are not reclaimed themselves. */
public final class SurvivorLookup {
  @RequestId(value = 0xc3e8d3dd1d0f1fd1L, cost = Cost.PACED)
  record FindSurvivors(int partition, long position, IdSet ids, long due)
      implements Request<Survivors> {}

  /**
   * Those that were not reclaimed at the position, or later.
   *
   * @param rowsToRead about how many of their rows a copy will read when it gets their release
   */
  record Survivors(IdSet ids, long rowsToRead) {}

  private SurvivorLookup() {}

  public static void serve(Replica replica, Index index) {
    replica
        .network()
        .serve(
            FindSurvivors.class,
            replica.partition(),
            ask -> {
              replica.awaitPosition(ask.position());
              IdSet ids = ask.ids().without(replica.reclaimed().among(ask.ids()));
              return new Survivors(ids, index.parking().rowsToRead(ids, ask.due()));
            });
  }

  /** In a fiber: asks each referent's partition. {@code due} is that of the release to come. */
  static Survivors among(IdSet referents, long due, IndexClient copies, Viewpoint view) {
    return sum(
        copies.askEach(
            referents,
            view,
            (partition, own) -> new FindSurvivors(partition, view.position(), own, due)));
  }

  static Survivors sum(List<Survivors> shares) {
    IdSet ids = new IdSet();
    shares.forEach(share -> ids.addAll(share.ids()));
    return new Survivors(ids, shares.stream().mapToLong(Survivors::rowsToRead).sum());
  }
}
