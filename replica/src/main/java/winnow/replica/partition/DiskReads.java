package winnow.replica.partition;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.runtime.Promise;

/**
 * A lane's reads from the disk, which run on other threads. A disk answers many reads at once
 * nearly as fast as one, so each list is cut into pieces that run side by side. Long lists take
 * turns at a few threads, which keeps the disk's queue short for everyone else.
 */
final class DiskReads {
  private static final int SHARED_THREADS = 8;
  private static final int LONGEST_PIECE = 16;

  /** Waking a thread costs about as much CPU as a read. */
  private static final int SHORTEST_PIECE = 2;

  private final ArrayDeque<Batch> waiting = new ArrayDeque<>();
  private int running;

  /** The promise completes, or fails, only once no piece is running. */
  <T> Promise<Boolean> start(Scope scope, List<T> places, Consumer<List<T>> read) {
    if (places.isEmpty()) {
      return Promise.of(true);
    }
    int each =
        Math.clamp(Math.ceilDiv(places.size(), SHARED_THREADS), SHORTEST_PIECE, LONGEST_PIECE);
    Batch batch = new Batch(scope);
    Lists.partition(places, each).forEach(piece -> batch.pieces.add(() -> read.accept(piece)));
    if (places.size() <= LONGEST_PIECE) {
      while (!batch.pieces.isEmpty()) {
        batch.startNext(() -> {});
      }
    } else {
      waiting.add(batch);
      startWaiting();
    }
    return batch.done;
  }

  private void startWaiting() {
    while (running < SHARED_THREADS && !waiting.isEmpty()) {
      Batch batch = waiting.remove();
      if (batch.scope.isClosed()) {
        continue;
      }
      running++;
      batch.startNext(
          () -> {
            running--;
            startWaiting();
          });
      if (!batch.pieces.isEmpty()) {
        waiting.add(batch);
      }
    }
  }

  private static final class Batch {
    final Scope scope;
    final ArrayDeque<Runnable> pieces = new ArrayDeque<>();
    final Promise<Boolean> done = new Promise<>();
    private final List<Promise<Boolean>> started = new ArrayList<>();
    private int ended;

    Batch(Scope scope) {
      this.scope = scope;
    }

    /** {@code onEnd} runs even if the copy has been closed meanwhile. */
    void startNext(Runnable onEnd) {
      Runnable read = pieces.remove();
      Promise<Boolean> piece =
          scope.offload(
              () -> {
                read.run();
                return true;
              },
              onEnd);
      started.add(piece);
      piece.whenDone(this::pieceEnded);
    }

    private void pieceEnded() {
      if (++ended < started.size() || !pieces.isEmpty()) {
        return;
      }
      try {
        Promise.awaitAll(started);
      } catch (RuntimeException failure) {
        done.fail(failure);
      }
      done.complete(true);
    }
  }
}
