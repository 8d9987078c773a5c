package winnow.consensus.restart;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * What the replicas show of the commits that a forced recovery would give up.
 *
 * @param keptTid where the log that would be kept ends
 * @param newestTid the newest TID that any copy has seen, or {@code keptTid}
 */
public record Losses(long keptTid, long newestTid, Copies stores, Copies index) {
  private static final long TIMEOUT_MS = 10_000;

  /**
   * The copies of one role's partitions.
   *
   * @param ahead how many have applied records that the kept log lacks
   * @param stranded the partitions with no copy that answers and can go on from the kept log
   * @param narrowed the other partitions that have a copy which is not known to be able to go on
   */
  public record Copies(
      int ahead, int silent, List<Integer> stranded, List<Survivors> narrowed, long newestTid) {}

  /**
   * The copies from which a partition's others would be replaced.
   *
   * @param tids by address, the position of each copy that can go on from the kept log
   * @param holders the addresses of all its copies
   */
  public record Survivors(int partition, Map<String, Long> tids, List<String> holders) {}

  /** In a fiber. {@code source} is the ledger member whose log would be kept. */
  public static Losses survey(Network network, String source) {
    byte[] entry = network.call(source, new MemberCalls.GetNewestEntry(), TIMEOUT_MS).await();
    long kept =
        entry.length > 0
            ? Batch.decode(entry).last()
            : network.call(source, new StreamCalls.GetHead(), TIMEOUT_MS).await().position().tid();
    Topology topology = network.call(source, new RoutingCalls.AwaitTopology(0), TIMEOUT_MS).await();
    // The source still serves what lies below a cut that it will apply as soon as it leads.
    LedgerRecord.Cut cut = network.call(source, new MemberCalls.GetNewestCut(), TIMEOUT_MS).await();
    long storesFrom = afterImport(cut, topology).stores();
    Copies stores = probe(network, source, topology, Role.STORE, storesFrom, kept);
    Copies index = probe(network, source, topology, Role.COLLECTOR, cut.index(), kept);
    return new Losses(kept, Math.max(stores.newestTid(), index.newestTid()), stores, index);
  }

  /** Whether both would keep the same log, and the same stores' copies at the same positions. */
  public boolean reliesOnTheSameAs(Losses other) {
    return keptTid == other.keptTid
        && stores.stranded().equals(other.stores.stranded())
        && stores.narrowed().equals(other.stores.narrowed());
  }

  /**
   * The log holds no imported objects, so it is as good as cut for a store that has not seen a
   * finished import begin. The topology counts all TIDs before that beginning as ambiguous.
   */
  public static LedgerRecord.Cut afterImport(LedgerRecord.Cut cut, Topology topology) {
    return new LedgerRecord.Cut(Math.max(cut.stores(), topology.ambiguousBelow()), cut.index());
  }

  /** The last record of a kind in an entry of the log. */
  public static <T> Optional<T> lastIn(byte[] entry, Class<T> kind) {
    return Batch.decode(entry).entries().reversed().stream()
        .map(Entry::record)
        .filter(kind::isInstance)
        .map(kind::cast)
        .findFirst();
  }

  private static Copies probe(
      Network network, String source, Topology topology, Role role, long cut, long kept) {
    List<List<Promise<RoutingCalls.Location>>> probes = new ArrayList<>();
    for (int partition = 0; partition < topology.placement(role).size(); partition++) {
      RoutingCalls.Locate probe = new RoutingCalls.Locate(partition);
      probes.add(
          topology.copies(role, partition).stream()
              .map(node -> network.call(node.member().address(), probe, TIMEOUT_MS))
              .toList());
    }
    int ahead = 0;
    int silent = 0;
    long newest = kept;
    List<Integer> stranded = new ArrayList<>();
    List<Survivors> narrowed = new ArrayList<>();
    Map<Position, Boolean> fed = new HashMap<>();
    for (int partition = 0; partition < probes.size(); partition++) {
      List<String> holders =
          topology.copies(role, partition).stream().map(it -> it.member().address()).toList();
      Map<String, Long> tids = new LinkedHashMap<>();
      for (int i = 0; i < holders.size(); i++) {
        try {
          Position position = probes.get(partition).get(i).await().position();
          newest = Math.max(newest, position.tid());
          if (position.tid() > kept || topology.contradicts(position)) {
            ahead++;
          } else if (position.tid() >= cut
              && fed.computeIfAbsent(position, it -> canFeed(network, source, role, it, kept))) {
            tids.put(holders.get(i), position.tid());
          }
        } catch (Unavailable e) {
          silent++;
        }
      }
      // A copy that does not answer may be ahead as well, so it is no reason to go on.
      if (tids.isEmpty() && !holders.isEmpty()) {
        stranded.add(partition);
      } else if (tids.size() < holders.size()) {
        narrowed.add(new Survivors(partition, tids, holders));
      }
    }
    return new Copies(ahead, silent, stranded, narrowed, newest);
  }

  /** In a fiber: whether the kept log still reaches back to the position. */
  private static boolean canFeed(
      Network network, String source, Role role, Position position, long kept) {
    StreamCalls.Pull pull = new StreamCalls.Pull(role, 0, true, new int[0], List.of(position));
    return position.tid() == kept
        || network.call(source, pull, TIMEOUT_MS).await() instanceof StreamCalls.Records;
  }
}
