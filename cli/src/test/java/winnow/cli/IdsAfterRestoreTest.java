package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.Limits;
import winnow.database.backup.Courier;
import winnow.model.Role;
import winnow.model.message.LedgerCalls;
import winnow.server.backup.Import;
import winnow.simulator.Rest;
import winnow.simulator.Trace;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.workload.Exporter;
import winnow.world.World;

/** A restore's first id, against the ids that a simulated cluster gave after its backup. */
class IdsAfterRestoreTest {
  private final World world = new World(1);
  private final Fleet fleet =
      new Fleet(
          world, new Layout(3, 0, 3, 3, 2, 4, 2_000, Limits.STANDARD), new Trace(world, null));
  private final Client client = new Client(fleet);
  private final Rest rest = new Rest(fleet, client);
  private final Courier courier = Exporter.visitor(fleet);

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-ledger-gives-ids-again.md",
      withExceptions = AssertionError.class)
  void aRestoreGoesOnAboveTheIdsGivenAfterALaterRestartOfTheLedger() {
    allocate();
    stopTheLedgerFor(Duration.ofDays(30));
    allocate();
    LedgerCalls.Newest backup = newest();
    stopTheLedgerFor(Duration.ofHours(1));
    long given = allocate();

    long first = Import.idAfterRestore(backup.nextId(), backup.position(), newest().position());

    assertThat(first).as("the first id after the restore").isGreaterThan(given);
  }

  private void stopTheLedgerFor(Duration time) {
    for (Node member : fleet.nodes(Role.LEDGER)) {
      member.machine().crash();
      member.machine().jumpClock(time.toMillis());
    }
    fleet.nodes(Role.LEDGER).forEach(Node::start);
  }

  private long allocate() {
    return rest.within("an id", () -> client.insist(() -> client.allocate(1)));
  }

  private LedgerCalls.Newest newest() {
    return world.call(courier.loop(), () -> courier.askLedger(new LedgerCalls.GetNewest()));
  }
}
