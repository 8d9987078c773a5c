package winnow.model;

import java.util.List;
import java.util.stream.Stream;
import winnow.model.message.Heartbeat;

/**
 * When a silent node is given up, and which ones have been. Times are on the log's clock.
 *
 * @param setAfterMs what an operator has set, or 0 for the default
 * @param gone nodes that were given up without a drain, until they return or are forgotten
 */
public record Repairs(long setAfterMs, List<Maintenance> maintenance, List<Gone> gone) {
  public static final Repairs STANDARD = new Repairs(0, List.of(), List.of());

  /** No node of this rack is given up until then. */
  public record Maintenance(String rack, long untilMs) {}

  /** A node that fell silent at that time. Its disk still has whatever has been erased since. */
  public record Gone(Member member, long sinceMs) {
    public boolean mayHoldBodies() {
      return member.role() == Role.STORE || member.role() == Role.LEDGER;
    }
  }

  public long afterMs() {
    return setAfterMs == 0 ? Heartbeat.DEAD_MS : setAfterMs;
  }

  /** Whether a node that has been silent or useless for so long is to be replaced. */
  public boolean givesUp(Member node, long forMs, long clockMs) {
    return forMs >= afterMs()
        && maintenance.stream()
            .noneMatch(it -> it.rack().equals(node.rack()) && clockMs < it.untilMs());
  }

  public Repairs after(long millis) {
    return new Repairs(millis, maintenance, gone);
  }

  /** A time that has passed ends the rack's maintenance. */
  public Repairs maintaining(String rack, long untilMs, long clockMs) {
    Stream<Maintenance> others = maintenance.stream().filter(it -> !it.rack().equals(rack));
    return new Repairs(
        setAfterMs,
        Stream.concat(others, Stream.of(new Maintenance(rack, untilMs)))
            .filter(it -> clockMs < it.untilMs())
            .toList(),
        gone);
  }

  public Repairs withGone(List<Gone> nodes) {
    return new Repairs(setAfterMs, maintenance, nodes);
  }
}
