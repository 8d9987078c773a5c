package winnow.runtime;

import java.util.HashMap;
import java.util.Map;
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
   * @param ledgerMembers how many members the caller was told that the ledger has
   * @param node the name that the caller's topology gives to the address
   */
  public record Envelope(long database, long epoch, int ledgerMembers, String node) {}

  private volatile String name = "";
  private volatile int ledgerMembers;
  private volatile long database;
  private volatile long epoch;
  private volatile Map<String, String> namesByAddress = Map.of();

  public void introduce(String ownName, int members) {
    name = ownName;
    ledgerMembers = members;
  }

  public void join(long founded) {
    database = founded;
  }

  /** The TID at which this node's database was founded, or 0 while it has none. */
  public long database() {
    return database;
  }

  /** Only nodes that hold partitions are called by name. A ledger member is known by its place. */
  public void learn(Topology topology) {
    Map<String, String> names = new HashMap<>();
    for (Topology.Node node : topology.nodes()) {
      Role role = node.member().role();
      if ((role == Role.STORE || role == Role.COLLECTOR)
          && (node.up() || !names.containsKey(node.member().address()))) {
        names.put(node.member().address(), node.member().name());
      }
    }
    database = topology.founded();
    epoch = topology.epoch();
    namesByAddress = names;
  }

  public Envelope envelopeFor(String address, Request<?> request) {
    String node =
        request.partition() == Request.NODE ? "" : namesByAddress.getOrDefault(address, "");
    return new Envelope(database, epoch, ledgerMembers, node);
  }

  /** Throws {@link Unavailable} unless the request is for this node. */
  public void check(Envelope envelope, Request<?> request) {
    if (differ(envelope.database(), database)) {
      throw new Unavailable(
          ("%s belongs to the database founded at TID %d, and its caller to one founded at %d. If the"
                  + " ledger's members were started with empty folders, put their own folders back")
              .formatted(name, database, envelope.database()));
    }
    if (differ(envelope.ledgerMembers(), ledgerMembers)) {
      throw new Unavailable(
          "%s was given a list of %d ledger members, and its caller one of %d; correct --ledgers"
              .formatted(name, ledgerMembers, envelope.ledgerMembers()));
    }
    if (!envelope.node().isEmpty() && !envelope.node().equals(name)) {
      throw new Unavailable("this is " + name + ", and not " + envelope.node());
    }
    // Until it hears of a forced recovery, a copy may hold commits that were given up.
    if (envelope.epoch() > epoch && request.partition() != Request.NODE) {
      throw new Unavailable(name + " has not yet heard of the ledger's forced recovery");
    }
  }

  /** Whether both values are known, and are not the same. */
  public static boolean differ(long theirs, long own) {
    return theirs != 0 && own != 0 && theirs != own;
  }
}
