package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.world.World;

class UpgradeCheckTest {
  private static final Member LISTED = new Member("store-1", Role.STORE, "a:1", "");
  private static final Member JOINING = new Member("gateway-1", Role.GATEWAY, "b:1", "");
  private static final Topology TOPOLOGY =
      new Topology(1, 1, 1, List.of(new Topology.Node(LISTED, true, false)), List.of(), List.of());

  private final World world = new World(1);
  private final NodeReports reports = new NodeReports(world.host("ledger").newLoop("test"));

  @Test
  void aNodeThatIsUnheardOrHasFallenSilentMayComeBackOnAnOlderProgram() {
    assertThat(objection()).endsWith("store-1 is down");
    hear(LISTED, 5);
    assertThat(objection()).isEmpty();
    world.runFor(NodeReports.DOWN_MS);
    assertThat(objection()).endsWith("store-1 is down");
  }

  @Test
  void aNodeThatIsNotYetInTheTopologyCountsToo() {
    hear(LISTED, 6);
    hear(JOINING, 4);
    assertThat(objection()).endsWith(": gateway-1 runs an older program");
  }

  private String objection() {
    return UpgradeCheck.objection(5, TOPOLOGY, List.of(), reports).orElse("");
  }

  private void hear(Member node, int newest) {
    var counters = List.of(new Heartbeat.Counter(Heartbeat.NEWEST_CLUSTER_VERSION, newest));
    reports.hear(new Heartbeat(node, 1, 1, false, Heartbeat.Space.AMPLE, 0, List.of(), counters));
  }
}
