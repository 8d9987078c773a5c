package winnow.server.node;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.LongSupplier;
import winnow.runtime.Host;
import winnow.runtime.Loop;

/**
 * Stops a node whose buffers outside the heap have grown larger than the heap.
 *
 * <p>The JVM exits only when the heap runs out. For a direct buffer it throws an error, which Netty
 * and gRPC catch, so the node would stay up and drop its connections. Its own limit is therefore
 * set far higher, and this one is reached first.
 */
final class DirectMemoryWatch {
  static final int JVM_LIMIT_IN_HEAPS = 4;
  private static final long CHECK_MS = 250;

  /** The JDK and each of the two Nettys count for themselves. */
  private static final List<LongSupplier> POOLS =
      List.of(
          DirectMemoryWatch::usedByTheJdk,
          io.netty.util.internal.PlatformDependent::usedDirectMemory,
          org.apache.ratis.thirdparty.io.netty.util.internal.PlatformDependent::usedDirectMemory);

  private DirectMemoryWatch() {}

  static void start(Host host) {
    Loop loop = host.newLoop("direct-memory");
    loop.repeat(
        CHECK_MS, () -> check(Runtime.getRuntime().maxMemory(), () -> loop.sleep(CHECK_MS)));
  }

  /** Throws, which stops the node, if a pool holds more than the limit in buffers that are live. */
  static void check(long limitBytes, Runnable pause) {
    if (usedBytes() <= limitBytes) {
      return;
    }
    // A dead buffer is freed only some time after a collection.
    System.gc();
    pause.run();
    long used = usedBytes();
    if (used > limitBytes) {
      throw new OutOfMemoryError(
          "buffers outside the heap take %d MiB, and may take %d; raise memory-mib"
              .formatted(used >> 20, limitBytes >> 20));
    }
  }

  static long usedBytes() {
    return POOLS.stream().mapToLong(LongSupplier::getAsLong).max().orElseThrow();
  }

  private static long usedByTheJdk() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}
