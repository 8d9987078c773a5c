package winnow.testkit.chaos.record;

import winnow.v1.StatusReply;

/**
 * What the stores hold, all copies together, by a status. {@code disk} is as the file system says.
 */
public record Space(long objects, long bodies, long disk, long allowance) {
  private static final int COPIES = 3;

  /** For a copy's rows and their log. */
  private static final long OVERHEAD = 2 << 20;

  /** A tenth of the reclaimed bytes may stay, since dead bodies share pages with live ones. */
  public static Space of(StatusReply status) {
    return new Space(
        sum(status, "store_objects"),
        sum(status, "store_live_bytes"),
        sum(status, "disk_used_bytes"),
        COPIES * (status.getBytesReclaimed() / 10 + OVERHEAD * status.getPartitions()));
  }

  /** Whether the stores hold these objects, with so many bytes in their bodies, and no others. */
  public boolean holdsOnly(long liveObjects, long liveBytes) {
    return objects == COPIES * liveObjects
        && bodies == COPIES * liveBytes
        && disk <= bodies + allowance;
  }

  private static long sum(StatusReply status, String counter) {
    return status.getNodesList().stream()
        .filter(node -> node.getRole().equals("store"))
        .mapToLong(node -> node.getCountersOrDefault(counter, 0))
        .sum();
  }
}
