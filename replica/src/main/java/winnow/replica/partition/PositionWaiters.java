package winnow.replica.partition;

import java.util.ArrayDeque;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** The fibers that wait for a copy to reach some position, oldest first. */
final class PositionWaiters {

  private record Waiter(long tid, long since, Promise<Boolean> reached) {}

  private final Loop loop;
  private final long timeoutMs;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  PositionWaiters(Loop loop, long timeoutMs) {
    this.timeoutMs = timeoutMs;
    this.loop = loop;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  long longestWaitMs() {
    return waiters.isEmpty() ? 0 : loop.millis() - waiters.getFirst().since();
  }

  void await(long tid) {
    Waiter waiter = new Waiter(tid, loop.millis(), new Promise<>());
    waiters.add(waiter);
    waiter.reached().await();
  }

  void reached(long position) {
    for (int i = waiters.size(); i > 0; i--) {
      Waiter waiter = waiters.removeFirst();
      if (waiter.tid() <= position) {
        waiter.reached().complete(true);
      } else {
        waiters.add(waiter);
      }
    }
  }

  void expire() {
    while (longestWaitMs() > timeoutMs) {
      Waiter late = waiters.removeFirst();
      late.reached().fail(new Unavailable("this copy has not reached TID " + late.tid() + " yet"));
    }
  }
}
