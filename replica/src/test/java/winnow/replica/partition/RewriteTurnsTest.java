package winnow.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.world.World;

class RewriteTurnsTest {
  private static final long HOUR_MS = 3_600_000;

  private final World world = new World(1);
  private final Loop lane = world.host("a").newLoop("lane");
  private final Loop otherLane = world.host("a").newLoop("other lane");
  private final RewriteTurns turns = new RewriteTurns();
  private final List<String> begun = new ArrayList<>();
  private boolean idle;

  private record Copy(String name, Loop loop, boolean isStopped) implements RewriteTurns.Copy {}

  @Test
  void anotherLaneWaitsUntilTheRewriteHasEnded() {
    rewrite("first", lane, 10_000);
    rewrite("second", otherLane, 10_000);
    assertThat(begun).containsExactly("first");

    world.runFor(10_000);

    assertThat(begun).containsExactly("first", "second");
  }

  @Test
  void afterTwoMinutesACopyWaitsOnlyForItsOwnLane() {
    rewrite("first", lane, HOUR_MS);
    rewrite("same lane", lane, HOUR_MS);
    rewrite("other lane", otherLane, HOUR_MS);

    world.runFor(120_000);

    assertThat(begun).containsExactly("first", "other lane");
  }

  @Test
  void withoutCommitsLanesDoNotWaitForEachOther() {
    idle = true;

    rewrite("first", lane, HOUR_MS);
    rewrite("same lane", lane, HOUR_MS);
    rewrite("other lane", otherLane, HOUR_MS);

    assertThat(begun).containsExactly("first", "other lane");
  }

  @Test
  void onlyTheCopyThatHasTheTurnCanGiveItBack() {
    Copy first = rewrite("first", lane, HOUR_MS);
    Copy second = rewrite("second", lane, HOUR_MS);

    turns.end(lane, second);
    world.runFor(1_000);
    assertThat(begun).containsExactly("first");

    turns.end(lane, first);
    world.runFor(1_000);
    assertThat(begun).containsExactly("first", "second");
  }

  private Copy rewrite(String name, Loop loop, long millis) {
    Copy copy = new Copy(name, loop, false);
    Runnable work =
        () -> {
          begun.add(name);
          loop.sleep(millis);
        };
    loop.spawn(() -> turns.run(loop, copy, () -> idle, work));
    world.runFor(1_000);
    return copy;
  }
}
