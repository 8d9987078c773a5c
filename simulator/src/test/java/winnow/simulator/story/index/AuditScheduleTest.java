package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.audit.AuditTuning;
import winnow.audit.Auditor;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;
import winnow.world.World;

/** A whole cluster would take minutes to live through a day, so a script stands in for it. */
class AuditScheduleTest {
  private static final long HOUR_MS = 3_600_000;

  private final World world = new World(1);
  private final List<Member> collectors = List.of(collector("first"), collector("second"));
  private final List<String> begun = new ArrayList<>();

  @Test
  void theFirstCollectorBeginsAnAuditADayAfterTheLastAndKeepsTrying() {
    for (Member self : collectors) {
      Host host = world.host(self.address());
      Loop loop = host.newLoop("audit");
      loop.execute(
          () ->
              Auditor.start(
                  loop, host.network(loop), new Script(self), self, AuditTuning.STANDARD));
    }

    world.runFor(23 * HOUR_MS);
    assertThat(begun).isEmpty();

    world.runFor(2 * HOUR_MS);
    assertThat(begun).hasSizeGreaterThan(1).containsOnly("first");
  }

  private static Member collector(String name) {
    return new Member(name, Role.COLLECTOR, name, "");
  }

  /** A ledger whose last audit ended as the world began, and that refuses each new marker. */
  private final class Script implements Cluster {
    private final Member asker;

    Script(Member asker) {
      this.asker = asker;
    }

    @Override
    public Topology topology() {
      var nodes =
          collectors.stream().map(member -> new Topology.Node(member, true, false)).toList();
      return new Topology(1, 1, 1, nodes, List.of(), List.of());
    }

    @Override
    @SuppressWarnings("unchecked") // GetNewest is answered by a Newest.
    public <R> R askLedger(Request<R> request, long timeoutMillis) {
      if (request instanceof LedgerCalls.GetNewest) {
        return (R) new LedgerCalls.Newest(1, 1, 1, 1, 1, world.millis(), false, 0, 0, 1);
      }
      begun.add(asker.name());
      throw new Unavailable("not now");
    }

    @Override
    public <R> R askCopy(Role role, Request<R> request, long timeoutMillis) {
      throw new Unavailable("there are no copies");
    }
  }
}
