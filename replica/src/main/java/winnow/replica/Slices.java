package winnow.replica;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.model.view.View;

/** Reads a replica's checkpoint off its loop, in small steps that are paced as background work. */
public final class Slices<V extends View<R>, R extends View.Item> {
  /** Where a scan goes on after the last row. */
  public static final long END = -1;

  /**
   * About the work that the pacer charges a step for, so that scans get the share that it gives.
   */
  public static final int STEP_ROWS = 8_192;

  /** Enough that round trips cost little, and few enough that a reply is never long in coming. */
  public static final int STEPS_IN_A_SLICE = 8;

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
  public long scan(long marker, long from, Consumer<R> visitor) {
    long next = from;
    for (int i = 0; i < STEPS_IN_A_SLICE && next != END; i++) {
      long start = next;
      next =
          step(
              marker,
              frozen -> {
                List<R> rows = frozen.scan(start, STEP_ROWS);
                rows.forEach(visitor);
                return rows.isEmpty() || rows.getLast().id() == Long.MAX_VALUE
                    ? END
                    : rows.getLast().id() + 1;
              });
    }
    return next;
  }
}
