package winnow.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import winnow.model.message.DetachCalls;
import winnow.model.message.Status;
import winnow.model.message.Upkeep;
import winnow.v1.StatusReply;

class BodyBytesTest {
  @Test
  void figuresThatContradictEachOtherGiveNoAnswer() {
    assertThat(live(30, 20)).contains(10L);
    assertThat(live(20, 20)).contains(0L);
    assertThat(live(10, 20)).isEmpty();
  }

  @Test
  void trashThatMayBeFreedAlreadyIsNotTakenFromTheLiveBytes() {
    assertThat(live(100, 20, 20)).contains(100L);
    assertThat(live(100, 20, 500)).contains(100L);
    assertThat(live(100, 20, Status.Detached.UNKNOWN_BYTES)).isEmpty();
  }

  private static Optional<Long> live(long stored, long trash) {
    return live(stored, trash, 0);
  }

  private static Optional<Long> live(long stored, long trash, long gone) {
    return BodyBytes.of(
            StatusReply.newBuilder()
                .setClusterVersion(6)
                .setPartitions(1)
                .addNodes(node("store").putCounters(Upkeep.BODY_BYTES, stored))
                .addNodes(node("collector").putCounters(DetachCalls.SMALL_BYTES, trash)),
            gone)
        .map(StatusReply.Bodies::getLive);
  }

  private static StatusReply.Node.Builder node(String role) {
    return StatusReply.Node.newBuilder().setRole(role).setUp(true).setCopies(1).setServing(1);
  }
}
