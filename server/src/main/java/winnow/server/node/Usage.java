package winnow.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import winnow.ledger.CommitMemory;
import winnow.model.message.Heartbeat;
import winnow.platform.disk.Ballast;
import winnow.runtime.Host;
import winnow.runtime.Loop;

/** Keeps what the process uses among the node's counters, so that the status can show it. */
final class Usage {
  private Usage() {}

  static void report(Host host, Path folder) {
    Loop loop = host.newLoop("usage");
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Runtime heap = Runtime.getRuntime();
    set(host.counters().get(CommitMemory.HEAP_COUNTER), host.heap().bytes());
    SyncProbe.start(
        loop, folder.resolve("probe"), ms -> set(host.counters().get(Heartbeat.DISK_SYNC_MS), ms));
    loop.repeat(
        500,
        () -> {
          set(host.counters().get("process_cpu_ms"), system.getProcessCpuTime() / 1_000_000);
          set(host.counters().get("heap_bytes"), heap.totalMemory() - heap.freeMemory());
          set(host.counters().get("resident_bytes"), residentBytes());
        });
    loop.repeat(
        500,
        () -> {
          long cpuMs = loop.offload(() -> measureDisk(host, folder)).await();
          // A folder of very many files is measured less often, but not that of a busy machine.
          loop.sleep(100 * Math.min(cpuMs, 600));
        });
  }

  /** Returns the CPU time that it took, in milliseconds. */
  private static long measureDisk(Host host, Path folder) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();
    set(host.counters().get("disk_used_bytes"), Ballast.bytesBeside(folder));
    return (threads.getCurrentThreadCpuTime() - start) / 1_000_000;
  }

  private static long residentBytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void set(LongAdder counter, long value) {
    counter.add(value - counter.sum());
  }
}
