package winnow.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Codec;

class TopologyChangeTest {
  private static final Codec<Topology> TOPOLOGIES = Codec.of(Topology.class);
  private static final Codec<TopologyChange> CHANGES = Codec.of(TopologyChange.class);
  private static final int PARTITIONS = 6;

  private final Random random = new Random(1);

  @Test
  void aChangeGivesExactlyTheNewTopologyWhetherNodesComeOrGo() {
    Topology old = Topology.unplaced(1, PARTITIONS);
    for (int version = 2; version < 500; version++) {
      Topology now = anyTopology(version);
      TopologyChange sent = CHANGES.decode(CHANGES.encode(TopologyChange.between(old, now)));

      assertThat(TOPOLOGIES.encode(now))
          .isEqualTo(TOPOLOGIES.encode(sent.applyTo(old)))
          .isEqualTo(TOPOLOGIES.encode(TopologyChange.between(null, now).applyTo(old)))
          .isEqualTo(TOPOLOGIES.encode(TopologyChange.between(null, now).applyTo(null)));
      old = now;
    }
  }

  private Topology anyTopology(long version) {
    List<Topology.Node> nodes =
        IntStream.range(0, random.nextInt(2, 7))
            .mapToObj(i -> new Member("store-" + i, Role.STORE, "address-" + i, ""))
            .map(member -> new Topology.Node(member, random.nextBoolean(), false))
            .toList();
    return new Topology(1, version, PARTITIONS, nodes, anyPlacement(), anyPlacement())
        .withAmbiguityBelow(random.nextInt(3));
  }

  private List<int[]> anyPlacement() {
    return Stream.generate(() -> random.ints(random.nextInt(3), 0, 2).toArray())
        .limit(PARTITIONS)
        .toList();
  }
}
