package winnow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.v1.Failure;
import winnow.v1.IdsReply;

class IdSupplyTest {
  private final WinnowException timedOut =
      new WinnowException(Failure.Error.UNAVAILABLE, "no answer");

  private final List<CompletableFuture<IdsReply>> fetches = new ArrayList<>();

  @Test
  void aCallerOutlastsTheFetchThatAnEarlierOneBegan() {
    IdSupply ids = new IdSupply(this::fetch, Duration.ofMinutes(5));
    CompletableFuture<Long> earlier = ids.next();
    CompletableFuture<Long> later = ids.next();

    fetches.get(0).completeExceptionally(timedOut);
    assertThat(earlier).isCompletedExceptionally();
    assertThat(later).isNotDone();

    fetches.get(1).complete(IdsReply.newBuilder().setFirst(70).setCount(4_096).build());
    assertThat(later).isCompletedWithValue(70L);
  }

  @Test
  void itStillGivesUpAtItsOwnTimeout() {
    IdSupply ids = new IdSupply(this::fetch, Duration.ofMillis(1));
    assertThat(ids.next()).isNotDone();
    CompletableFuture<Long> later = ids.next();

    fetches.get(0).completeExceptionally(timedOut);

    assertThat(later)
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(WinnowException.class);
  }

  private CompletableFuture<IdsReply> fetch(int count) {
    assertThat(count).isPositive();
    CompletableFuture<IdsReply> fetch = new CompletableFuture<>();
    fetches.add(fetch);
    return fetch;
  }
}
