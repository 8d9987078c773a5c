package winnow.testkit.chaos.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The greatest value that any client had received by each moment. */
final class HighWater {
  private final LongArrayList times = new LongArrayList();
  private final LongArrayList values = new LongArrayList();

  void saw(long received, long value) {
    if (values.isEmpty() || value > values.getLong(values.size() - 1)) {
      times.add(times.isEmpty() ? received : Math.max(received, times.getLong(times.size() - 1)));
      values.add(value);
    }
  }

  long before(long time) {
    int count =
        -1
            - LongArrays.binarySearch(
                times.elements(), 0, times.size(), time, (at, key) -> at < key ? -1 : 1);
    return count == 0 ? 0 : values.getLong(count - 1);
  }
}
