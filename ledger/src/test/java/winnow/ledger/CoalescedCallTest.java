package winnow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.world.World;

class CoalescedCallTest {
  private final World world = new World(1);
  private final Loop loop = world.host("a").newLoop("loop");
  private final List<Long> begun = new ArrayList<>();
  private final CoalescedCall<Long> rounds =
      new CoalescedCall<>(
          loop,
          () -> {
            long now = loop.nanos();
            begun.add(now);
            loop.sleep(20);
            return now;
          });

  @Test
  void callersThatComeTogetherShareOneRound() {
    world.run(
        loop, () -> Promise.awaitAll(List.of(loop.fork(rounds::await), loop.fork(rounds::await))));

    assertThat(begun).hasSize(1);
  }

  @Test
  void nobodyGetsAnAnswerThatWasAskedForBeforeTheyCame() {
    List<Long> waits =
        world.call(
            loop,
            () -> {
              List<Promise<Long>> callers = new ArrayList<>();
              for (int i = 0; i < 100; i++) {
                long came = loop.nanos();
                callers.add(loop.fork(() -> rounds.await() - came));
                loop.sleep(1);
              }
              return Promise.awaitAll(callers);
            });

    assertThat(waits).allMatch(nanos -> nanos >= 0);
    assertThat(begun).hasSizeLessThan(waits.size());
  }
}
