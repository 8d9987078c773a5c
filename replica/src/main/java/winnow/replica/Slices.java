package winnow.replica;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.model.view.View;

/** Reads a replica's checkpoint off its loop, in small steps that are paced as background work. */
public final class Slices<V extends View<R>, R extends View.Item> {
  /** Where a scan goes on after the last row. */
  public static final long END = -1;

  /** A step may end with an object of a million references, which it holds in several forms. */
  public static final long STEP_BYTES = 32 << 20;

  /**
   * Work with this deadline is sure of a third of the time. A store and a collector that share a
   * core then leave a third of it to commits.
   */
  private static final long DUE_IN_MS = 135_000;

  private final Replica replica;
  private final ReplicaTuning.Scans tuning;
  private final Function<Replica.Checkpoint, V> view;

  /** Shrinks the caller's turn for memory, if it has one that covers its steps. */
  private final @Nullable LongConsumer turn;

  public Slices(Replica replica, Function<Replica.Checkpoint, V> view) {
    this(replica, view, null);
  }

  private Slices(
      Replica replica, Function<Replica.Checkpoint, V> view, @Nullable LongConsumer turn) {
    this.turn = turn;
    this.replica = replica;
    this.view = view;
    tuning = replica.tuning(ReplicaTuning.STANDARD).scans();
  }

  /** How many rows one step should read. */
  public int stepRows() {
    return tuning.stepRows();
  }

  /** In a fiber. */
  public <T> T step(long marker, Function<V, T> work) {
    replica.pace(-DUE_IN_MS);
    return glance(marker, work);
  }

  /** In a fiber: a step that reads too few rows to be worth a turn of the pacer. */
  public <T> T glance(long marker, Function<V, T> work) {
    return turn != null
        ? offload(marker, work)
        : holding(STEP_BYTES, own -> own.glance(marker, work));
  }

  /** In a fiber: one turn for memory, for work that keeps what its steps have read. */
  public <T> T holding(long bytes, Function<Slices<V, R>, T> work) {
    return replica.withMemory(
        MemoryUse.BACKGROUND, bytes, own -> work.apply(new Slices<>(replica, view, own)));
  }

  /** Inside {@link #holding}, after the last step: gives back all memory but so much. */
  public void keepOnly(long bytes) {
    Objects.requireNonNull(turn).accept(bytes);
  }

  private <T> T offload(long marker, Function<V, T> work) {
    Replica.Checkpoint checkpoint = replica.checkpoint(marker);
    return replica.loop().offload(() -> work.apply(view.apply(checkpoint))).await();
  }

  /** In a fiber: takes one slice of steps, or fewer if one returns false. */
  public void slice(long marker, Predicate<V> step) {
    long endMs = replica.loop().millis() + tuning.sliceMs();
    boolean more;
    int steps = 0;
    do {
      more = step(marker, step::test);
    } while (more && ++steps < tuning.sliceSteps() && replica.loop().millis() < endMs);
  }

  /**
   * In a fiber: visits one slice of rows, on other threads, and returns where the next starts. A
   * slice also ends by time, so two calls with the same arguments may end at different rows.
   */
  public long scan(long marker, long from, Consumer<R> visitor) {
    return scan(marker, from, visitor, () -> true);
  }

  /** In a fiber: the same, and it also ends after a step that leaves the visitor no room. */
  public long scan(long marker, long from, Consumer<R> visitor, BooleanSupplier hasRoom) {
    AtomicLong next = new AtomicLong(from);
    slice(
        marker,
        frozen -> {
          next.set(Math.max(END, frozen.scan(next.get(), tuning.stepRows(), visitor)));
          return next.get() != END && hasRoom.getAsBoolean();
        });
    return next.get();
  }
}
