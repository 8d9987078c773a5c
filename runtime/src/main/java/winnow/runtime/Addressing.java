package winnow.runtime;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.Lineage;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;

/**
 * Says on each request whom it is for, and refuses those that are for someone else. An address
 * proves nothing: another node, or another database with the same secret, may have taken it over.
 * Thread-safe.
 */
public final class Addressing {
  /**
   * What travels with a request. Whatever a node does not know yet is zero or empty.
   *
   * @param database the TID at which the caller's database was founded
   * @param epoch the first TID after the newest forced recovery that the caller knows of
   * @param ledgerMembers how many members the caller believes that the ledger has
   * @param node the name that the caller's topology gives to the address
   * @param term the newest in the caller's topology
   * @param version of that topology
   */
  public record Envelope(
      long database, long epoch, int ledgerMembers, String node, Lineage.Term term, long version) {}

  /** Throws {@link Unavailable} if caller and callee may be in different histories of the log. */
  public interface Guard {
    void check(Envelope envelope, Request<?> request);
  }

  private final Map<Integer, Guard> guardsByPartition = new ConcurrentHashMap<>();
  private final Map<Class<?>, Guard> guardsByType = new ConcurrentHashMap<>();
  private final ClusterVersion clusterVersion = new ClusterVersion();
  private volatile @Nullable Topology known;
  private volatile String name = "";
  private volatile int ledgerMembers;
  private volatile boolean ignoresCount;
  private volatile long database;
  private volatile @Nullable Envelope callerWithMoreMembers;
  private volatile Map<String, String> namesByAddress = Map.of();

  /** The addresses of the nodes that are no ledger nodes. */
  private volatile Set<String> ofOtherRoles = Set.of();

  public void introduce(String ownName, int members) {
    name = ownName;
    ledgerMembers = members;
  }

  /**
   * A ledger node that is not a proven founder must be able to ask and be asked under any list, so
   * it neither states a number of members nor checks one.
   */
  public void ignoreMemberCount(boolean ignore) {
    ignoresCount = ignore;
  }

  /** The number that this node was started with holds only until the members begin to change. */
  private int countOfFounders() {
    Topology topology = known;
    return ignoresCount || (topology != null && !topology.ledger().areFounders())
        ? 0
        : ledgerMembers;
  }

  /**
   * So a founder that leads by itself on an old disk refuses all who know better. If it has handed
   * over to one other member, it is counted beside that one.
   */
  private int statedCount(Topology topology, String callee) {
    List<String> members = topology.ledger().members();
    if (members.isEmpty()) {
      return countOfFounders();
    }
    if (members.size() == 1 && !members.contains(callee) && !ofOtherRoles.contains(callee)) {
      return 2;
    }
    return ignoresCount ? 0 : members.size();
  }

  /**
   * Whether several founders were restored, and the caller is still in the history that they lost.
   * It counts the members of that history until it gets their topology.
   */
  private boolean outlivedARestore(Envelope caller) {
    Topology topology = known;
    return ledgerMembers > 1
        && topology != null
        && topology.contradicts(new Position(caller.version(), caller.term().id()));
  }

  public void join(long founded) {
    database = founded;
  }

  /** The TID at which this node's database was founded, or 0 while it has none. */
  public long database() {
    return database;
  }

  /** For a node that was given one ledger member: the newest caller whose topology has more. */
  public Optional<Envelope> callerWithMoreMembers() {
    return Optional.ofNullable(callerWithMoreMembers);
  }

  public ClusterVersion clusterVersion() {
    return clusterVersion;
  }

  /** Only nodes that hold partitions are called by name. A ledger member is known by its place. */
  public void learn(Topology topology) {
    clusterVersion.learn(topology.clusterVersion());
    Map<String, String> names = new HashMap<>();
    Map<String, String> namesUp = new HashMap<>();
    Set<String> others = new HashSet<>();
    for (Topology.Node node : topology.nodes()) {
      Member member = node.member();
      if (member.role() != Role.LEDGER) {
        others.add(member.address());
      }
      if (member.role() == Role.STORE || member.role() == Role.COLLECTOR) {
        names.putIfAbsent(member.address(), member.name());
        if (node.up()) {
          // One of the two is dead, and the other must not answer for it. No node has this name.
          namesUp.merge(member.address(), member.name(), (one, other) -> one + " or " + other);
        }
      }
    }
    names.putAll(namesUp);
    database = topology.founded();
    ofOtherRoles = others;
    known = topology;
    namesByAddress = names;
  }

  /** Guards every request for the partition. The guard runs on the loop that answers. */
  public Network.Binding guard(int partition, Guard guard) {
    guardsByPartition.put(partition, guard);
    return () -> guardsByPartition.remove(partition, guard);
  }

  /** Guards every request of this type that is for the node as a whole. */
  public void guard(Class<? extends Request<?>> type, Guard guard) {
    guardsByType.put(type, guard);
  }

  public Envelope envelopeFor(String address, Request<?> request) {
    String node =
        request.partition() == Request.NODE ? "" : namesByAddress.getOrDefault(address, "");
    Topology topology = known;
    return topology == null
        ? new Envelope(database, 0, countOfFounders(), node, Lineage.Term.NONE, 0)
        : new Envelope(
            database,
            topology.epoch(),
            statedCount(topology, address),
            node,
            topology.lineage().newest(),
            topology.version());
  }

  /**
   * Runs the handler if the request is for this node. A handler may wait, and the node may join a
   * database or another history meanwhile, so the request is checked again when it is answered.
   */
  public <R> R answer(Envelope envelope, Request<?> request, Supplier<R> handler) {
    check(envelope, request);
    R reply = handler.get();
    check(envelope, request);
    return reply;
  }

  /** Throws {@link Unavailable} unless the request is for this node. */
  private void check(Envelope envelope, Request<?> request) {
    if (differ(envelope.database(), database)) {
      throw new Unavailable(
          ("%s belongs to the database founded at TID %d, and its caller to one founded at %d. If the"
                  + " ledger's members were started with empty folders, put their own folders back")
              .formatted(name, database, envelope.database()));
    }
    if (ledgerMembers == 1
        && envelope.ledgerMembers() > 1
        && envelope.version() > callerWithMoreMembers().map(Envelope::version).orElse(0L)) {
      callerWithMoreMembers = envelope;
    }
    if (differ(envelope.ledgerMembers(), countOfFounders()) && !outlivedARestore(envelope)) {
      throw new Unavailable(
          "%s was given a list of %d ledger members, and its caller one of %d; correct --ledgers"
              .formatted(name, ledgerMembers, envelope.ledgerMembers()));
    }
    if (!envelope.node().isEmpty() && !envelope.node().equals(name)) {
      throw new Unavailable("this is " + name + ", and not " + envelope.node());
    }
    // Until it hears of a forced recovery, a copy may hold commits that were given up.
    Topology topology = known;
    if (request.partition() != Request.NODE
        && envelope.epoch() > (topology == null ? 0 : topology.epoch())) {
      throw new Unavailable(name + " has not yet heard of the ledger's forced recovery");
    }
    Guard guard =
        request.partition() == Request.NODE
            ? guardsByType.get(request.getClass())
            : guardsByPartition.get(request.partition());
    if (guard != null && envelope.version() != 0) {
      guard.check(envelope, request);
    }
  }

  /** Whether both values are known, and are not the same. */
  public static boolean differ(long theirs, long own) {
    return theirs != 0 && own != 0 && theirs != own;
  }
}
