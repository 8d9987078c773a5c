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

  private static final long ROOM_PATIENCE_MS = 60_000;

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
  private final BooleanSupplier leavesForRoom;
  private final Promise<Boolean> earlierDeleted;
  private final Promise<Boolean> deleted = new Promise<>();
  private @Nullable Promise<KeyValues> opened;
  private int running;
  private boolean closed;
  private long bytes;
  private boolean hadRoom;
  private boolean ranOutOfRoom;

  /**
   * {@code leaves} is asked, in a fiber, each time that one step has taken {@code patienceMs}, and
   * {@code leavesForRoom} while the disk is full.
   */
  WindowTable(Place place, long patienceMs, BooleanSupplier leaves, BooleanSupplier leavesForRoom) {
    this.leavesForRoom = leavesForRoom;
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
    return disk.hasRoomToRewrite(bytes);
  }

  /**
   * In a fiber. It fails if the disk is full, but first waits a while unless the build has filled
   * it.
   */
  void write(List<KeyValues.Change> rows) {
    await(earlierDeleted);
    long more =
        rows.stream().mapToLong(row -> row.key().length + requireNonNull(row.value()).length).sum();
    long endMs = loop.millis() + (hadRoom ? 0 : ROOM_PATIENCE_MS);
    for (; (disk.isFull() || disk.freeBytes() < more) && !closed; loop.sleep(POLL_MS)) {
      if (leavesForRoom.getAsBoolean() || loop.millis() >= endMs) {
        ranOutOfRoom = true;
        throw new Unavailable("this collector's disk has no room to sort the window's commits");
      }
    }
    hadRoom = true;
    bytes += more;
    use(
        table -> {
          table.write(rows);
          return true;
        });
  }

  boolean ranOutOfRoom() {
    return ranOutOfRoom;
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

  /** Deletes the table in the background. The next build on this collector waits for that. */
  void close() {
    if (closed) {
      return;
    }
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
