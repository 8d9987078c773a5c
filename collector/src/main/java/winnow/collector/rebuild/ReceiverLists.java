package winnow.collector.rebuild;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import winnow.collector.rebuild.GraphSender.Receiver;
import winnow.model.message.BuildCalls;
import winnow.replica.Cluster;
import winnow.runtime.Promise;

/**
 * How a build's coordinator tells the stores who the receivers are. Every partition needs the whole
 * list, so sending it to all at once would take memory for the square of the partitions: 1.4 GiB
 * for 4,096. Only a few calls carry it at a time.
 */
final class ReceiverLists {
  private final Cluster cluster;
  private final List<Receiver> receivers;

  /** The calls wait in a few queues. This is the last of each. */
  private final List<Promise<Boolean>> last;

  /** It sees later changes to {@code receivers}. */
  ReceiverLists(Cluster cluster, List<Receiver> receivers, int callsAtOnce) {
    this.cluster = cluster;
    this.receivers = receivers;
    last = new ArrayList<>(Collections.nCopies(callsAtOnce, Promise.of(true)));
  }

  /** With few partitions, each request may as well carry the list. */
  GraphSender.Send request(int partition, BuildCalls.Build build, long from) {
    boolean few = cluster.topology().partitions() <= last.size();
    return new GraphSender.Send(
        partition,
        build.marker(),
        build.base(),
        from,
        GraphSender.nameOf(receivers),
        few ? List.copyOf(receivers) : List.of());
  }

  /** In a fiber: gives the list to the copy. */
  void brief(SourceCopy source) {
    int partition = source.partition();
    Promise<Boolean> ended = new Promise<>();
    last.set(partition % last.size(), ended).await();
    try {
      source.ask(new GraphSender.Brief(partition, List.copyOf(receivers)));
    } finally {
      ended.complete(true);
    }
  }
}
