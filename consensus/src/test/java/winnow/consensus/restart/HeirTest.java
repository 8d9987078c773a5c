package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.world.World;

/** Whom the leader "a" asks to stand. The test plays the four others. */
class HeirTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e");

  private final World world = new World(1);
  private final List<String> stood = new ArrayList<>();

  @Test
  void aQuickFollowerIsPreferredToASlowOneWithALongerLog() {
    handOver(Map.of("b", 9, "c", 8, "d", 8, "e", 8), Set.of("d"));

    assertThat(stood).containsExactly("d");
  }

  @Test
  void butNotIfItsLogIsTooShortToWin() {
    handOver(Map.of("b", 9, "c", 8, "d", 7, "e", 8), Set.of("d"));

    assertThat(stood).containsExactly("b");
  }

  private void handOver(Map<String, Integer> logEnds, Set<String> quick) {
    MEMBERS.stream().skip(1).forEach(member -> startFollower(member, logEnds.get(member)));
    world.runFor(100);
    Loop loop = world.host("a").newLoop("ledger");
    var handover =
        new LeaderHandover(
            loop, world.host("a").network(loop), "a", LedgerMembers.founding(MEMBERS));
    loop.spawn(() -> handover.passOn(quick, () -> 2));
    world.runFor(5_000);
  }

  private void startFollower(String self, int logEnd) {
    Supplier<MemberStatus> status =
        () ->
            new MemberStatus(
                Seat.of(self, MEMBERS),
                1,
                1,
                1,
                new Place(1, logEnd),
                Condition.WHOLE,
                true,
                stood.contains(self),
                0,
                LedgerMembers.NONE,
                false);
    Loop loop = world.host(self).newLoop("ledger");
    loop.execute(
        () -> {
          Network network = world.host(self).network(loop);
          network.serve(MemberCalls.Ask.class, _ -> status.get());
          network.serve(MemberCalls.Fence.class, _ -> status.get());
          network.serve(
              MemberCalls.Stand.class,
              _ -> {
                stood.add(self);
                return new Request.Done();
              });
        });
  }
}
