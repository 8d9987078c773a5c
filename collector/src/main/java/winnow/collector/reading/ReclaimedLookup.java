package winnow.collector.reading;

import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;

/** Finds out which ids of any partition are reclaimed. */
public final class ReclaimedLookup {
  @RequestId(0xc3e8d3dd1d0f1fd1L)
  record Ask(int partition, long position, IdSet ids) implements Request<Answer> {}

  record Answer(IdSet ids) {}

  private ReclaimedLookup() {}

  public static void serve(Replica replica) {
    replica
        .network()
        .serve(
            Ask.class,
            replica.partition(),
            ask -> {
              replica.awaitPosition(ask.position());
              return new Answer(replica.reclaimed().among(ask.ids()));
            });
  }

  /** In a fiber: those of the ids that are reclaimed, at or after the viewpoint's position. */
  public static IdSet among(IdSet ids, IndexClient copies, Viewpoint view) {
    IdSet reclaimed = new IdSet();
    copies
        .askEach(ids, view, (partition, share) -> new Ask(partition, view.position(), share))
        .forEach(answer -> reclaimed.addAll(answer.ids()));
    return reclaimed;
  }
}
