package winnow.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import winnow.model.Role;

/** The part of a machine that one node plans for. */
public record Share(int cores, int memoryMib) {
  public static final int LEAST_MEMORY_MIB = 256;

  /** The whole machine, or what its container allows. */
  public static Share machine() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Share(system.getAvailableProcessors(), (int) (system.getTotalMemorySize() >> 20));
  }

  /** For a node on a machine of a fleet, where a store and a collector sit side by side. */
  Share inFleet(Role role) {
    return new Share(cores, memoryMib * (holdsPartitions(role) ? 35 : 70) / 100);
  }

  /**
   * For one of a local cluster's nodes. They are seldom all busy at once, so each plans for more
   * than an equal part of the cores.
   */
  public Share amongLocal(int nodes) {
    return new Share(
        Math.clamp(cores * 3L / nodes, 1, cores),
        Math.clamp(memoryMib * 8L / 10 / nodes, LEAST_MEMORY_MIB, 8192));
  }

  /**
   * Half the cores run deciding code. The rest are for sockets, disks and the JVM's own work. A
   * gateway's lanes serve their own sockets, and so get more.
   */
  int lanes(Role role) {
    return role == Role.GATEWAY ? Math.ceilDiv(3 * cores, 4) : Math.max(1, cores / 2);
  }

  /** RocksDB's block cache and write buffers, together. */
  int tablesMib(Role role) {
    return memoryMib / (holdsPartitions(role) ? 4 : 10);
  }

  int heapMib(Role role) {
    return memoryMib * 9 / 10 - tablesMib(role);
  }

  private static boolean holdsPartitions(Role role) {
    return role == Role.STORE || role == Role.COLLECTOR;
  }
}
