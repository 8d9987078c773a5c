package winnow.simulator.story;

import java.util.List;
import java.util.function.Function;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.Role;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;

/**
 * Takes a story's ledger back to a copy of its disks. The oracle knows only one history, so from
 * then on the story calls a gateway directly, and judges the answers itself.
 */
public final class Rewind {
  private static final long DAY_MS = 86_400_000;
  private static final long RETRY_MS = 20;

  private final Story story;
  private final List<Node> members;
  private List<Runnable> restores = List.of();

  public Rewind(Story story) {
    this.story = story;
    members = story.fleet.nodes(Role.LEDGER);
  }

  /** The members' clocks are wrong for a moment, after which TIDs rise by one for each record. */
  public void putTidsADayAhead() {
    members.forEach(member -> member.machine().jumpClock(DAY_MS));
    story.world.runFor(500);
    members.forEach(member -> member.machine().jumpClock(-DAY_MS));
  }

  /** Stops these stores first, so that they will not be ahead of the copy. */
  public void copyLedger(String... storesToStop) {
    story.world.runFor(2_000);
    List.of(storesToStop).forEach(store -> story.fleet.node(store).machine().kill());
    story.world.runFor(200);
    restores = members.stream().map(Node::backUp).toList();
  }

  /** Leaves the members stopped, with the disks that were copied. */
  public void loseLedger() {
    story.fleet.dismissOracle();
    restores.forEach(Runnable::run);
    story.fleet.quorum().loseWhatNoMemberHolds();
  }

  public void startEveryNode() {
    story.fleet.nodes().forEach(Node::start);
  }

  public void forceRecovery() {
    story.fleet.quorum().force(story.oracle.position() + 1_000_000);
    startEveryNode();
  }

  /** Repeats the call while it is unavailable, as every client does. */
  public <T> Promise<T> begin(Function<Database, T> call) {
    Database gateway = gateway();
    Promise<T> answer = new Promise<>();
    gateway
        .loop()
        .spawn(
            () -> {
              try {
                answer.complete(insist(gateway, call));
              } catch (Refusal refusal) {
                answer.fail(refusal);
              }
            });
    return answer;
  }

  public <T> T finish(Promise<T> answer) {
    story.world.runUntil(answer::isDone);
    return answer.await();
  }

  public <T> T ask(Function<Database, T> call) {
    return finish(begin(call));
  }

  private Database gateway() {
    return story.fleet.node("gateway-1").lanes().getFirst();
  }

  private static <T> T insist(Database gateway, Function<Database, T> call) {
    while (true) {
      try {
        return call.apply(gateway);
      } catch (Refusal refusal) {
        if (refusal.code() != Refusal.Code.UNAVAILABLE) {
          throw refusal;
        }
        gateway.loop().sleep(RETRY_MS);
      }
    }
  }
}
