package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Consensus;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.world.World;

/** The member "a" leads. The test plays it, and the Raft of the two others. */
class LeaderExitWatchTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  private final World world = new World(1);
  private final Map<String, Integer> logEnds = new HashMap<>(Map.of("a", 9, "b", 9, "c", 9));
  private final Set<String> events = new HashSet<>();
  private final Loop leaderLoop = world.host("a").newLoop("ledger");
  private Promise<Boolean> closed = new Promise<>();
  private String followed = "a";
  private String unproven = "";
  private boolean ended;

  LeaderExitWatchTest() {
    leaderLoop.execute(
        () ->
            answerPolls("a", leaderLoop)
                .serve(
                    MemberCalls.Linger.class,
                    _ -> {
                      if (closed.doneWithin(5_000)) {
                        throw new Unavailable("the connection was closed");
                      }
                      return new Request.Done();
                    }));
    MEMBERS.subList(1, 3).forEach(this::startFollower);
    world.runFor(12_000);
  }

  @Test
  void whenTheLeaderEndsAllForgetItAndOneStands() {
    endLeader();

    assertThat(events).containsExactlyInAnyOrder("b forgets a", "c forgets a", "b stands");
  }

  @Test
  void aMemberWithAShorterLogDoesNotStand() {
    logEnds.put("b", 8);
    endLeader();

    assertThat(events).contains("c stands").doesNotContain("b stands");
  }

  @Test
  void norDoesOneThatIsNotProven() {
    unproven = "b";
    endLeader();

    assertThat(events).contains("c stands").doesNotContain("b stands");
  }

  @Test
  void connectionsThatAreOnlyResetStartNoElection() {
    closeConnections();

    assertThat(events).isEmpty();
  }

  @Test
  void norDoesASlowLinkOrAFrozenLeader() {
    world.wires().delay(_ -> 2_000);
    world.runFor(30_000);
    world.machine("a").pause();
    world.runFor(30_000);

    assertThat(events).isEmpty();
  }

  @Test
  void norDoesTheEndOfAFollower() {
    followed = "c";
    endLeader();

    assertThat(events).isEmpty();
  }

  private void endLeader() {
    ended = true;
    closeConnections();
  }

  private void closeConnections() {
    leaderLoop.execute(
        () -> {
          closed.complete(true);
          closed = new Promise<>();
        });
    world.runFor(100);
  }

  private Network answerPolls(String member, Loop loop) {
    Network network = world.host(member).network(loop);
    network.serve(
        MemberCalls.Ask.class,
        _ -> {
          if (ended && member.equals("a")) {
            throw new Unavailable("nothing listens");
          }
          var last = new Consensus.Place(1, logEnds.get(member));
          return new MemberStatus(
              Seat.of(member, MEMBERS),
              1,
              1,
              1,
              last,
              Condition.WHOLE,
              !member.equals(unproven),
              member.equals("a"),
              0,
              LedgerMembers.NONE,
              false);
        });
    return network;
  }

  private void startFollower(String self) {
    var voter =
        new LeaderExitWatch.Voter() {
          @Override
          public boolean follows(String member) {
            return member.equals(followed);
          }

          @Override
          public void greet(String member) {}

          @Override
          public void forget(String leader) {
            events.add(self + " forgets " + leader);
          }

          @Override
          public void stand() {
            events.add(self + " stands");
          }
        };
    Loop loop = world.host(self).newLoop("ledger");
    loop.execute(
        () ->
            new LeaderExitWatch(
                    loop,
                    answerPolls(self, loop),
                    self,
                    () -> LedgerMembers.founding(MEMBERS),
                    voter)
                .start());
  }
}
