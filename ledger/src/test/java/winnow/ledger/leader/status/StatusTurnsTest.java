package winnow.ledger.leader.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.world.World;

class StatusTurnsTest {
  private final World world = new World(1);
  private final Loop loop = world.host("ledger").newLoop("ledger");
  private final StatusTurns<Long> turns = new StatusTurns<>(loop);
  private final Set<Long> builds = new HashSet<>();

  @Test
  void eagerCallersShareTwoFreshBuildsASecond() {
    world.call(
        loop,
        () ->
            Promise.awaitAll(
                IntStream.range(0, 8)
                    .mapToObj(caller -> loop.fork(() -> poll(7L * caller)))
                    .toList()));

    assertThat(builds).hasSizeBetween(19, 21);
  }

  private boolean poll(long pauseMs) {
    for (long endMs = loop.millis() + 10_000; loop.millis() < endMs; loop.sleep(pauseMs)) {
      long askedMs = loop.millis();
      long builtMs = turns.take(500, 25_000, loop::millis);
      assertThat(builtMs).isGreaterThanOrEqualTo(askedMs);
      builds.add(builtMs);
    }
    return true;
  }
}
