package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.world.World;

class NodeReportsTest {
  private static final Member NODE = new Member("gateway-1", Role.GATEWAY, "a:1", "");
  private static final long DEAD = 7;
  private static final long RUNNING = 3;

  private final World world = new World(1);
  private final NodeReports reports = new NodeReports(world.host("ledger").newLoop("test"));

  @Test
  void aNodeIsNotSilentBecauseALateHeartbeatOfItsLastStartCameSecond() {
    hear(RUNNING, 1);
    hear(DEAD, 60);

    for (int sequence = 2; sequence < 12; sequence++) {
      world.runFor(Heartbeat.INTERVAL_MS);
      hear(RUNNING, sequence);
      assertThat(reports.silentMs(NODE.name())).isZero();
    }

    assertThat(reports.up()).extracting(Heartbeat::incarnation).containsExactly(RUNNING);
  }

  @Test
  void aCopyOfAnOldHeartbeatDoesNotBringANodeBack() {
    hear(DEAD, 60);
    hear(RUNNING, 1);
    world.runFor(NodeReports.DOWN_MS);

    hear(DEAD, 60);
    hear(RUNNING, 1);

    assertThat(reports.isUp(NODE.name())).isFalse();
    assertThat(reports.silentMs(NODE.name())).isEqualTo(NodeReports.DOWN_MS);
  }

  private void hear(long incarnation, long sequence) {
    reports.hear(
        new Heartbeat(
            NODE, incarnation, sequence, false, Heartbeat.Space.AMPLE, 0, List.of(), List.of()));
  }
}
