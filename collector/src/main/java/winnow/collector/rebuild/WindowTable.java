package winnow.collector.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The scratch table of a {@link WindowSender}, which is all that a build needs of its coordinator's
 * disk. If that disk stalls or is full, the build can leave, and the table is deleted once the disk
 * returns.
 */
final class WindowTable {
  private static final String NAME = "rebuild-window";
  private static final long POLL_MS = 100;

  /** A full disk gets this much less patience than a stalled one. */
  private static final int FULL_DISK_HASTE = 30;

  /** The table's place on a collector's disk, which one build uses at a time. */
  static final class Place {
    private final Loop loop;
    private final Disk disk;
    private Promise<Boolean> free;

    /** Deletes what a crash has left. */
    Place(Loop loop, Disk disk) {
      this.loop = loop;
      this.disk = disk;
      free = loop.startOffloaded(() -> disk.delete(NAME));
    }
  }

  private final Loop loop;
  private final Disk disk;
  private final long patienceMs;
  private final BooleanSupplier leaves;
  private final Promise<Boolean> earlierDeleted;
  private final Promise<Boolean> deleted = new Promise<>();
  private @Nullable Promise<KeyValues> opened;
  private int running;
  private boolean closed;
  private long bytes;

  /** {@code leaves} is asked, in a fiber, each time that one step has taken {@code patienceMs}. */
  WindowTable(Place place, long patienceMs, BooleanSupplier leaves) {
    this.loop = place.loop;
    this.disk = place.disk;
    this.patienceMs = patienceMs;
    this.leaves = leaves;
    earlierDeleted = place.free;
    place.free = deleted;
  }

  /** In a fiber: does blocking work on another thread. */
  <T> T use(Function<KeyValues, T> work) {
    await(earlierDeleted);
    if (opened == null) {
      opened = counted(loop.offload(() -> disk.openKeyValues(NAME)));
    }
    KeyValues table = await(opened);
    return await(counted(loop.offload(() -> work.apply(table))));
  }

  /** Whether it may grow. It must leave room for its own rewriting, and for the new copies. */
  boolean hasRoom() {
    return !disk.isFull() && disk.hasRoomToRewrite(bytes);
  }

  /** In a fiber. While the disk is full, it waits, unless the build can leave. */
  void write(List<KeyValues.Change> rows) {
    await(earlierDeleted);
    while (disk.isFull() && !closed) {
      loop.sleep(patienceMs / FULL_DISK_HASTE);
      if (leaves.getAsBoolean()) {
        throw new Unavailable("this collector's disk has no room to sort the window's commits");
      }
    }
    bytes +=
        rows.stream().mapToLong(row -> row.key().length + requireNonNull(row.value()).length).sum();
    use(
        table -> {
          table.write(rows);
          return true;
        });
  }

  /** In a fiber, while no other uses it. */
  void clear() {
    if (opened != null) {
      KeyValues table = await(opened);
      opened = null;
      bytes = 0;
      await(
          counted(
              loop.startOffloaded(
                  () -> {
                    table.close();
                    disk.delete(NAME);
                  })));
    }
  }

  /** Deletes the table in the background. */
  void close() {
    closed = true;
    loop.spawn(
        () -> {
          earlierDeleted.await();
          while (running > 0) {
            loop.sleep(POLL_MS);
          }
          if (opened != null && opened.succeeded()) {
            loop.awaitOffloaded(opened.await()::close);
          }
          loop.awaitOffloaded(() -> disk.delete(NAME));
          deleted.complete(true);
        });
  }

  private <T> Promise<T> counted(Promise<T> step) {
    running++;
    step.whenDone(() -> running--);
    return step;
  }

  private <T> T await(Promise<T> step) {
    while (!step.doneWithin(patienceMs) && !closed) {
      if (leaves.getAsBoolean()) {
        throw new Unavailable("this collector's disk does not answer");
      }
    }
    if (closed) {
      throw new Unavailable("the build has ended");
    }
    try {
      return step.await();
    } catch (Damaged e) {
      throw new Unavailable("the table of the window's commits is damaged: " + e.getMessage());
    }
  }
}
