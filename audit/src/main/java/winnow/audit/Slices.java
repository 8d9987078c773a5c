package winnow.audit;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import winnow.model.message.Request;
import winnow.replica.Replica;

/** Reads a replica's checkpoint off its loop, in small steps that are paced as background work. */
final class Slices<V> {
  static final int STEP_ROWS = 2_048;

  /** Enough that round trips cost little, and few enough that a reply is never long in coming. */
  static final int STEPS_IN_A_SLICE = 16;

  private final Replica replica;
  private final Function<Replica.Checkpoint, V> view;

  Slices(Replica replica, Function<Replica.Checkpoint, V> view) {
    this.replica = replica;
    this.view = view;
  }

  /** In a fiber. */
  Request.Done keep(Calls.Keep request) {
    replica.checkpoint(request.marker());
    return new Request.Done();
  }

  /** In a fiber. */
  <T> T step(long marker, Function<V, T> work) {
    replica.pace(0);
    Replica.Checkpoint checkpoint = replica.checkpoint(marker);
    return replica.loop().offload(() -> work.apply(view.apply(checkpoint))).await();
  }

  /** In a fiber: visits one slice of rows, on other threads, and returns where the next starts. */
  <R> long scan(
      long marker, long from, Pages<V, R> pages, ToLongFunction<R> idOf, Consumer<R> visitor) {
    long next = from;
    for (int i = 0; i < STEPS_IN_A_SLICE && next != Calls.END; i++) {
      long start = next;
      next =
          step(
              marker,
              frozen -> {
                List<R> rows = pages.read(frozen, start, STEP_ROWS);
                rows.forEach(visitor);
                return rows.isEmpty() || idOf.applyAsLong(rows.getLast()) == Long.MAX_VALUE
                    ? Calls.END
                    : idOf.applyAsLong(rows.getLast()) + 1;
              });
    }
    return next;
  }

  /** A view's scan method. */
  interface Pages<V, R> {
    List<R> read(V view, long from, int limit);
  }
}
