package winnow.database.ledger.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import winnow.database.placement.Roster;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;

/**
 * How far the running stores have erased the bodies of reclaimed objects and expired versions. A
 * copy that cannot say stays where it last was, or else where the leader first heard of it.
 */
final class StoreErasure {
  /** Stands for all the partitions that have left a node and are not deleted yet. */
  private static final int MOVED_AWAY = -1;

  private record Copy(String node, int partition) {}

  private record Erased(long throughMs, String obstacle) {}

  private final Roster roster;
  private Map<Copy, Erased> copies = Map.of();

  StoreErasure(Roster roster) {
    this.roster = roster;
  }

  /**
   * Takes in the newest heartbeats. Returns the log's clock that the slowest copy has reached.
   *
   * @param unheardMs where a copy may be that has not said
   */
  long observe(long clockMs, long unheardMs) {
    Map<Copy, Erased> heard = new HashMap<>();
    for (Heartbeat node : roster.up()) {
      if (node.member().role() != Role.STORE) {
        continue;
      }
      for (Heartbeat.Progress progress : node.replicas()) {
        Copy copy = new Copy(node.member().name(), progress.partition());
        heard.put(
            copy, new Erased(erasedMs(copy, progress, clockMs, unheardMs), obstacle(progress)));
      }
      if (node.counters().stream()
          .anyMatch(it -> it.name().equals(Upkeep.PARTITIONS_TO_DELETE) && it.value() > 0)) {
        Copy copy = new Copy(node.member().name(), MOVED_AWAY);
        heard.put(
            copy,
            new Erased(
                lastKnownMs(copy, unheardMs), "keeps a partition until its new copies are sound"));
      }
    }
    copies = heard;
    return heard.values().stream().mapToLong(Erased::throughMs).reduce(unheardMs, Math::min);
  }

  /** Each store that has not erased all that died before this time, with the reason. */
  Stream<String> behind(long clockMs) {
    return copies.entrySet().stream()
        .filter(copy -> copy.getValue().throughMs() < clockMs)
        .map(copy -> copy.getKey().node() + " " + copy.getValue().obstacle())
        .distinct()
        .sorted();
  }

  private long erasedMs(Copy copy, Heartbeat.Progress progress, long clockMs, long unheardMs) {
    long erasedMs = progress.upkeep().erasedMs();
    if (erasedMs == Upkeep.UNKNOWN) {
      return lastKnownMs(copy, unheardMs);
    }
    long reportAgeMs = clockMs - progress.clockMs();
    return reportAgeMs <= Lags.REPORT_AGE_MS ? erasedMs + reportAgeMs : erasedMs;
  }

  private long lastKnownMs(Copy copy, long unheardMs) {
    Erased last = copies.get(copy);
    return last == null ? unheardMs : last.throughMs();
  }

  private static String obstacle(Heartbeat.Progress progress) {

    return progress.upkeep().erasedMs() == Upkeep.UNKNOWN
        ? "is copying a partition or clearing older files"
        : "has work left";
  }
}
