package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.backup.Import;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.message.LedgerCalls;
import winnow.simulator.Rest;
import winnow.simulator.Trace;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.workload.Exporter;
import winnow.store.BulkCalls;
import winnow.transfer.Loading;
import winnow.transfer.TransferClient;
import winnow.world.World;

/** A restore's first id, against the ids that a simulated cluster gave after its backup. */
class IdsAfterRestoreTest {
  private final World world = new World(1);
  private final Fleet fleet =
      new Fleet(
          world,
          new Layout(3, 0, 3, 3, 2, 4, 2_000, CollectorTuning.STANDARD),
          new Trace(world, null));
  private final Client client = new Client(fleet);
  private final Rest rest = new Rest(fleet, client);
  private final TransferClient transferClient = Exporter.visitor(fleet);

  @Test
  void aRestoreGoesOnAboveTheIdsGivenAfterALaterRestartOfTheLedger() {
    LedgerCalls.Newest backup = backUpAfter30Days();
    stopTheLedgerFor(Duration.ofHours(1));

    assertThat(allocate()).isLessThan(firstIdAfterRestoring(backup.idOnTheLine(), backup));
  }

  @Test
  void soDoesOneFromAnEarlierReleaseWhichKeptTheNextId() {
    LedgerCalls.Newest backup = backUpAfter30Days();
    stopTheLedgerFor(Duration.ofHours(1));

    assertThat(allocate()).isLessThan(firstIdAfterRestoring(backup.nextId(), backup));
  }

  @Test
  void soDoesOneOfADatabaseWithHighIds() {
    world.call(
        transferClient.loop(),
        () -> {
          Loading load = Loading.begin(transferClient, 1, 0);
          load.send(transferClient, 0, List.of(new BulkCalls.Item(0, new long[0], new byte[0])));
          load.finish(transferClient, 1, 3L << 60, new IdSet(), "imported");
          return true;
        });
    LedgerCalls.Newest backup = backUpAfter30Days();
    stopTheLedgerFor(Duration.ofHours(1));

    assertThat(allocate()).isLessThan(firstIdAfterRestoring(backup.idOnTheLine(), backup));
  }

  @Test
  void twoRestoresWithTheClockBehindTheBackupGoOnInDifferentPlaces() {
    long tid = 1_800_000_000_000_000L;

    assertThat(IdLine.afterRestore(100, tid, tid + 1, world.random()))
        .isNotCloseTo(IdLine.afterRestore(100, tid, tid + 1, world.random()), within(1L << 32));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-ledger-gives-ids-again.md",
      withExceptions = AssertionError.class)
  void twoRestoresWhoseClocksShowTheSameTimeGoOnInDifferentPlaces() {
    long tid = 1_800_000_000_000_000L;
    long now = tid + 3_600_000_000L;

    assertThat(IdLine.afterRestore(100, tid, now, world.random()))
        .isNotCloseTo(
            IdLine.afterRestore(100, tid, now + 500_000, world.random()), within(1L << 30));
  }

  /** The ledger does not restart in that time, so its next id falls behind its line. */
  private LedgerCalls.Newest backUpAfter30Days() {
    allocate();
    fleet.nodes(Role.LEDGER).forEach(it -> it.machine().jumpClock(Duration.ofDays(30).toMillis()));
    allocate();
    return newest();
  }

  private long firstIdAfterRestoring(long nextId, LedgerCalls.Newest backup) {
    return Import.idAfterRestore(nextId, backup.position(), newest().position());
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
    return world.call(
        transferClient.loop(), () -> transferClient.askLedger(new LedgerCalls.GetNewest()));
  }
}
