package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.message.DetachCalls;
import winnow.model.message.Status;
import winnow.model.message.Upkeep;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** The figures from which a gateway works out the live bytes. */
class LiveBytesStoriesTest {
  private final Story story = new Story();

  @ParameterizedTest
  @ValueSource(ints = {10, DetachCalls.LEAST_LISTED})
  void theyAreNeverTooLowWhileADetachIsReclaimed(int documents) {
    story.folder(20, 10_000);
    long[] doomed = story.folder(documents, 100);
    story.world.runFor(10_000);
    story.unlink(Story.ROOT, doomed[0]);
    story.world.runFor(1_500);
    // Reports of what is detached come late, and collectors follow the log late.
    story
        .world
        .wires()
        .delay(
            it -> it.request() instanceof DetachCalls.Report || isPullOfACollector(it) ? 900 : 0);

    long least = Long.MAX_VALUE;
    for (int look = 0; look < 200; look++) {
      story.world.runFor(100);
      if (look == 100) {
        story.world.wires().heal();
      }
      least = Math.min(least, liveBytes());
    }

    assertThat(story.present(doomed)).isEmpty();
    assertThat(story.status().detached().goneBytes()).isZero();
    assertThat(least).isEqualTo(liveBytes());
  }

  private static boolean isPullOfACollector(Wires.Message message) {
    return message.request() instanceof StreamCalls.Pull _
        && message.from().startsWith("collector");
  }

  private long liveBytes() {
    Status status = story.status();
    long trash =
        status.detached().summary().bytes() + mean(status, Role.COLLECTOR, DetachCalls.SMALL_BYTES);
    return mean(status, Role.STORE, Upkeep.BODY_BYTES)
        - Math.max(0, trash - status.detached().goneBytes());
  }

  /** Each of the role's three nodes has every partition. */
  private static long mean(Status status, Role role, String counter) {
    return status.nodes().stream()
            .filter(node -> node.member().role() == role)
            .flatMap(node -> node.counters().stream())
            .filter(it -> it.name().equals(counter))
            .mapToLong(it -> it.value())
            .sum()
        / 3;
  }
}
