package winnow.replica;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Reads a replica's checkpoint off its loop, in small steps that are paced as background work. */
public final class Slices<V> {
  /** Where a scan goes on after the last row. */
  public static final long END = -1;

  /**
   * About the work that the pacer charges a step for, so that scans get the share that it gives.
   */
  public static final int STEP_ROWS = 8_192;

  /** Enough that round trips cost little, and few enough that a reply is never long in coming. */
  public static final int STEPS_IN_A_SLICE = 8;

  /** A view's scan method. */
  public interface Pages<V, R> {
    List<R> read(V view, long from, int limit);
  }

  private final Replica replica;
  private final Function<Replica.Checkpoint, V> view;

  public Slices(Replica replica, Function<Replica.Checkpoint, V> view) {
    this.replica = replica;
    this.view = view;
  }

  /** In a fiber. */
  public <T> T step(long marker, Function<V, T> work) {
    replica.pace(0);
    Replica.Checkpoint checkpoint = replica.checkpoint(marker);
    return replica.loop().offload(() -> work.apply(view.apply(checkpoint))).await();
  }

  /** In a fiber: visits one slice of rows, on other threads, and returns where the next starts. */
  public <R> long scan(
      long marker, long from, Pages<V, R> pages, ToLongFunction<R> idOf, Consumer<R> visitor) {
    long next = from;
    for (int i = 0; i < STEPS_IN_A_SLICE && next != END; i++) {
      long start = next;
      next =
          step(
              marker,
              frozen -> {
                List<R> rows = pages.read(frozen, start, STEP_ROWS);
                rows.forEach(visitor);
                return rows.isEmpty() || idOf.applyAsLong(rows.getLast()) == Long.MAX_VALUE
                    ? END
                    : idOf.applyAsLong(rows.getLast()) + 1;
              });
    }
    return next;
  }
}
