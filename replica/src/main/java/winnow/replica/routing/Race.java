package winnow.replica.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Promise;

/** Calls that carry one request to several nodes, whose outcomes are taken as they come. */
public final class Race<R> {
  /** A call that has succeeded or failed. */
  public record Finished<R>(String address, Promise<R> outcome) {}

  private final List<String> running = new ArrayList<>(2);
  private final ArrayDeque<Finished<R>> finished = new ArrayDeque<>(2);
  private Promise<Boolean> news = new Promise<>();

  public void add(String address, Promise<R> call) {
    running.add(address);
    call.whenDone(
        () -> {
          finished.add(new Finished<>(address, call));
          news.complete(true);
        });
  }

  public boolean isRunning(String address) {
    return running.contains(address);
  }

  public boolean isIdle() {
    return running.isEmpty();
  }

  /** In a fiber: the next call to finish, or null if none does within so long. */
  public @Nullable Finished<R> next(long millis) {
    if (finished.isEmpty()) {
      news = new Promise<>();
      news.doneWithin(millis);
    }
    Finished<R> next = finished.poll();
    if (next != null) {
      running.remove(next.address());
    }
    return next;
  }
}
