package winnow.ledger.overload;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Lets so many written objects pass a second. Those who wait share that rate equally, so a small
 * commit does not stand behind a large one, and whoever writes most is slowed most.
 */
final class WritePace {
  /** Well inside the time for which a gateway waits for the ledger's answer. */
  static final long LONGEST_WAIT_MS = 3_000;

  private static final long TICK_MS = 2;

  /** Turns that nobody took are kept for this long. */
  private static final double SAVED_SECONDS = 0.1;

  /** It passes once {@link #given} has come to {@code paidAt}. */
  private record Waiter(double paidAt, long number, Promise<Boolean> turn) {}

  private final Loop loop;
  private final NavigableSet<Waiter> waiting =
      new TreeSet<>(Comparator.comparingDouble(Waiter::paidAt).thenComparingLong(Waiter::number));

  private double limit;
  private long refilledNanos;
  private long arrivals;
  private boolean ticking;

  /** What one who had always been waiting would have been given by now. */
  private double given;

  private double saved;

  /** What commits passed with beyond their share. Half of the rate pays it off. */
  private double owed;

  WritePace(Loop loop) {
    this.loop = loop;
  }

  /** Objects a second, or 0 for no limit. */
  void setLimit(double objectsASecond) {
    share();
    limit = objectsASecond;
    if (limit == 0) {
      saved = 0;
      owed = 0;
      while (!waiting.isEmpty()) {
        waiting.removeFirst().turn().complete(true);
      }
    }
  }

  /** Takes a turn if that needs no wait. */
  boolean tryPass(int objects) {
    share();
    if (!waiting.isEmpty() || saved < objects) {
      return false;
    }
    saved -= objects;
    return true;
  }

  /**
   * In a fiber. A commit that is too large for its share of the longest wait then passes on credit.
   * It returns false only if a second's worth is owed already.
   */
  boolean awaitTurn(int objects) {
    share();
    Waiter waiter = new Waiter(given + objects, arrivals++, new Promise<>());
    waiting.add(waiter);
    keepTicking();
    waiter.turn().doneWithin(LONGEST_WAIT_MS);
    if (!waiting.remove(waiter)) {
      return true;
    }
    boolean passes = owed < limit;
    double lacking = waiter.paidAt() - given;
    if (passes) {
      owed += lacking;
    } else {
      owed = Math.max(0, owed - (objects - lacking));
    }
    return passes;
  }

  /** For a turn that wrote nothing, as after a conflict. */
  void giveBack(int objects) {
    double forgiven = Math.min(owed, objects);
    owed -= forgiven;
    saved += objects - forgiven;
  }

  private void keepTicking() {
    if (!ticking && !waiting.isEmpty()) {
      ticking = true;
      loop.after(
          TICK_MS,
          () -> {
            ticking = false;
            share();
            keepTicking();
          });
    }
  }

  private void share() {
    long now = loop.nanos();
    double fresh = limit * (now - refilledNanos) / 1e9;
    refilledNanos = now;
    double repaid = Math.min(owed, fresh / 2);
    owed -= repaid;
    saved += fresh - repaid;
    while (!waiting.isEmpty()) {
      double needed = (waiting.first().paidAt() - given) * waiting.size();
      if (needed > saved) {
        given += saved / waiting.size();
        saved = 0;
        return;
      }
      saved -= needed;
      given = waiting.first().paidAt();
      waiting.removeFirst().turn().complete(true);
    }
    double unused = Math.max(0, saved - limit * SAVED_SECONDS);
    saved -= unused;
    owed = Math.max(0, owed - unused);
  }
}
