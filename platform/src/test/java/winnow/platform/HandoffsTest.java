package winnow.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HandoffsTest {
  private final ThreadLoop loop = new ThreadLoop(Thread.ofPlatform().daemon(), Runnable::run);
  private final CompletableFuture<String> woken = new CompletableFuture<>();
  private String stage = "in the task";

  HandoffsTest() {
    loop.start();
  }

  @AfterEach
  void stop() {
    loop.stop();
  }

  @Test
  void aLoopWakesOthersAfterItsTaskAndBeforeItSleeps() {
    loop.execute(
        () -> {
          Handoffs.soon(() -> woken.complete(stage));
          stage = "after the task";
        });

    assertWoken("after the task");
  }

  @Test
  void aLoopThatNeverRunsOutOfTasksStillWakesThem() {
    loop.execute(this::stayBusy);
    loop.execute(() -> Handoffs.soon(() -> woken.complete("while busy")));

    assertWoken("while busy");
  }

  @Test
  void theNextSliceOfALongComputationHoldsNothingUp() {
    loop.spawn(
        () -> {
          Handoffs.soon(() -> woken.complete(stage));
          loop.giveWay();
          stage = "after the next slice";
        });

    assertWoken("in the task");
  }

  private void stayBusy() {
    loop.execute(this::stayBusy);
  }

  private void assertWoken(String when) {
    assertThat(woken).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(when);
  }
}
