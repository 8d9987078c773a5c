package winnow.replica.routing;

import java.util.List;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Topology;
import winnow.model.TopologyChange;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What nodes ask in order to find each other. */
public final class RoutingCalls {
  /** How long a long poll is held when there is nothing to tell. */
  public static final long HOLD_MS = 1_000;

  private RoutingCalls() {}

  /** A ledger member answers as soon as it leads, and is unavailable if it does not in time. */
  @RequestId(value = 0xeaf572118fa3c630L, cost = Cost.PROMPT)
  public record AwaitLeading() implements Request<Request.Done> {}

  /** Ledger members and relays answer as soon as they know a topology newer than this one. */
  @RequestId(value = 0x02afea575f38d3f0L, cost = Cost.PROMPT)
  public record AwaitTopology(long version) implements Request<Topology> {}

  /** The same, for one that has the topology of this position. The answer is usually small. */
  @RequestId(value = 0x91c5e7a3d04b6f28L, cost = Cost.PROMPT)
  public record AwaitChange(Position known) implements Request<TopologyChange> {}

  /** Asks a node who it is. */
  @RequestId(value = 0x6ea543fda15a42a2L, cost = Cost.PROMPT)
  public record Identify() implements Request<Member> {}

  /** Asks any node which members its topology gives the ledger. */
  @Dispensable
  @RequestId(value = 0xa7d5c03e81f9264bL, cost = Cost.PROMPT)
  public record GetMembers() implements Request<KnownLedger> {}

  /** {@code members} is empty unless the node has heard of a change since it started. */
  public record KnownLedger(List<String> members, Position position) {}

  /** Asks the ledger's leader among how many it leads. A topology does not count the founders. */
  @Dispensable
  @RequestId(value = 0x4be19c7a52d0f836L, cost = Cost.PROMPT)
  public record GetElection() implements Request<Election> {}

  /** {@code term} is the id that the leader's topologies have. */
  public record Election(long term, int members) {}

  /** Asks a node how far its copy got, whether or not it serves. */
  @RequestId(value = 0xdeb06d56a5be07f1L, cost = Cost.PROMPT)
  public record Locate(int partition) implements Request<Location> {}

  public record Location(Position position) {}

  /** Asks a copy how it is doing. Only one that is serving answers. */
  @RequestId(value = 0xb4f669151cf41f66L, cost = Cost.PROMPT)
  public record Probe(int partition) implements Request<Standing> {}

  /** Asks a copy that serves which others do on the same loop, and in the same history. */
  @RequestId(value = 0x3d7f20b9c6e1845aL, cost = Cost.PROMPT)
  public record ProbeLane(int partition) implements Request<Serving> {}

  /** {@code partitions} includes the one that was asked. */
  public record Serving(String address, int asked, int[] partitions) {}

  /**
   * A copy's condition.
   *
   * @param clockMs the log's clock there. It stands still while the copy's calls to the ledger
   *     fail, so that another copy takes over its sweeps
   * @param keepingUp false if a request for a recent position would have to wait for long
   * @param damaged whether it has met damage that no peer could repair
   * @param unchecked whether it has yet to check and repair its bodies
   * @param bytes about what a new copy would take, or 0 if it cannot tell
   * @param slow whether its machine is slow or it stays behind, so that others should lead first
   */
  public record Standing(
      long position,
      long clockMs,
      boolean keepingUp,
      boolean damaged,
      boolean unchecked,
      long bytes,
      @Since(5) boolean slow) {}
}
