package winnow.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.world.World;

class MemoryTurnsTest {
  private static final long HALF = MemoryTurns.MAX_BYTES / 2;

  private final World world = new World(1);
  private final Loop loop = world.host("node").newLoop("lane");
  private final MemoryTurns turns = new MemoryTurns();
  private final List<String> started = new ArrayList<>();
  private final Promise<Boolean> never = new Promise<>();

  @Test
  void readsStartInOrderWhileTheyFitAndAHugeOneRunsAlone() {
    Promise<Boolean> firstTwo = new Promise<>();
    ask("a", HALF, firstTwo);
    ask("b", HALF, firstTwo);
    ask("huge", 8 * HALF, never);
    ask("small", 1, never);
    assertThat(started).containsExactly("a", "b");

    loop.execute(() -> firstTwo.complete(true));
    world.runFor(10);

    assertThat(started).containsExactly("a", "b", "huge");
  }

  @Test
  void aCopyThatIsClosedGivesUpItsTurn() {
    ask("closed", 2 * HALF, never);
    ask("next", HALF, never);

    loop.execute(() -> turns.forget("closed"));
    world.runFor(10);

    assertThat(started).containsExactly("closed", "next");
  }

  @Test
  void aFullQueueRefuses() {
    for (int i = 0; i < MemoryTurns.MAX_TURNS; i++) {
      ask("waits", HALF, never);
    }

    assertThatThrownBy(ask("one more", 1, never)::await).isInstanceOf(Unavailable.class);
  }

  private Promise<Boolean> ask(String owner, long bytes, Promise<Boolean> ends) {
    Promise<Boolean> answer =
        loop.fork(() -> turns.inTurn(owner, bytes, () -> started.add(owner) && ends.await()));
    world.runFor(10);
    return answer;
  }
}
