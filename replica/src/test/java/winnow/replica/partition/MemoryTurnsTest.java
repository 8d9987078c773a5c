package winnow.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.world.World;

class MemoryTurnsTest {
  private static final long HALF = 16 << 20;

  private final World world = new World(1);
  private final Map<String, Loop> lanes = new HashMap<>();
  private final MemoryTurns turns = new MemoryTurns(2 * HALF);
  private final List<String> started = new ArrayList<>();
  private final Promise<Boolean> never = new Promise<>();

  @Test
  void readsStartInOrderWhileTheyFitAndAHugeOneRunsAlone() {
    Promise<Boolean> first = new Promise<>();
    Promise<Boolean> second = new Promise<>();
    ask("a", HALF, first);
    ask("b", HALF, second);
    ask("huge", 8 * HALF, never);
    ask("small", 1, never);
    assertThat(started).containsExactly("a", "b");

    lane("a").execute(() -> first.complete(true));
    lane("b").execute(() -> second.complete(true));
    world.runFor(10);

    assertThat(started).containsExactly("a", "b", "huge");
  }

  @Test
  void aCopyThatIsClosedGivesUpItsTurn() {
    ask("closed", 2 * HALF, never);
    ask("next", HALF, never);

    turns.forget(lane("closed"));
    world.runFor(10);

    assertThat(started).containsExactly("closed", "next");
  }

  private Promise<Boolean> ask(String owner, long bytes, Promise<Boolean> ends) {
    Promise<Boolean> answer =
        lane(owner)
            .fork(() -> turns.inTurn(lane(owner), bytes, () -> started.add(owner) && ends.await()));
    world.runFor(10);
    return answer;
  }

  private Loop lane(String name) {
    return lanes.computeIfAbsent(name, world.host("node")::newLoop);
  }
}
