package winnow.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;

/**
 * The cluster's nodes and which of them hold each partition.
 *
 * @param founded the TID of the database's first topology, which tells its log from any other
 * @param version the TID of the record that set it
 * @param stores for each partition, positions in {@code nodes}. Empty until enough stores have
 *     joined, and one longer than usual while a copy is being moved
 * @param collectors the same for the index. The first copy that is up runs the partition's sweeps
 * @param gaps oldest first: every forced recovery, and the latest long times without a leader
 * @param lineage the log's latest terms, up to {@code version}
 * @param ambiguousBelow a TID below this may have been given by a lost history, or by the database
 *     that this one was restored from; usually 0
 * @param unheardDrains of nodes that are no longer in {@code nodes}
 * @param outages those of the {@code gaps} in which no node is known to have seen a TID
 * @param clusterVersion the schema version that nodes write, to each other and to their disks
 * @param bodiesHoldIds repeats the declaration, so that stores can note it for a salvage
 * @param ledger the ledger's members, once an operator has changed them
 */
public record Topology(
    long founded,
    long version,
    int partitions,
    List<Node> nodes,
    List<int[]> stores,
    List<int[]> collectors,
    @Since(2) List<Gap> gaps,
    @Since(3) Lineage lineage,
    @Since(3) long ambiguousBelow,
    @Since(3) List<UnheardDrain> unheardDrains,
    @Since(4) List<Gap> outages,
    @Since(4) int clusterVersion,
    @Since(5) boolean bodiesHoldIds,
    @Since(6) Ledger ledger,
    @Since(6) Repairs repairs) {
  private static final int MOST_UNFORCED_GAPS = 32;

  /**
   * Two consecutive TIDs of this log. A copy that stands between them followed another history.
   *
   * @param forced whether an operator gave that history up, by forcing recovery
   */
  public record Gap(long after, long before, boolean forced) {
    boolean has(long tid) {
      return after < tid && tid < before;
    }
  }

  /**
   * A node that was drained and forgotten before it could mark its folder.
   *
   * @param after every topology with a later version has this entry, until the node returns
   */
  public record UnheardDrain(String name, Role role, long after) {
    public boolean isOf(Member member) {
      return name.equals(member.name()) && role == member.role();
    }
  }

  /**
   * Addresses of the ledger's members.
   *
   * @param members empty while they are those that the database was founded with
   * @param wanted empty, unless the leader is to add or remove one
   * @param onceAlone the latest that have been the only member. An old disk of theirs can lead
   */
  public record Ledger(
      List<String> members, List<String> wanted, @Since(7) List<String> onceAlone) {
    public static final Ledger FOUNDERS = new Ledger(List.of(), List.of(), List.of());

    public boolean areFounders() {
      return members.isEmpty() && wanted.isEmpty();
    }
  }

  /** Earlier releases stored no cluster version. */
  public Topology {
    clusterVersion = Math.max(clusterVersion, Codec.BASE_SCHEMA);
  }

  public Topology(
      long founded,
      long version,
      int partitions,
      List<Node> nodes,
      List<int[]> stores,
      List<int[]> collectors) {
    this(
        founded,
        version,
        partitions,
        nodes,
        stores,
        collectors,
        List.of(),
        Lineage.NONE,
        0,
        List.of(),
        List.of(),
        Codec.BASE_SCHEMA,
        false,
        Ledger.FOUNDERS,
        Repairs.STANDARD);
  }

  /** A member and what the ledger last decided about it. */
  public record Node(Member member, boolean up, boolean draining) {}

  public int partitionOf(long id) {
    return Ids.partition(id, partitions);
  }

  /** The copies of every partition for {@code role}, which is STORE or COLLECTOR. */
  public List<int[]> placement(Role role) {
    return role == Role.STORE ? stores : collectors;
  }

  public List<Node> copies(Role role, int partition) {
    return Arrays.stream(placement(role).get(partition)).mapToObj(nodes::get).toList();
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.member().role() == role).toList();
  }

  /** A new database's topology, with no nodes. */
  public static Topology unplaced(long version, int partitions) {
    List<int[]> none = Collections.nCopies(partitions, new int[0]);
    return new Topology(version, version, partitions, List.of(), none, none);
  }

  public Topology withVersion(long tid) {
    return edited(draft -> draft.version = tid);
  }

  public Topology withClusterVersion(int raised) {
    return edited(draft -> draft.clusterVersion = raised);
  }

  public Topology withBodiesHoldingIds() {
    return edited(draft -> draft.bodiesHoldIds = true);
  }

  public Topology withLedger(Ledger next) {
    return edited(draft -> draft.ledger = next);
  }

  public Topology withRepairs(Repairs next) {
    return edited(draft -> draft.repairs = next);
  }

  public Topology withUnheardDrains(List<UnheardDrain> drains) {
    return edited(draft -> draft.unheardDrains = drains);
  }

  public Topology withPlacement(
      List<Node> members, List<int[]> ofStores, List<int[]> ofCollectors) {
    return edited(
        draft -> {
          draft.nodes = members;
          draft.stores = ofStores;
          draft.collectors = ofCollectors;
        });
  }

  public Topology withTerm(Lineage.Term term) {
    return withHistory(gaps, outages, lineage.with(term), ambiguousBelow);
  }

  public Topology withAmbiguityBelow(long tid) {
    return withHistory(gaps, outages, lineage, tid);
  }

  public Topology withGap(Gap gap) {
    List<Gap> all = new ArrayList<>(gaps);
    all.add(gap);
    List<Gap> unforced = all.stream().filter(each -> !each.forced()).toList();
    if (unforced.size() > MOST_UNFORCED_GAPS) {
      all.remove(unforced.getFirst());
    }
    List<Gap> quiet =
        all.stream()
            .filter(each -> outages.contains(each) || (each.equals(gap) && !gap.forced()))
            .toList();
    return withHistory(List.copyOf(all), quiet, lineage, ambiguousBelow);
  }

  /** A lost history gave this TID, so the gap around it was more than an outage. */
  public Topology withLossAt(long tid) {
    List<Gap> quiet = outages.stream().filter(gap -> !gap.has(tid)).toList();
    return withHistory(gaps, quiet, lineage, ambiguousBelow);
  }

  private Topology withHistory(List<Gap> allGaps, List<Gap> quiet, Lineage terms, long ambiguity) {
    return edited(
        draft -> {
          draft.gaps = allGaps;
          draft.outages = quiet;
          draft.lineage = terms;
          draft.ambiguousBelow = ambiguity;
        });
  }

  /** The components that can change. */
  private final class Draft {
    long version = version();
    List<Node> nodes = nodes();
    List<int[]> stores = stores();
    List<int[]> collectors = collectors();
    List<Gap> gaps = gaps();
    Lineage lineage = lineage();
    long ambiguousBelow = ambiguousBelow();
    List<UnheardDrain> unheardDrains = unheardDrains();
    List<Gap> outages = outages();
    int clusterVersion = clusterVersion();
    boolean bodiesHoldIds = bodiesHoldIds();
    Ledger ledger = ledger();
    Repairs repairs = repairs();
  }

  private Topology edited(Consumer<Draft> edit) {
    Draft draft = new Draft();
    edit.accept(draft);
    return new Topology(
        founded,
        draft.version,
        partitions,
        draft.nodes,
        draft.stores,
        draft.collectors,
        draft.gaps,
        draft.lineage,
        draft.ambiguousBelow,
        draft.unheardDrains,
        draft.outages,
        draft.clusterVersion,
        draft.bodiesHoldIds,
        draft.ledger,
        draft.repairs);
  }

  /** The id of the newest term. */
  public long term() {
    return lineage.newest().id();
  }

  /** Where in the log this topology was set. */
  public Position position() {
    return new Position(version, term());
  }

  /** Whether the position is known to be of another history than this topology. */
  public boolean contradicts(Position position) {
    return contradicts(position, version);
  }

  /** The same, for one who knows that no other term has begun up to a TID. */
  public boolean contradicts(Position position, long knownThrough) {
    return skipped(position.tid())
        || lineage.contradicts(position, Math.max(version, knownThrough));
  }

  /** Whether the position is of one of this history's terms, and not past that term's end. */
  public boolean holds(Position position) {
    return lineage.has(position.term()) && !contradicts(position);
  }

  /** Names the history of a TID that this log has passed. */
  public HistoryId historyOf(long tid) {
    return new HistoryId(founded, lineage.termOf(tid));
  }

  /**
   * Whether a client's TID is of another database, or of a history that was lost. A bare number is
   * a time of day, and passes unless a loss is known there. With the TID 0, only the database
   * counts. The topology must have the leader's term.
   */
  public boolean lacks(long tid, HistoryId history) {
    if (history.isNone()) {
      return tid != 0 && doubts(tid) && (tid < ambiguousBelow || !isInOutage(tid));
    }
    if (history.founded() != founded) {
      return true;
    }
    if (lineage.termOf(tid) == 0) {
      // It is older than every term that is remembered, so an outage may hide the term's lost end.
      return lacks(tid, HistoryId.NONE) || (history.term() != 0 && skipped(tid));
    }
    return lineage.contradicts(new Position(tid, history.term()), Long.MAX_VALUE)
        || history.term() == 0;
  }

  public boolean isInOutage(long tid) {
    return outages.stream().anyMatch(gap -> gap.has(tid));
  }

  /** Whether a record's TID that comes with no term, as in a ticket, may be of a lost history. */
  public boolean doubts(long tid) {
    return skipped(tid) || tid < ambiguousBelow || (0 < tid && tid < founded);
  }

  /** Whether this log is known never to have held the TID. */
  public boolean skipped(long tid) {
    return gaps.stream().anyMatch(gap -> gap.has(tid));
  }

  /** Whether the TID is of a history that a forced recovery gave up. */
  public boolean gaveUp(long tid) {
    return gaps.stream().anyMatch(gap -> gap.forced() && gap.has(tid));
  }

  /** The first TID after the newest forced recovery, or 0 if there has been none. */
  public long epoch() {
    return gaps.stream().filter(Gap::forced).mapToLong(Gap::before).max().orElse(0);
  }

  /** Whether the node is the first of its role that is up, which gives it the role's chores. */
  public boolean isFirstUp(Member member) {
    return nodes(member.role()).stream()
        .filter(Node::up)
        .limit(1)
        .anyMatch(node -> node.member().name().equals(member.name()));
  }
}
