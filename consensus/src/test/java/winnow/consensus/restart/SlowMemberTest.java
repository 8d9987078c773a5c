package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.world.World;

/** A forced recovery asks once, and cannot be undone. */
class SlowMemberTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final Place NEWEST = new Place(1, 9);

  private final World world = new World(1);
  private final List<Place> kept = new ArrayList<>();

  @Test
  void aMemberThatAnswersTooLateIsNamedAndNotGivenUp() {
    start("a", Place.START, 0);
    start("b", Place.START, 0);
    start("c", NEWEST, 20_000);
    Host operator = world.host("operator");
    Loop loop = operator.newLoop("operator");

    Throwable refusal =
        world.call(
            loop,
            () -> catchThrowable(() -> ForcedRecovery.prepare(operator.network(loop), MEMBERS)));

    assertThat(refusal).hasMessageContaining("only [c] can hold").hasMessageNotContaining("backup");
  }

  @Test
  void theOnlyLogIsKeptThoughItsMemberTakesTwoSecondsToAnswer() {
    start("a", Place.START, 0);
    start("b", Place.START, 0);
    start("c", NEWEST, 2_000);
    Host operator = world.host("operator");
    Loop loop = operator.newLoop("operator");

    String outcome =
        world.call(
            loop,
            () -> {
              try {
                ForcedRecovery.prepare(operator.network(loop), MEMBERS).carryOut(1_000);
                return "forced";
              } catch (RuntimeException e) {
                return e.toString();
              }
            });

    assertThat(outcome).isEqualTo("forced");
    assertThat(kept).containsExactly(NEWEST, NEWEST, NEWEST);
  }

  private void start(String name, Place last, long delayMs) {
    Host host = world.host(name);
    Loop loop = host.newLoop("ledger");
    Network network = host.network(loop);
    Condition condition = last.equals(Place.START) ? Condition.EMPTY : Condition.WHOLE;
    var standing =
        new MemberStatus(
            Seat.of(name, MEMBERS),
            0,
            0,
            1,
            last,
            condition,
            false,
            false,
            0,
            LedgerMembers.NONE,
            false);
    network.serve(MemberCalls.Ask.class, _ -> after(loop, delayMs, standing));
    network.serve(MemberCalls.Fence.class, _ -> after(loop, delayMs, standing));
    network.serve(
        MemberCalls.Force.class,
        force -> {
          kept.add(force.admission().bar());
          return new Request.Done();
        });
  }

  private static MemberStatus after(Loop loop, long delayMs, MemberStatus standing) {
    loop.sleep(delayMs);
    return standing;
  }
}
