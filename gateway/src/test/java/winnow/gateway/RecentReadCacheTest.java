package winnow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.StoreCalls.Head;
import winnow.model.message.StoreCalls.State;

class RecentReadCacheTest {
  private static final int OBJECTS = 100_000;

  private final RecentReadCache sightings = new RecentReadCache(GatewayTuning.STANDARD.cache());

  @Test
  void readingManyWideObjectsLeavesLittleBehind() {
    long[] refs = new long[1_024];
    for (long id = 0; id < OBJECTS; id++) {
      sightings.note(
          new RecentReadCache.Sighting(id, 1, 1, new Head(State.PRESENT, 1, 0, refs), true));
    }

    long kept = LongStream.range(0, OBJECTS).filter(id -> sightings.find(id, 1, 1) != null).count();
    assertThat(kept * refs.length * Long.BYTES).isBetween(8L << 20, 16L << 20);
    assertThat(sightings.find(OBJECTS - 1, 1, 1)).isNotNull();
  }
}
