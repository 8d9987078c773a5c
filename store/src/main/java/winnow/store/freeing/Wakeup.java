package winnow.store.freeing;

import winnow.runtime.Promise;

/** Lets one fiber sleep until there is work. A signal that comes while it is busy is kept. */
public final class Wakeup {
  private Promise<Boolean> signalled = new Promise<>();

  public void signal() {
    signalled.complete(true);
  }

  /** In a fiber. */
  public void await() {
    signalled.await();
    signalled = new Promise<>();
  }

  /** In a fiber. */
  void awaitAtMost(long millis) {
    signalled.doneWithin(millis);
    signalled = new Promise<>();
  }
}
