package winnow.replica.routing;

import java.util.HashSet;
import java.util.Set;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Membership;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * One loop's way to the ledger's leader.
 *
 * <p>A slow call proves nothing: the commit may be large, or waiting on a seal. So it only makes
 * the route listen to the other members, and the request goes out again once one of them says it
 * leads.
 *
 * <p>A leader answers only those who know its term, so a member that refuses is asked for its
 * topology. Whoever has an answer from the leader can therefore judge positions as the leader does.
 */
public final class LedgerRoute {
  private static final long SLOW_MS = 150;
  private static final long POLL_MS = 20;
  private static final long LONGEST_RESEND_PAUSE_MS = 200;
  private static final long LISTEN_PAUSE_MS = 100;

  private final Loop loop;
  private final Network network;
  private final Membership membership;
  private final Set<String> listeningTo = new HashSet<>();
  private final Set<String> askedForTopology = new HashSet<>();
  private String leader;

  public LedgerRoute(Loop loop, Network network, Membership membership) {
    this.loop = loop;
    this.network = network;
    this.membership = membership;
    this.leader = membership.peers().ledgers().getFirst();
  }

  /** The member that last answered as leader, or claimed to be it. */
  public String leader() {
    return leader;
  }

  /** Has each other member report if it leads, now or within a second. */
  public void lookForLeader() {
    for (String member : membership.ledgers()) {
      if (!member.equals(leader) && listeningTo.add(member)) {
        Promise<Request.Done> claim =
            network.call(member, new RoutingCalls.AwaitLeading(), RoutingCalls.HOLD_MS * 3 / 2);
        claim.whenDone(
            () -> {
              if (claim.succeeded()) {
                leader = member;
              }
              loop.after(LISTEN_PAUSE_MS, () -> listeningTo.remove(member));
            });
      }
    }
  }

  <R> R ask(Request<R> request, long timeoutMillis) {
    long deadline = loop.millis() + timeoutMillis;
    Race<R> race = new Race<>();
    Race.Finished<R> failed = null;
    long resendAt = 0;
    long sentWith = 0;
    long pause = 1;
    long wait = SLOW_MS;
    for (long now = loop.millis(); now < deadline; now = loop.millis()) {
      boolean justFailed =
          failed != null
              && failed.address().equals(leader)
              && now < resendAt
              && sentWith == knownVersion();
      if (!justFailed && !race.isRunning(leader)) {
        sentWith = knownVersion();
        race.add(leader, network.call(leader, request, deadline - now));
      }
      Race.Finished<R> finished = race.next(Math.min(wait, deadline - now));
      if (finished == null) {
        wait = Math.min(2 * wait, POLL_MS);
      } else if (finished.outcome().succeeded()) {
        return finished.outcome().await();
      } else {
        failed = finished;
        askForTopology(finished.address());
        pause = Math.min(4 * pause, LONGEST_RESEND_PAUSE_MS);
        resendAt = loop.millis() + pause;
        wait = 1;
      }
      lookForLeader();
    }
    throw Routes.unanswered("the ledger's leader", timeoutMillis, failed);
  }

  private void askForTopology(String member) {
    if (member.equals(leader) && askedForTopology.add(member)) {
      Promise<Topology> newer =
          network.call(
              member, new RoutingCalls.AwaitTopology(knownVersion()), RoutingCalls.HOLD_MS * 3 / 2);
      newer.whenDone(
          () -> {
            if (newer.succeeded()) {
              membership.learn(newer.await());
            }
            askedForTopology.remove(member);
          });
    }
  }

  private long knownVersion() {
    Topology topology = membership.topology();
    return topology == null ? -1 : topology.version();
  }
}
