package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;

/** Waits for what a gateway does on its own threads. */
final class Polling {
  private Polling() {}

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    for (int i = 0; !condition.getAsBoolean(); i++) {
      assertThat(i).as("polls until %s", what).isLessThan(3_000);
      Thread.sleep(10);
    }
  }
}
