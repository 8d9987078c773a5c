package winnow.replica;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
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

  /** A busy lane makes each step wait its turn, and the caller gives up on a slice after 20 s. */
  private static final long SLICE_MS = 4_000;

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

  /** In a fiber: takes one slice of steps, or fewer if one returns false. */
  public void slice(long marker, Predicate<V> step) {
    long endMs = replica.loop().millis() + SLICE_MS;
    boolean more;
    int steps = 0;
    do {
      more = step(marker, step::test);
    } while (more && ++steps < STEPS_IN_A_SLICE && replica.loop().millis() < endMs);
  }

  /** In a fiber: visits one slice of rows, on other threads, and returns where the next starts. */
  public long scan(long marker, long from, Consumer<R> visitor) {
    AtomicLong next = new AtomicLong(from);
    slice(
        marker,
        frozen -> {
          List<R> rows = frozen.scan(next.get(), STEP_ROWS);
          rows.forEach(visitor);
          boolean ended = rows.isEmpty() || rows.getLast().id() == Long.MAX_VALUE;
          next.set(ended ? END : rows.getLast().id() + 1);
          return !ended;
        });
    return next.get();
  }
}
