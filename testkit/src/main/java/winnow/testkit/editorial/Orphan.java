package winnow.testkit.editorial;

import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;

/** A detached document that an editor will link again at the instant {@code returns}. */
record Orphan(Document document, Action cause, long windowEnd, long returns) implements Delayed {
  @Override
  public long getDelay(TimeUnit unit) {
    return unit.convert(returns - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  @Override
  public int compareTo(Delayed other) {
    return Long.compare(returns - ((Orphan) other).returns, 0);
  }
}
