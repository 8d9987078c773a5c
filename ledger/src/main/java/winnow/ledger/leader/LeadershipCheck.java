package winnow.ledger.leader;

import java.util.List;
import java.util.function.Supplier;
import winnow.ledger.CoalescedCall;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Peers;
import winnow.runtime.Consensus;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Proves that this member still leads, without a write to the log and without trusting a clock.
 *
 * <p>A successor needs the votes of a majority, and a vote raises the voter's term. So if a
 * majority is asked after some moment and none has a later term, no successor had been elected by
 * then. A successor's list of members differs from this one's by one at most, so their majorities
 * meet.
 */
public final class LeadershipCheck {
  private static final long PATIENCE_MS = 100;

  /** Asks for {@link Consensus#term}. It names the member, so that none is counted twice. */
  @RequestId(value = 0x1092a49f562b49c7L, cost = Cost.PROMPT)
  public record GetTerm(String member) implements Request<Term> {}

  public record Term(long term) {}

  private final Network network;
  private final Sequencer sequencer;
  private final Peers peers;
  private final Supplier<List<String>> members;
  private final CoalescedCall<Boolean> rounds;

  /** Every member answers, whether or not it leads. */
  public static void serve(Network network, Peers peers, Consensus consensus) {
    network.serveAtOnce(
        GetTerm.class,
        request -> {
          if (!request.member().equals(peers.self().address())) {
            throw new Unavailable("this is not the ledger member at " + request.member());
          }
          return new Term(consensus.term());
        });
  }

  /** In a fiber: whether the ledger has other members, and all of them answer as proven. */
  public static boolean othersAreProven(Network network, List<String> others) {
    List<Promise<Term>> answers =
        others.stream()
            .map(member -> network.call(member, new GetTerm(member), 5 * PATIENCE_MS))
            .toList();
    try {
      return !Promise.awaitAll(answers).isEmpty();
    } catch (Unavailable e) {
      return false;
    }
  }

  LeadershipCheck(
      Loop loop,
      Network network,
      Sequencer sequencer,
      Peers peers,
      Supplier<List<String>> members) {
    this.members = members;
    this.network = network;
    this.sequencer = sequencer;
    this.peers = peers;
    rounds = new CoalescedCall<>(loop, this::prove);
  }

  /** In a fiber: waits for proof that this member led after the call. */
  public void confirm() {
    rounds.await();
  }

  /** In a fiber: this member's part of a proof for which the caller asks the others. */
  void confirmOwnVote() {
    if (sequencer.mayHaveVotedSince()) {
      confirm();
    }
  }

  List<String> followers() {
    return peers.others(members.get());
  }

  private boolean prove() {
    if (!new Poll().won.doneWithin(PATIENCE_MS)) {
      // The members may be unproven, and can then still commit.
      sequencer.confirm();
    }
    return true;
  }

  private final class Poll {
    final Promise<Boolean> won = new Promise<>();
    private final List<String> asked = members.get();
    private int agreed;

    Poll() {
      for (String member : asked) {
        Promise<Term> answer = network.call(member, new GetTerm(member), PATIENCE_MS);
        answer.whenDone(() -> count(answer));
      }
    }

    private void count(Promise<Term> answer) {
      if (answer.succeeded() && answer.await().term() <= sequencer.term()) {
        agreed++;
      }
      if (2 * agreed > asked.size()) {
        won.complete(true);
      }
    }
  }
}
