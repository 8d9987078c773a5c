package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.consensus.restart.ModelRaft.Append;
import winnow.consensus.restart.ModelRaft.Disk;
import winnow.consensus.restart.ModelRaft.Vote;
import winnow.runtime.Consensus.Place;
import winnow.world.Wires;
import winnow.world.World;

/**
 * Five members, of which A is out of reach while wiped B compares logs with C, D and E. What B once
 * told A must not come back to complete a quorum. Random histories almost never line this up.
 */
class LateMessageTest {
  private final History history = new History(1, 5, true);
  private final World world = history.world;
  private final Wires wires = world.wires();
  private String a;
  private String b;
  private String c;
  private String d;
  private String e;

  @BeforeEach
  void electAWithAllLogsEqual() {
    history.boot();
    world.runFor(5000);
    world.runUntil(
        () -> history.members.stream().map(m -> history.run(m).durable()).distinct().count() == 1);
    a = history.members.stream().filter(m -> history.run(m).leading()).findAny().orElseThrow();
    List<String> others = history.members.stream().filter(m -> !m.equals(a)).toList();
    b = others.get(0);
    c = others.get(1);
    d = others.get(2);
    e = others.get(3);
  }

  @Test
  void aForgottenAcknowledgementCommitsNothing() {
    Place shared = history.run(a).durable();
    wires.delay(m -> isRequest(m, a, d) ? 4500 : 0);
    wires.drop(m -> m.request() instanceof Vote || isRequest(m, a, c) || isRequest(m, a, e));
    world.runUntil(() -> !history.run(b).durable().equals(shared));
    world.runFor(10);

    wires.drop(m -> m.request() instanceof Vote || (involves(m, a) && !isReply(m, d, a)));
    wipeBAndCompare();
    world.runFor(3000);

    electWithoutAOrD();
  }

  @Test
  void aForgottenVoteElectsNoSecondLeader() {
    wires.drop(m -> m.request() instanceof Vote || m.request() instanceof Append);
    world.runUntil(() -> !history.run(a).leading());
    long term = history.run(a).disk().term();
    wires.delay(m -> isRealVote(m) && isRequest(m, a, d) ? 15_000 : 0);
    wires.drop(
        m ->
            !involves(m, a)
                || (isRealVote(m) ? involves(m, c) || involves(m, e) : isRequestTo(m, a)));
    world.runUntil(() -> history.run(b).disk().term() > term);
    world.runFor(10);

    wires.drop(m -> m.request() instanceof Vote || involves(m, a));
    wipeBAndCompare();

    electWithoutAOrD();
  }

  private void wipeBAndCompare() {
    history.restart(b, Disk.EMPTY);
    history.restart(c, history.run(c).disk());
    history.restart(e, history.run(e).disk());
    world.runUntil(() -> Stream.of(b, c, e).allMatch(m -> history.run(m).isAdmitted()));
  }

  /** The history checks each election and each commit. */
  private void electWithoutAOrD() {
    wires.drop(m -> (involves(m, a) || involves(m, d)) && !isReply(m, d, a));
    BooleanSupplier led = () -> Stream.of(b, c, e).anyMatch(m -> history.run(m).leading());
    assertThat(world.runUntil(led, 20_000)).isTrue();
    world.runFor(20_000);
    history.recover();
  }

  private static boolean isRealVote(Wires.Message m) {
    return m.request() instanceof Vote vote && !vote.trial();
  }

  private static boolean involves(Wires.Message m, String member) {
    return m.from().equals(member) || m.to().equals(member);
  }

  private static boolean isRequestTo(Wires.Message m, String to) {
    return m.reply() == null && m.to().equals(to);
  }

  private static boolean isRequest(Wires.Message m, String from, String to) {
    return isRequestTo(m, to) && m.from().equals(from);
  }

  private static boolean isReply(Wires.Message m, String from, String to) {
    return m.reply() != null && m.from().equals(from) && m.to().equals(to);
  }
}
