package winnow.platform;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * How busy the cores are that this process may run on. The JDK knows of a container's quota, but
 * not that a process is pinned to some of the cores.
 */
final class CoreLoad {
  private static final String MASK = "Cpus_allowed:";

  private long busyBefore;
  private long idleBefore;

  /** From 0 to 1, since the last call. */
  double read() {
    try {
      BigInteger allowed = allowedCores();
      List<String> cores =
          Files.readAllLines(Path.of("/proc/stat")).stream()
              .skip(1)
              .takeWhile(line -> line.startsWith("cpu"))
              .toList();
      return allowed.bitCount() < cores.size() ? ofSome(cores, allowed) : ofAll();
    } catch (IOException e) {
      return ofAll();
    }
  }

  private double ofSome(List<String> cores, BigInteger allowed) {
    long busy = 0;
    long idle = 0;
    for (String core : cores) {
      long[] fields =
          Splitter.on(' ')
              .splitToStream(core.substring("cpu".length()))
              .mapToLong(Long::parseLong)
              .toArray();
      if (allowed.testBit((int) fields[0])) {
        busy += fields[1] + fields[2] + fields[3]; // User, nice and system.
        idle += fields[4] + fields[5]; // Idle, and waiting for a disk.
      }
    }
    double load = (double) (busy - busyBefore) / Math.max(1, busy - busyBefore + idle - idleBefore);
    busyBefore = busy;
    idleBefore = idle;
    return load;
  }

  private static double ofAll() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
  }

  private static BigInteger allowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(MASK))
        .map(line -> new BigInteger(line.substring(MASK.length()).replaceAll("[\\s,]", ""), 16))
        .findFirst()
        .orElseThrow(() -> new IOException("the kernel does not say which cores are allowed"));
  }
}
