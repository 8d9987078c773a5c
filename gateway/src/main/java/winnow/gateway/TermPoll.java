package winnow.gateway;

import java.util.List;
import java.util.stream.IntStream;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Changes;
import winnow.ledger.leader.LeadershipCheck;
import winnow.ledger.leader.LeadershipCheck.GetTerm;
import winnow.ledger.leader.LeadershipCheck.Term;
import winnow.model.Position;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Makes the proof of {@link LeadershipCheck} from the gateway, which saves a round trip. While the
 * leader is asked where the log ends, just enough other members for a majority are asked for their
 * terms. If they are slow or prove nothing, the leader is asked again, to make the proof itself.
 */
final class TermPoll {
  /** How long after the leader the others may answer before it is asked again. */
  private static final long PATIENCE_MS = 5;

  private static final long TIMEOUT_MS = 1_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final ObjectCache cache;
  private List<String> followers = List.of();
  private int firstAsked;
  private long listener;

  TermPoll(Loop loop, Network network, Cluster cluster, ObjectCache cache) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.cache = cache;
  }

  /** In a fiber: the answer of a member that had no successor when this call began. */
  Changes changes(long[] ids) {
    List<String> asked =
        IntStream.range(0, needed(followers))
            .mapToObj(i -> followers.get(Math.floorMod(firstAsked + i, followers.size())))
            .toList();
    List<Promise<Term>> terms =
        asked.stream().map(it -> network.call(it, new GetTerm(it), TIMEOUT_MS)).toList();
    CommitCalls.Unproven answer = askLeader(ids);
    followers = answer.followers();
    // A new leader may be among those asked, and must not count twice.
    if (asked.size() < needed(followers) || !followers.containsAll(asked)) {
      return provenByLeader(ids);
    }

    Promise<Changes> proven = new Promise<>();
    Runnable count =
        () -> {
          if (terms.stream().allMatch(it -> it.succeeded() && it.await().term() <= answer.term())) {
            proven.complete(answer.changes());
          }
        };
    count.run();
    if (!proven.isDone()) {
      terms.forEach(term -> term.whenDone(count));
      if (!proven.doneWithin(PATIENCE_MS)) {
        firstAsked = followers.indexOf(asked.getFirst()) + 1;
        loop.spawn(() -> askAgain(ids, proven));
      }
    }
    return proven.await();
  }

  /** What has committed is true whoever tells of it, so the news need no proof. */
  private CommitCalls.Unproven askLeader(long[] ids) {
    Position heard = cache.position();
    listener = listener == 0 ? loop.random().nextLong() : listener;
    long number = listener;
    CommitCalls.Unproven answer =
        cluster.askLedger(new CommitCalls.GetUnproven(ids, heard, number));
    if (!cache.hear(heard, answer.changes(), answer.news()) && number == listener) {
      listener = 0;
    }
    return answer;
  }

  private void askAgain(long[] ids, Promise<Changes> proven) {
    try {
      proven.complete(provenByLeader(ids));
    } catch (Unavailable e) {
      proven.fail(e);
    }
  }

  private Changes provenByLeader(long[] ids) {
    return cluster.askLedger(new CommitCalls.GetChanges(ids));
  }

  /** So many followers and their leader are a majority. */
  private static int needed(List<String> followers) {
    return (followers.size() + 1) / 2;
  }
}
