package winnow.ledger.leader.status;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;

/**
 * How far the running stores have erased the bodies of reclaimed objects and expired versions. A
 * copy that cannot say stays where it last was, also while its store is down, or else where the
 * leader first heard of it.
 */
final class StoreErasure {
  /** Stands for all the partitions that have left a node and are not deleted yet. */
  private static final int MOVED_AWAY = -1;

  /** Stands for the files that a node found when it started, and cannot speak for yet. */
  private static final int FOUND_AT_START = -2;

  private record Copy(String node, int partition) {}

  private record Erased(long throughMs, String obstacle) {}

  private final LedgerState state;
  private final NodeReports roster;
  private final LongBinaryOperator broughtForward;
  private Map<Copy, Erased> copies = Map.of();

  /** The log's clock since which a running store has been unable to date a copy. */
  private final Map<Copy, Long> undatedSinceMs = new HashMap<>();

  /** {@code broughtForward} tells where a copy is now, from when it reported and where it was. */
  StoreErasure(LedgerState state, NodeReports roster, LongBinaryOperator broughtForward) {
    this.state = state;
    this.broughtForward = broughtForward;
    this.roster = roster;
  }

  /**
   * Takes in the newest heartbeats. Returns the log's clock that the slowest copy has reached.
   *
   * @param unheardMs where a copy may be that has not said
   * @param undatedFromMs since when a copy counts as undated that is first found so now
   */
  long observe(long unheardMs, long undatedFromMs) {
    Map<Copy, Erased> heard = new HashMap<>();
    Set<Copy> dated = new HashSet<>();
    for (Heartbeat node : roster.up()) {
      if (node.member().role() != Role.STORE) {
        continue;
      }
      for (Heartbeat.Progress progress : node.replicas()) {
        Copy copy = new Copy(node.member().name(), progress.partition());
        heard.put(copy, new Erased(erasedMs(copy, progress, unheardMs), obstacle(node, progress)));
        if (progress.upkeep().erasedMs() != Upkeep.UNKNOWN) {
          dated.add(copy);
        }
      }
      if (node.counters().stream()
          .anyMatch(it -> it.name().equals(Upkeep.PARTITIONS_TO_DELETE) && it.value() > 0)) {
        Copy copy = new Copy(node.member().name(), MOVED_AWAY);
        heard.put(
            copy,
            new Erased(
                lastKnownMs(copy, unheardMs), "keeps a partition until its new copies are sound"));
      }
      if (node.oldFilesMs() != Upkeep.UNKNOWN) {
        heard.put(
            new Copy(node.member().name(), FOUND_AT_START),
            new Erased(node.oldFilesMs(), "has files from before its start"));
      }
    }
    addUnreported(heard, unheardMs);
    copies = heard;
    Set<Copy> undated =
        Sets.filter(Sets.difference(heard.keySet(), dated), copy -> roster.isUp(copy.node()));
    undatedSinceMs.keySet().retainAll(undated);
    undated.forEach(copy -> undatedSinceMs.putIfAbsent(copy, undatedFromMs));
    return ofRunningStores()
        .mapToLong(copy -> copy.getValue().throughMs())
        .reduce(unheardMs, Math::min);
  }

  /** Since when a running store has had files that it cannot speak for, as last observed. */
  long undatedSinceMs(long atLatestMs) {
    return undatedSinceMs.values().stream().reduce(atLatestMs, Math::min);
  }

  /** A store that comes back is running for some time before it has opened its copies. */
  private void addUnreported(Map<Copy, Erased> heard, long unheardMs) {
    Topology topology = state.topology();
    for (int partition = 0; partition < topology.partitions(); partition++) {
      for (Topology.Node node : topology.copies(Role.STORE, partition)) {
        heard.computeIfAbsent(
            new Copy(node.member().name(), partition),
            copy -> {
              long lastHeardMs = state.clockMs() - roster.absentMs(copy.node());
              return new Erased(
                  lastKnownMs(copy, Math.min(unheardMs, lastHeardMs)),
                  "has yet to open a partition");
            });
      }
    }
  }

  private Stream<Map.Entry<Copy, Erased>> ofRunningStores() {
    return copies.entrySet().stream().filter(copy -> roster.isUp(copy.getKey().node()));
  }

  /** By name, how far each running node was when last observed. It may have no copy at all. */
  Map<String, Long> byStore() {
    Map<String, Long> erasedMs = new HashMap<>();
    roster.up().forEach(node -> erasedMs.put(node.member().name(), state.clockMs()));
    ofRunningStores()
        .forEach(
            copy -> erasedMs.merge(copy.getKey().node(), copy.getValue().throughMs(), Math::min));
    return erasedMs;
  }

  /** Each store whose place on the log's clock is late, with the reason. */
  Stream<String> behind(LongPredicate isLate) {
    return ofRunningStores()
        .filter(copy -> isLate.test(copy.getValue().throughMs()))
        .map(copy -> copy.getKey().node() + " " + copy.getValue().obstacle())
        .distinct()
        .sorted();
  }

  private long erasedMs(Copy copy, Heartbeat.Progress progress, long unheardMs) {
    long erasedMs = progress.upkeep().erasedMs();
    if (erasedMs == Upkeep.UNKNOWN) {
      return lastKnownMs(copy, unheardMs);
    }
    if (erasedMs == Upkeep.NOTHING_TO_ERASE) {
      return state.clockMs();
    }
    return broughtForward.applyAsLong(progress.clockMs(), erasedMs);
  }

  private long lastKnownMs(Copy copy, long unheardMs) {
    Erased last = copies.get(copy);
    return last == null ? unheardMs : last.throughMs();
  }

  private static String obstacle(Heartbeat node, Heartbeat.Progress progress) {
    if (node.counter(Upkeep.COPIES_KEEPING_VERSIONS) > 0) {
      return "keeps versions for an undo";
    }
    return progress.upkeep().erasedMs() == Upkeep.UNKNOWN
        ? "is copying a partition or clearing older files"
        : "has work left";
  }
}
