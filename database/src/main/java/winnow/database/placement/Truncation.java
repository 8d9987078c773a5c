package winnow.database.placement;

import java.util.List;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord.Cut;
import winnow.model.message.Heartbeat;

/**
 * How far the log may be cut. Two fsynced copies of every partition are the rule. Beyond it, the
 * cut waits for any other copy that could still catch up from the log, which is cheaper than
 * copying. Distances between TIDs are roughly microseconds; they bear only on that cost.
 */
public final class Truncation {
  private static final int SAFE_COPIES = 2;

  /** How long the log waits for a node that is down, and how much of it is kept for one. */
  private static final long PATIENCE_MS = 60_000;

  /** How far a copy that is up, or being made, may hold the log back. */
  private static final long MAX_PIN_MICROS = 3_600_000_000L;

  private Truncation() {}

  /** With {@code shortOfSpace}, only the rule itself holds the cut back. */
  public static Cut next(Cut last, Topology topology, Roster roster, boolean shortOfSpace) {
    long stores = advance(last.stores(), topology, Role.STORE, roster, shortOfSpace);
    long index = advance(last.index(), topology, Role.COLLECTOR, roster, shortOfSpace);
    // Cutting past the index means archiving, which is wasted on an index that is nearly there.
    if (!shortOfSpace && stores - index < PATIENCE_MS * 1_000) {
      stores = Math.max(last.stores(), Math.min(stores, index));
    }
    return new Cut(stores, Math.min(index, stores));
  }

  private static long advance(
      long last, Topology topology, Role role, Roster roster, boolean shortOfSpace) {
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
            roster.silentMs(copy.member().name()) < PATIENCE_MS
                || (progress != null && safe - needs < PATIENCE_MS * 1_000);
        if (!shortOfSpace
            && awaited
            && needs >= last
            && (needs == 0 || safe - needs < MAX_PIN_MICROS)) {
          cut = Math.min(cut, needs);
        }
      }
    }
    return Math.max(last, cut);
  }
}
