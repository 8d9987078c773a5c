package winnow.ledger.leader.commit;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.placement.NodeReports;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.Heartbeat;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.ListEdits;

/**
 * Keeps commits from using up the disk of a store or a ledger member.
 *
 * <p>A full disk takes no commit that grows. Those that do not still take space, since what they
 * replace stays for a window. So each kind of commit must leave a part of the reserve, and may take
 * only half of what is above that: large commits stop long before small ones do. What has been
 * admitted counts against a node until it reports that as durable.
 *
 * <p>A store that lacks room stops only the commits that write one of its partitions.
 *
 * <p>That count reaches back a minute, and no further than the start of the term. Nobody knows what
 * an older copy has yet to write, so a partition takes commits only while it has a newer one.
 */
final class DiskRoom {
  /** The room that a transaction at every limit may take. */
  static final long LARGEST_TRANSACTION_BYTES =
      Api.MAX_TRANSACTION_BYTES
          + (long) Api.MAX_TRANSACTION_WRITES * HeaderPage.MAX_ROW_BYTES
          + ListEdits.mostDiskBytes(Api.MAX_REPLACED_REFS);

  /** A minute of heartbeats. */
  private static final int MOST_MARKS = 240;

  /** So much is admitted before the stores that were up have reported to a new leader. */
  private static final long FIRST_BYTES_OF_A_TERM = 128 << 10;

  /** A commit's kind says how much of the reserve it must leave. */
  private enum Kind {
    GROWS(2),
    LINKS(4),
    SHRINKS(8),
    RESCUES(16);

    final int parts;

    Kind(int parts) {
      this.parts = parts;
    }

    static Kind of(Propose proposal) {
      if (proposal.rescues()) {
        return RESCUES;
      }
      return proposal.grows() ? GROWS : proposal.linked().length > 0 ? LINKS : SHRINKS;
    }
  }

  /**
   * One node's disk.
   *
   * @param usedUpAt what {@link #admitted} will be when nothing is left, not even the reserve
   */
  private record Limit(Heartbeat node, long usedUpAt, long reserve) {
    long until(Kind kind) {
      return usedUpAt - reserve / kind.parts;
    }
  }

  /** What {@link #admitted} was when the log ended at each TID. */
  private final NavigableMap<Long, Long> marks = new TreeMap<>();

  private final List<Limit> limits = new ArrayList<>();

  /** For each kind, the first limit that it would meet. Most commits need look at no other. */
  private final Map<Kind, Limit> tightest = new EnumMap<>(Kind.class);

  private final EditedLists lists = new EditedLists();

  /** The size of the lists that each prepared transaction edits. */
  private final Map<RequestKey, Long> preparedLists = new HashMap<>();

  private final Multiset<RequestKey> unmeasuredEdits = HashMultiset.create();

  /** The partitions of which no store's copy is new enough for its room to be known. */
  private final BitSet uncounted = new BitSet();

  private Topology topology = Topology.unplaced(0, 0);
  private long admitted;

  /** How much of {@link #admitted} every node has reported as durable. */
  private long everywhere;

  /** What prepared transactions will take when they finish. */
  private long reserved;

  private List<Heartbeat> fullNodes = List.of();

  /** Takes the heartbeats of the nodes that are up, and the newest TID given. */
  void observe(List<Heartbeat> up, Topology placed, long lastCommit, long newest) {
    if (marks.isEmpty()) {
      marks.put(lastCommit, admitted);
    }
    topology = placed;
    for (int partition = 0; partition < topology.partitions(); partition++) {
      uncounted.set(partition, topology.placement(Role.STORE).get(partition).length > 0);
    }
    marks.put(newest, admitted);
    if (marks.size() > MOST_MARKS) {
      marks.pollFirstEntry();
    }
    limits.clear();
    tightest.clear();
    everywhere = admitted;
    List<Heartbeat> holders = up.stream().filter(Heartbeat::storesCommits).toList();
    fullNodes = holders.stream().filter(Heartbeat::full).toList();
    holders.stream().filter(node -> !NodeReports.isExhausted(node)).forEach(this::note);
    holders.stream()
        .filter(node -> NodeReports.isExhausted(node) && isNeeded(node))
        .forEach(this::note);
    lists.durableBefore(everywhere);
  }

  boolean hasFullNode() {
    return !fullNodes.isEmpty();
  }

  boolean hasObserved() {
    return !marks.isEmpty();
  }

  void admitted(Commit commit) {
    long before = unmeasuredBytes();
    unmeasuredEdits.setCount(commit.request(), 0);
    admitted += before - unmeasuredBytes();
    admitted += bytesOnDisk(commit) + preparedLists.getOrDefault(commit.request(), 0L);
  }

  /** Counts the edited lists of a commit that is about to be admitted. */
  void admitLists(Propose proposal) {
    admitted += lists.admit(proposal, admitted);
  }

  /**
   * After a transaction's {@link #reserve}: counts its record, and learns how wide its lists are.
   */
  void prepared(Propose proposal) {
    admitted += bytesOnDisk(proposal.commit().naming(List.of()));
    unmeasuredEdits.setCount(proposal.commit().request(), 0);
    keepForLists(proposal.commit(), EditedLists.wholeBytes(proposal));
  }

  /** Keeps room for a prepared transaction, until its {@link #release}. */
  void reserve(Commit commit, long listBytes) {
    reserved += bytesOnDisk(commit);
    keepForLists(commit, listBytes);
    long edits = commit.writes().stream().filter(Write::isEdit).count();
    if (listBytes == 0 && edits > 0) {
      unmeasuredEdits.add(
          commit.request(),
          Math.toIntExact(Math.min(edits, Math.ceilDiv(Api.MAX_REPLACED_REFS, Api.MAX_REFS))));
    }
  }

  /**
   * A prepare of release 0.3.0 does not say how wide its lists are, so each counts as the widest.
   */
  private long unmeasuredBytes() {
    return ListEdits.mostDiskBytes((long) unmeasuredEdits.size() * Api.MAX_REFS);
  }

  private void keepForLists(Commit commit, long bytes) {
    reserved += bytes - preparedLists.getOrDefault(commit.request(), 0L);
    preparedLists.put(commit.request(), bytes);
  }

  void release(Commit commit) {
    reserved -= bytesOnDisk(commit) + preparedLists.getOrDefault(commit.request(), 0L);
    preparedLists.remove(commit.request());
    unmeasuredEdits.setCount(commit.request(), 0);
  }

  /** Why there is no room for the commit. */
  Optional<String> objectionTo(Propose proposal) {
    Predicate<Heartbeat> takesIt = takes(proposal.commit());
    if (proposal.grows()) {
      for (Heartbeat node : fullNodes) {
        if (takesIt.test(node)) {
          return Optional.of(
              "the disk of "
                  + node.member().name()
                  + " is full; only commits that detach, re-link or empty objects are taken until space is reclaimed or added");
        }
      }
    }
    return objectionTo(Kind.of(proposal), mostBytes(proposal), takesIt);
  }

  /**
   * A standby reaches the sweep that frees its disk only through all commits before it, so a full
   * disk takes them. They leave the room that detaching needs after a promotion.
   */
  Optional<String> objectionToReplaying(Commit commit) {
    return objectionTo(Kind.LINKS, bytesOnDisk(commit), takes(commit));
  }

  /** A store may have been given a partition that it does not report yet, or the reverse. */
  private Predicate<Heartbeat> takes(Commit commit) {
    Supplier<BitSet> written =
        Suppliers.memoize(() -> WrittenPartitions.of(commit, topology.partitions()));
    return node ->
        node.member().role() != Role.STORE
            || node.replicas().stream().anyMatch(copy -> written.get().get(copy.partition()))
            || written.get().stream().anyMatch(partition -> isPlaced(partition, node));
  }

  private boolean isPlaced(int partition, Heartbeat node) {
    return topology.copies(Role.STORE, partition).stream()
        .anyMatch(holder -> holder.member().name().equals(node.member().name()));
  }

  /** Names a partition that the commit writes, if its room is not known. */
  Optional<String> doubtAbout(Propose proposal) {
    if (uncounted.isEmpty()) {
      return Optional.empty();
    }
    boolean isSmall = admitted + lists.keptBytes() + mostBytes(proposal) <= FIRST_BYTES_OF_A_TERM;
    Stream<Integer> written =
        proposal.commit().isInParts()
            ? uncounted.stream().boxed()
            : proposal.commit().writes().stream().map(write -> topology.partitionOf(write.id()));
    return written
        .filter(uncounted::get)
        .filter(
            it -> !isSmall || topology.copies(Role.STORE, it).stream().noneMatch(Topology.Node::up))
        .findFirst()
        .map(
            partition ->
                "the stores of partition %d are down or behind, so it is not known whether a disk is full"
                    .formatted(partition));
  }

  /** Whether an operator's undo or relink of this size fits. None is smaller than a page. */
  boolean hasRoomForRescue(long bytes) {
    return objectionTo(Kind.RESCUES, Math.max(bytes, HeaderPage.MAX_ROW_BYTES), _ -> true)
        .isEmpty();
  }

  /** Whether every disk would take a commit that adds so much. */
  boolean hasRoomToGrow(long bytes) {
    return objectionTo(Kind.GROWS, bytes, _ -> true).isEmpty();
  }

  static long mostBytes(Propose proposal) {
    return bytesOnDisk(proposal.commit()) + EditedLists.wholeBytes(proposal);
  }

  /**
   * Counts a staged part, or says why there is no room. It may belong to a large delete, so a full
   * disk takes it, but it leaves as much of the reserve as a commit that grows.
   */
  Optional<String> admitPart(long bytes) {
    Optional<String> objection = objectionTo(Kind.GROWS, bytes, _ -> true);
    if (objection.isEmpty()) {
      admitted += bytes;
    }
    return objection;
  }

  private Optional<String> objectionTo(Kind kind, long bytes, Predicate<Heartbeat> takesIt) {
    long needed = admitted + reserved + unmeasuredBytes() + lists.keptBytes() + 2 * bytes;
    Limit first = tightest.get(kind);
    if (first == null || needed <= first.until(kind)) {
      return Optional.empty();
    }
    return limits.stream()
        .filter(limit -> needed > limit.until(kind) && takesIt.test(limit.node()))
        .min(Comparator.comparingLong(limit -> limit.until(kind)))
        .map(
            limit ->
                "the disk of %s is full, or nearly: it has no room for a commit that may take %d bytes until space is reclaimed or added"
                    .formatted(limit.node().member().name(), bytes));
  }

  /** Changing an object writes its whole page of headers again, and only stores know its size. */
  static long bytesOnDisk(Commit commit) {
    long bytes = commit.bytes() + HeaderPage.mostBytesRewrittenBy(commit.writes());
    for (Commit.Part part : commit.parts().named()) {
      bytes += part.diskBytes();
    }
    return bytes;
  }

  private boolean isNeeded(Heartbeat node) {
    return node.member().role() == Role.STORE
        && node.replicas().stream().anyMatch(copy -> uncounted.get(copy.partition()));
  }

  private void note(Heartbeat node) {
    long reserve = node.counter(Heartbeat.DISK_RESERVE_BYTES);
    for (Heartbeat.Progress copy : node.replicas()) {
      if (node.member().role() == Role.STORE
          && copy.serving()
          && (reserve == 0 || copy.position() >= marks.firstKey())) {
        uncounted.clear(copy.partition());
      }
    }
    if (reserve == 0) {
      return;
    }
    long durable =
        node.replicas().stream()
            .filter(Heartbeat.Progress::serving)
            .mapToLong(Heartbeat.Progress::durable)
            .min()
            .orElse(Long.MAX_VALUE);
    Map.Entry<Long, Long> mark = marks.floorEntry(durable);
    long onDisk = (mark == null ? marks.firstEntry() : mark).getValue();
    everywhere = Math.min(everywhere, onDisk);
    long free = node.freeBytes() - (mark == null ? node.counter(Heartbeat.UNSAVED_BYTES) : 0);
    Limit limit = new Limit(node, onDisk + free, reserve);
    limits.add(limit);
    for (Kind kind : Kind.values()) {
      tightest.merge(
          kind, limit, (one, other) -> one.until(kind) <= other.until(kind) ? one : other);
    }
  }
}
