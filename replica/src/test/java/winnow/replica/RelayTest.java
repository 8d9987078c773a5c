package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.StreamCalls;

class RelayTest {
  @Test
  void theLedgerHearsFromNoStore() {
    Scene scene = new Scene(4, 12, 16, 2);
    Set<String> callers =
        ledgersCallers(scene, call -> !(call instanceof RoutingCalls.AwaitChange));
    long beats = scene.ledger.heartbeatOf("store-7").sequence();
    scene.work(3_000);

    scene.assertAllCopiesRight();
    assertThat(callers).contains("relay-0", "relay-1").noneMatch(node -> node.startsWith("store"));
    assertThat(scene.ledger.heartbeatOf("store-7").sequence()).isGreaterThan(beats + 8);
  }

  @Test
  void onlyTwoRelaysPullFromTheLedgerAndEitherMayDie() {
    Scene scene = new Scene(7, 12, 16, 6);
    Set<String> pullers = ledgersCallers(scene, call -> call instanceof StreamCalls.Pull);
    scene.work(2_000);
    assertThat(pullers).containsExactly("relay-0", "relay-1");

    scene.world.machine("relay-0").kill();
    scene.work(500);

    assertThat(pullers).containsExactly("relay-0", "relay-1");
    scene.assertAllCopiesRight();
  }

  @Test
  void nodesLeaveARelayThatIsCutOff() {
    Scene scene = new Scene(5, 6, 8, 2);
    scene.world.wires().partition(List.of("relay-0"), ScriptedLedger.MEMBERS);
    long beats = scene.ledger.heartbeatOf("store-0").sequence();
    scene.work(1_500);

    for (String store : scene.stores) {
      assertThat(scene.ledger.heartbeatOf(store).sequence()).isGreaterThan(beats + 2);
    }
    scene.assertAllCopiesRight();
  }

  @Test
  void theMessagesForACommitDoNotGrowWithTheFleet() {
    assertThat(pullsForEachCommit(200)).isLessThan(4);
    assertThat(pullsForEachCommit(20)).isLessThan(4);
  }

  /**
   * Pulls beyond those of an idle fleet, when each commit touches one partition of three copies.
   */
  private static double pullsForEachCommit(int stores) {
    Scene scene = new Scene(6, stores, stores, 2);
    scene.world.runFor(5_000);
    long[] pulls = {0};
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof StreamCalls.Pull
                  && message.from().startsWith("store")) {
                pulls[0]++;
              }
            });
    scene.world.runFor(2_000);
    long idle = pulls[0];
    int commits = 400;
    for (int i = 0; i < commits; i++) {
      scene.write(1);
      scene.world.runFor(5);
    }
    return (pulls[0] - 2.0 * idle) / commits;
  }

  /** Lets the nodes settle, and from then on collects those that make such calls to the ledger. */
  private static Set<String> ledgersCallers(Scene scene, Predicate<Object> counted) {
    scene.work(5_000);
    Set<String> callers = new TreeSet<>();
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (message.to().startsWith("ledger") && counted.test(message.request())) {
                callers.add(message.from());
              }
            });
    return callers;
  }
}
