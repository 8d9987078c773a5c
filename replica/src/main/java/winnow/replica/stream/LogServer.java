package winnow.replica.stream;

import java.util.ArrayList;
import java.util.List;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.message.Request;
import winnow.replica.Membership;
import winnow.replica.ReplicaKind;
import winnow.replica.routing.Announcement;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.StreamCalls.Piece;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Serves the committed log from a ledger member or a relay: in pieces to stores and collectors, and
 * whole to relays. Each of these audiences has its own loop, so none delays another.
 */
public final class LogServer implements StreamSink {
  /** Relays pull the whole log as if it were this one partition. */
  static final int WHOLE = 0;

  private final Membership membership;
  private final List<Channel> channels = new ArrayList<>();
  private final Channel relays;
  private final Announcement<Boolean> leads = new Announcement<>();

  private LogServer(Host host, Membership membership, List<ReplicaKind<?>> kinds, History history) {
    this.membership = membership;
    for (ReplicaKind<?> kind : kinds) {
      BatchSplitter<?> pieces = new BatchSplitter<>(kind);
      channels.add(
          new Channel(
              host, membership, kind.role(), batch -> pieces.split(batch, partitions()), history));
    }
    relays =
        new Channel(
            host,
            membership,
            Role.RELAY,
            batch -> List.of(new Piece(WHOLE, batch.encode())),
            history);
    channels.add(relays);
  }

  /** Starts to serve whatever is put into the returned sink. */
  public static LogServer serve(
      Host host, Membership membership, List<ReplicaKind<?>> kinds, History history) {
    LogServer feed = new LogServer(host, membership, kinds, history);
    Loop loop = feed.relays.loop();
    loop.execute(() -> feed.answerQuestions(host.network(loop)));
    return feed;
  }

  @Override
  public void restart(Position position) {
    channels.forEach(channel -> channel.restart(position));
  }

  @Override
  public void append(Batch batch, byte[] encoded) {
    channels.forEach(channel -> channel.append(batch, encoded));
  }

  @Override
  public void topology(Topology topology) {
    membership.learn(topology);
  }

  @Override
  public void leading(boolean leading) {
    channels.forEach(channel -> channel.leading(leading));
    relays.loop().execute(() -> leads.set(leading));
  }

  /** From this time on, pulls get none of the records in memory, until a later time is set. */
  void expireTailAt(long millis) {
    channels.forEach(channel -> channel.expireTailAt(millis));
  }

  private void answerQuestions(Network network) {
    network.serve(StreamCalls.GetHead.class, _ -> new StreamCalls.Head(relays.head()));
    network.serve(
        RoutingCalls.AwaitLeading.class,
        _ -> {
          leads.await(leading -> leading);
          return new Request.Done();
        });
  }

  private int partitions() {
    Topology topology = membership.topology();
    if (topology == null) {
      throw new Unavailable("this feed has no topology yet");
    }
    return topology.partitions();
  }
}
