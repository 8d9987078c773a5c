package winnow.replica.partition;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.replica.MemoryUse;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.ServedCall;

/**
 * The memory in which all the copies on a node decode references and read bodies. What they read
 * for an answer is charged to its call.
 */
public final class NodeMemory {
  private static final int PARTS_OF_THE_HEAP = 10;

  private final MemoryTurns background;
  private final MemoryTurns applying;
  private final AtomicInteger stalledTurns = new AtomicInteger();

  public NodeMemory(Host host) {
    background = new MemoryTurns(host.heap().part(PARTS_OF_THE_HEAP));
    applying = new MemoryTurns(host.heap().part(PARTS_OF_THE_HEAP));
  }

  /** In a fiber of {@code loop}: waits for room, and runs the work. */
  public <T> T inTurn(Loop loop, MemoryUse use, long bytes, Supplier<T> work) {
    return inTurn(loop, use, bytes, _ -> work.get());
  }

  /** The same for work that tells, once it knows, how many of those bytes it still needs. */
  <T> T inTurn(Loop loop, MemoryUse use, long bytes, Function<LongConsumer, T> work) {
    return switch (use) {
      case BACKGROUND -> background.inTurn(loop, bytes, work);
      case APPLYING -> applying.inTurn(loop, bytes, work);
      case ANSWERS, REPAIRS -> {
        ServedCall.charge(bytes);
        yield work.apply(_ -> {});
      }
    };
  }

  /** In a fiber: waits for work that has stalled on the disk, and keeps its turn meanwhile. */
  void awaitStalled(Runnable wait) {
    stalledTurns.incrementAndGet();
    wait.run();
    stalledTurns.decrementAndGet();
  }

  /** Whether a turn may never come. */
  boolean isStalled() {
    return stalledTurns.get() > 0;
  }

  /** Ends the turns of a loop whose fibers will never run again. */
  void forget(Loop loop) {
    background.forget(loop);
    applying.forget(loop);
  }
}
