package winnow.replica.partition;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.replica.MemoryUse;
import winnow.runtime.Host;
import winnow.runtime.Loop;

/** The memory in which all the copies on a node decode references and read bodies. */
public final class NodeMemory {
  private static final int PARTS_OF_THE_HEAP = 10;
  private static final int REQUESTS_WAITING_A_LANE = 256;

  private final Map<MemoryUse, MemoryTurns> turns = new EnumMap<>(MemoryUse.class);
  private final AtomicInteger stalledTurns = new AtomicInteger();

  public NodeMemory(Host host) {
    for (MemoryUse use : MemoryUse.values()) {
      // Each copy has only a few jobs of its own, and none of them is turned away.
      int waiting =
          switch (use) {
            case BACKGROUND, APPLYING -> Integer.MAX_VALUE;
            case ANSWERS, REPAIRS -> REQUESTS_WAITING_A_LANE * host.lanes();
          };
      turns.put(use, new MemoryTurns(host.heap().part(PARTS_OF_THE_HEAP), waiting));
    }
  }

  /** In a fiber of {@code loop}: waits for room, and runs the work. */
  public <T> T inTurn(Loop loop, MemoryUse use, long bytes, Supplier<T> work) {
    return inTurn(loop, use, bytes, _ -> work.get());
  }

  /** The same for work that tells, once it knows, how many of those bytes it still needs. */
  <T> T inTurn(Loop loop, MemoryUse use, long bytes, Function<LongConsumer, T> work) {
    return Objects.requireNonNull(turns.get(use)).inTurn(loop, bytes, work);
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
    turns.values().forEach(it -> it.forget(loop));
  }
}
