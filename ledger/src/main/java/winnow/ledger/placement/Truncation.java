package winnow.ledger.placement;

import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord.Cut;
import winnow.model.message.Heartbeat;

/**
 * How far the log may be cut. Two fsynced copies of every partition are the rule. Beyond it, the
 * cut waits for any other copy that could still catch up from the log, which is cheaper than
 * copying.
 *
 * @param ageMs how long ago the log passed a position, on its own clock
 * @param shortOfSpace whether some ledger member's disk is about to fill. Only the rule then holds
 *     the cut back, and an index that is far behind is given up, since it can be built again
 */
public record Truncation(
    Topology topology,
    NodeReports roster,
    LongUnaryOperator ageMs,
    boolean shortOfSpace,
    LogPatience patience) {
  private static final int SAFE_COPIES = 2;

  /** For an index that is this near the stores, the log is kept whole. */
  private static final long NEAR_MS = 60_000;

  /** How far an index copy that is up, or being made, may hold the log back. */
  private static final long MAX_INDEX_PIN_MS = 3_600_000;

  /** The same for a store. Its part of the log has bodies, which must be erased in ten minutes. */
  private static final long MAX_STORE_PIN_MS = 420_000;

  /** A standby has no index, so its log waits for none. */
  public Cut next(Cut last, boolean isStandby) {
    long stores = advance(last.stores(), Role.STORE);
    long index = isStandby ? stores : advance(last.index(), Role.COLLECTOR);
    boolean indexIsNear = spanMs(index, stores) < NEAR_MS;
    if (indexIsNear && !shortOfSpace) {
      // Cutting past the index means archiving, which is wasted on an index that is nearly there.
      stores = Math.max(last.stores(), Math.min(stores, index));
    } else if (!indexIsNear && shortOfSpace) {
      index = stores;
    }
    return new Cut(stores, Math.min(index, stores));
  }

  private long spanMs(long from, long to) {
    return ageMs.applyAsLong(from) - ageMs.applyAsLong(to);
  }

  private boolean mayPin(Role role, long needs, long safe) {
    return role == Role.STORE
        ? spanMs(needs, safe) < MAX_STORE_PIN_MS
        : needs == 0 || spanMs(needs, safe) < MAX_INDEX_PIN_MS;
  }

  private long advance(long last, Role role) {
    long cut = Long.MAX_VALUE;
    for (int partition = 0; partition < topology.partitions(); partition++) {
      List<Topology.Node> copies = topology.copies(role, partition);
      long[] durable =
          roster.serving(topology, role, partition).stream()
              .mapToLong(Heartbeat.Progress::durable)
              .sorted()
              .toArray();
      int needed = Math.clamp(copies.size(), 1, SAFE_COPIES);
      if (durable.length < needed) {
        return last;
      }
      long safe = durable[durable.length - needed];
      cut = Math.min(cut, safe);
      for (Topology.Node copy : copies) {
        Heartbeat.Progress progress = roster.progress(copy.member().name(), partition);
        long needs = progress == null ? last : progress.durable();
        // When all are down, the cut would gain a second or two by leaving the slowest behind.
        boolean awaited =
            roster.absentMs(copy.member().name()) < patience.forRole(role)
                || (progress != null && spanMs(needs, safe) < patience.forRole(role));
        if (!shortOfSpace && awaited && needs >= last && mayPin(role, needs, safe)) {
          cut = Math.min(cut, needs);
        }
      }
    }
    return Math.max(last, cut);
  }
}
