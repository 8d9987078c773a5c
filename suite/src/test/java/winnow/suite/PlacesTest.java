package winnow.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private final Queue<Double> loads = new ArrayDeque<>();
  private final Places places = new Places(1, 2, Duration.ZERO, loads::remove);

  @Test
  void aUsualPlaceIsGivenOnBusyCores() throws InterruptedException {
    takeAfter(1.0).run();
    takeAfter(1.0);
  }

  @Test
  void aSparePlaceWaitsUntilTheCoresAreKnownToBeIdle() throws InterruptedException {
    takeAfter(0.0);

    // The first figure is from before the last fork started.
    takeAfter(0.0, 1.0, -1.0, 0.7, 0.3);
  }

  @Test
  void idleCoresGiveNoMoreThanTheMost() throws InterruptedException {
    takeAfter(0.0);
    Runnable spare = takeAfter(0.0, 0.0);

    assertThatThrownBy(() -> takeAfter(0.0, 0.0, 0.0)).isInstanceOf(NoSuchElementException.class);

    spare.run();
    takeAfter(0.0, 0.0);
  }

  /** Fails unless the place is given after exactly these figures. */
  private Runnable takeAfter(Double... seen) throws InterruptedException {
    loads.addAll(List.of(seen));
    Runnable giveBack = places.take();
    assertThat(loads).isEmpty();
    return giveBack;
  }
}
