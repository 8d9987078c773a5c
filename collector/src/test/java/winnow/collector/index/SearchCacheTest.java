package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.world.World;

class SearchCacheTest {
  private static final long SPARE_BYTES = 1_000;
  private static final long LONG_MS = 60_000;

  private final World world = new World(1);
  private final Loop loop = world.host("collector").newLoop("lane");
  private final SpareMemory spare = new SpareMemory(SPARE_BYTES);

  @Test
  void itKeepsItsMemoryThroughASlowRequestAndThenGivesItBack() {
    var rows = new RowTable(new Unbuffered(), CollectorTuning.STANDARD, new Counters(), _ -> null);
    var cache = new SearchCache(loop, rows, spare, SPARE_BYTES);

    boolean wasFreeMeanwhile = world.call(loop, () -> cache.during(this::isFreeMuchLater));

    assertThat(wasFreeMeanwhile).isFalse();
    assertThat(world.call(loop, this::isFreeMuchLater)).isTrue();
  }

  private boolean isFreeMuchLater() {
    loop.sleep(LONG_MS);
    return spare.new Loan().tryResize(SPARE_BYTES);
  }
}
