package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.runtime.Addressing;
import winnow.runtime.Unavailable;

class AddressingTest {
  private static final String ADDRESS = "host:1";

  private record Probe(int partition) implements Request<String> {}

  @Test
  void anAddressThatTwoNodesClaimIsRefusedUntilOneIsKnownToBeDown() {
    assertThatThrownBy(() -> askWhileTheStoreIs(true)).isInstanceOf(Unavailable.class);
    assertThat(askWhileTheStoreIs(false)).isEqualTo("the collector's answer");
  }

  private static String askWhileTheStoreIs(boolean up) {
    List<Topology.Node> nodes =
        List.of(
            new Topology.Node(new Member("store", Role.STORE, ADDRESS, ""), up, false),
            new Topology.Node(new Member("collector", Role.COLLECTOR, ADDRESS, ""), true, false));
    Addressing caller = new Addressing();
    caller.learn(new Topology(1, 1, 1, nodes, List.of(), List.of()));
    Addressing collector = new Addressing();
    collector.introduce("collector", 0);
    Probe probe = new Probe(0);
    return collector.answer(
        caller.envelopeFor(ADDRESS, probe), probe, () -> "the collector's answer");
  }
}
