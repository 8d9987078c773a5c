package winnow.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import winnow.model.IdSet;

/**
 * The ids that one partition's mark has found for others. A large share goes straight to its store,
 * so the auditor's work does not grow with the graph. A small one is not worth a message of its
 * own.
 */
final class Outbound {
  private static final int SURELY_LARGE_IDS = 512;

  /** About so many requests' worth of ids may wait here. */
  private static final int HELD_REQUESTS = 4;

  /** The auditor may get a reply from every partition at once, and must stay responsive. */
  private static final int REPLIES_A_REQUEST = 8;

  private final Map<Integer, IdSet> shares = new TreeMap<>();
  private final int partitions;
  private final int largeIds;
  private final int replyIds;

  Outbound(int partitions, AuditTuning tuning) {
    this.partitions = partitions;
    largeIds =
        Math.clamp(HELD_REQUESTS * (long) tuning.requestIds() / partitions, 2, SURELY_LARGE_IDS);
    replyIds = Math.ceilDiv(tuning.requestIds(), REPLIES_A_REQUEST);
  }

  void addAll(IdSet ids) {
    ids.byPartition(partitions)
        .forEach((to, share) -> shares.computeIfAbsent(to, _ -> new IdSet()).addAll(share));
  }

  boolean isEmpty() {
    return shares.isEmpty();
  }

  /** The partitions whose shares are large. */
  long[] large() {
    return shares.entrySet().stream()
        .filter(share -> share.getValue().size() >= largeIds)
        .mapToLong(Map.Entry::getKey)
        .toArray();
  }

  IdSet take(int partition) {
    return Objects.requireNonNullElseGet(shares.remove(partition), IdSet::new);
  }

  /** Removes as many small shares as one reply may carry. */
  List<Calls.Frontier> takeSmall() {
    List<Calls.Frontier> taken = new ArrayList<>();
    long room = replyIds;
    for (var each = shares.entrySet().iterator(); room > 0 && each.hasNext(); ) {
      var share = each.next();
      if (share.getValue().size() < largeIds) {
        taken.add(new Calls.Frontier(share.getKey(), share.getValue()));
        room -= share.getValue().size();
        each.remove();
      }
    }
    return taken;
  }
}
