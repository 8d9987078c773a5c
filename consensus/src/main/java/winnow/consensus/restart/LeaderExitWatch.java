package winnow.consensus.restart;

import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * Starts an election as soon as the leader's process has ended, without waiting for a timeout.
 *
 * <p>Each member keeps a call open to every other, which fails when the connection closes. A leader
 * that is only slow closes nothing, and is left to Raft's timeouts. What follows is an ordinary
 * election with its pre-vote, which passes only if a majority have lost the leader too.
 */
public record LeaderExitWatch(
    Loop loop, Network network, String self, Supplier<LedgerMembers> members, Voter voter) {
  private static final long LINGER_MS = 5_000;

  private static final long CALL_MS = 500;
  private static final long ROUND_MS = 20;

  /** By then Raft's own timeouts have taken over. */
  private static final long PATIENCE_MS = 1_000;

  /** This member's part in elections. Its methods run in fibers, and may throw Unavailable. */
  public interface Voter {
    boolean follows(String member);

    /** Begins to connect, so that a request for a vote would not have to. It does not wait. */
    void greet(String member);

    /** Stops believing in this leader, and so may vote for another, until it is heard again. */
    void forget(String leader);

    /** Becomes a candidate, if it is a follower. */
    void stand();
  }

  public void start() {
    network.serve(
        MemberCalls.Linger.class,
        _ -> {
          loop.sleep(LINGER_MS);
          return new Request.Done();
        });
    Set<String> watched = new HashSet<>(Set.of(self));
    loop.repeat(
        CALL_MS,
        () ->
            members.get().addresses().stream()
                .filter(watched::add)
                .forEach(
                    member ->
                        loop.fork(() -> watch(member)).whenDone(() -> watched.remove(member))));
  }

  /** Only a member that has answered can be seen to end. */
  private boolean watch(String member) {
    network.call(member, new MemberCalls.Ask(), LINGER_MS).await();
    Promise<Request.Done> call;
    do {
      voter.greet(member);
      call = network.call(member, new MemberCalls.Linger(), 3 * LINGER_MS);
    } while (call.doneWithin(2 * LINGER_MS) && call.succeeded());
    if (call.isDone() && voter.follows(member)) {

      replace(member);
    }
    return true;
  }

  /**
   * Only the first member with the newest log stands, since two candidates would split the vote.
   */
  private void replace(String leader) {
    for (long deadline = loop.millis() + PATIENCE_MS;
        loop.millis() < deadline;
        loop.sleep(ROUND_MS)) {
      LedgerMembers list = members.get();
      MemberPoll poll =
          MemberPoll.take(network, list, list.addresses(), new MemberCalls.Ask(), CALL_MS);
      if (poll.leader().isPresent()) {
        return;
      }
      voter.forget(leader);
      Optional<String> heir =
          poll.answers().entrySet().stream()
              .filter(it -> it.getValue().proven() && it.getValue().last().equals(poll.newest()))
              .map(Map.Entry::getKey)
              .findFirst();
      if (heir.equals(Optional.of(self))) {
        voter.stand();
      }
    }
  }
}
