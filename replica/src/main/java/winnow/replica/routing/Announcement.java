package winnow.replica.routing;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** A value that long polls wait on. It belongs to one loop. */
public final class Announcement<T> {
  private final Set<Promise<Boolean>> waiting = new LinkedHashSet<>();
  private @Nullable T value;

  public void set(T newValue) {
    value = newValue;
    waiting.forEach(waiter -> waiter.complete(true));
  }

  /** In a fiber: the value, if it is wanted now or after its next change. Otherwise Unavailable. */
  public T await(Predicate<T> wanted) {
    if (value == null || !wanted.test(value)) {
      Promise<Boolean> changed = new Promise<>();
      waiting.add(changed);
      changed.doneWithin(RoutingCalls.HOLD_MS);
      waiting.remove(changed);
    }
    if (value == null || !wanted.test(value)) {
      throw new Unavailable("nothing new");
    }
    return value;
  }
}
