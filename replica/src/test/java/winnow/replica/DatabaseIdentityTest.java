package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/** Nodes meet a ledger, or a peer, that is not the one that they belong with. */
class DatabaseIdentityTest {
  private final Scene scene = new Scene(1);

  @Test
  void aRunningStoreTakesNothingFromALedgerThatWasFoundedAgain() {
    scene.work(2_000);
    scene.world.runFor(500);
    long position = scene.ledger.position();

    scene.foundAgain();
    scene.work(5_000);

    assertThat(scene.replica("store-0", 0).position()).isBetween(1L, position);
    assertThat(scene.counter("store-0", "replicas_copied")).isZero();
    assertThatThrownBy(this::knock).hasMessageContaining("empty folders");
  }

  @Test
  void aStoreThatWasDownOpensNoPartitionForIt() {
    scene.work(2_000);
    scene.stores.forEach(store -> scene.world.machine(store).crash());
    scene.foundAgain();
    scene.world.runFor(1_000);

    scene.start("store-0");

    scene.world.runFor(5_000);
    assertThat(scene.replica("store-0", 0)).isNull();
  }

  @Test
  void oneMemberWithAnotherDatabaseNeitherStopsNorMisleadsTheRest() {
    scene.ledger.stall("ledger-2");
    scene.world.machine("ledger-2").kill();
    Member rogue = new Member("ledger-2", Role.LEDGER, "ledger-2", "");
    new Membership(scene.world.host("ledger-2"), new Peers(rogue, ScriptedLedger.MEMBERS))
        .learn(Topology.unplaced(77, 4));

    List<Membership> newcomers =
        List.of("a", "b", "c", "d", "e", "f").stream()
            .map(name -> Membership.visitor(scene.world.host(name), ScriptedLedger.MEMBERS))
            .toList();
    scene.work(10_000);

    scene.assertAllCopiesRight();
    assertThat(newcomers).allMatch(node -> node.topology().founded() == 1);
  }

  @Test
  void aMemberWithAListOfItsOwnIsNotBelieved() {
    scene.ledger.stall("ledger-2");
    scene.world.machine("ledger-2").kill();
    Member rogue = new Member("ledger-2", Role.LEDGER, "ledger-2", "");
    new Membership(scene.world.host("ledger-2"), new Peers(rogue, List.of("ledger-2")))
        .learn(scene.topology().withVersion(Long.MAX_VALUE));

    scene.work(10_000);

    assertThat(scene.world.call(scene.client, scene.cluster::topology).version()).isOne();
  }

  @Test
  void aReadIsNotAnsweredByAnotherNodeAtAStoresAddress() {
    Topology own = scene.topology();
    Topology foreign = new Topology(77, 77, 4, own.nodes(), own.stores(), List.of());

    assertThatThrownBy(() -> probeImpostor("store-0", foreign)).hasMessageContaining("founded at");
    assertThatThrownBy(() -> probeImpostor("store-9", own)).hasMessageContaining("not store-0");
  }

  @Test
  void aSecondNodeWithTheNameOfARunningOneStops() {
    Member twin = new Member("store-0", Role.STORE, "elsewhere", "");
    new Membership(scene.world.host("elsewhere"), new Peers(twin, ScriptedLedger.MEMBERS));

    assertThatThrownBy(() -> scene.world.runFor(5_000))
        .hasStackTraceContaining("store-0 is already running at store-0");
  }

  @Test
  void storesThatAreAheadOfARestoredLedgerKeepTheirData() {
    scene.work(1_000);
    scene.world.machine("store-0").kill();
    long monday = scene.ledger.position();
    scene.write(50);
    scene.world.runFor(3_000);

    scene.ledger.forgetAfter(monday);
    scene.start("store-0");
    scene.work(20_000);

    for (String store : List.of("store-1", "store-2")) {
      assertThat(scene.counter(store, "replicas_copied")).isZero();
      assertThat(scene.counter(store, Heartbeat.COPIES_AHEAD)).isEqualTo(scene.partitions);
      assertThatThrownBy(() -> scene.read(store, 0)).isInstanceOf(Unavailable.class);
    }
  }

  private void knock() {
    scene.world.call(scene.client, () -> scene.cluster.askLedger(new ScriptedLedger.Knock(0)));
  }

  private void probeImpostor(String name, Topology topology) {
    scene.world.machine("store-0").kill();
    Host host = scene.world.host("store-0");
    host.addressing().introduce(name, ScriptedLedger.MEMBERS.size());
    host.addressing().learn(topology);
    Loop loop = host.newLoop("impostor");
    host.network(loop)
        .serve(RoutingCalls.Locate.class, 0, _ -> new RoutingCalls.Location(Position.START));
    var network = scene.world.host("client").network(scene.client);
    scene.world.call(
        scene.client, () -> network.call("store-0", new RoutingCalls.Locate(0), 1_000).await());
  }
}
