package winnow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.IdBits;
import winnow.model.IdSet;

class SeenIdsTest {
  @Test
  void theyCanBeReadWhileAnotherThreadAddsMore() {
    IdSet early = IdSet.of(LongStream.range(0, 500).map(i -> 64 * i).toArray());
    IdBits asked = IdBits.of(early);
    for (int round = 0; round < 300; round++) {
      SeenIds seen = new SeenIds();
      early.forEach(seen::add);
      var step =
          CompletableFuture.runAsync(
              () -> LongStream.range(500, 50_000).forEach(i -> seen.add(64 * i)));
      for (int reads = 0; reads < 1_000 && !step.isDone(); reads++) {
        assertThat(seen.unseenAmong(asked).size()).isZero();
      }
      step.join();
    }
  }
}
