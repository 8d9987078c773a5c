package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** The window is the time to undo a detach, and the log must not outgrow its disk meanwhile. */
class OutageStoriesTest {
  private final Story story = new Story();

  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "STORE"})
  void theWindowStandsStillWhileNoRelinkCouldCommit(Role role) {
    story.order(new Order.SetGrace(20_000));
    long x = story.child(ROOT);
    story.unlink(ROOT, x);
    story.fleet.nodes(role).forEach(node -> node.machine().crash());
    story.world.runFor(60_000);
    if (role == Role.STORE) {
      assertThat(story.status().windowStopped()).contains("no store serves");
    }
    story.fleet.nodes(role).forEach(Node::start);
    story.world.runFor(5_000);

    assertThat(story.present(x)).containsExactly(x);
    assertThat(story.status().windowDelayMs()).isBetween(55_000L, 65_000L);
    story.world.runFor(30_000);
    assertThat(story.present(x)).isEmpty();
    assertThat(story.status().windowDelayMs()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE", "LEDGER"})
  void theWindowStandsStillWhileNoGatewayReaches(Role role) {
    Story cut = new Story(1, new Layout(3, 1, 3, 3, 2, 4, 20_000, CollectorTuning.STANDARD));
    long x = cut.child(ROOT);
    cut.unlink(ROOT, x);
    List<String> gateways = cut.fleet.nodes(Role.GATEWAY).stream().map(Node::name).toList();
    cut.world.wires().partition(gateways, cut.fleet.nodes(role).stream().map(Node::name).toList());
    cut.world.runFor(60_000);
    Status during = cut.forge(new Status.Get());
    cut.world.wires().heal();
    cut.world.runFor(5_000);

    assertThat(cut.present(x)).containsExactly(x);
    assertThat(during.windowStopped()).contains("no gateway reaches");
    assertThat(during.healthy()).isFalse();
    cut.world.runFor(30_000);
    assertThat(cut.present(x)).isEmpty();
  }

  @Test
  void requestIdsAreForgottenWhileTheWindowStandsStill() {
    story.child(ROOT);
    story.fleet.nodes(Role.STORE).forEach(node -> node.machine().crash());
    story.world.runFor(300_000);
    assertThat(hasSavedRequestIds("ledger-1")).isTrue();

    story.world.runFor(330_000);

    assertThat(story.status().windowStopped()).contains("no store serves");
    assertThat(hasSavedRequestIds("ledger-2")).isFalse();
  }

  private boolean hasSavedRequestIds(String name) {
    Node member = story.fleet.node(name);
    member.machine().crash();
    MemoryDisk disk = member.machine().disk();
    try (KeyValues table = disk.openKeyValues(disk.tables("ledger").getFirst());
        KeyValueReader.Scan scan = table.scan(Keys.of('r'), Keys.after('r'))) {
      return scan.next();
    } finally {
      member.start();
    }
  }

  @Test
  void theWindowRunsWhileOneGatewayReachesOneCopy() {
    long x = story.child(ROOT);
    story.order(new Order.SetGrace(20_000));
    story.unlink(ROOT, x);
    List<String> gateways = story.fleet.nodes(Role.GATEWAY).stream().map(Node::name).toList();
    List<String> stores = story.fleet.nodes(Role.STORE).stream().map(Node::name).toList();
    story.world.wires().partition(gateways.subList(0, 1), stores);
    story.world.wires().partition(gateways, stores.subList(0, 2));
    story.world.runFor(25_000);
    story.world.wires().heal();

    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void anUploadOutlivesAnOutageOfEveryGateway() {
    story.order(new Order.SetGrace(20_000));
    long upload = story.newId();
    story.commit(draft -> draft.create(upload));
    story.fleet.nodes(Role.GATEWAY).forEach(node -> node.machine().crash());
    story.world.runFor(60_000);
    story.fleet.nodes(Role.GATEWAY).forEach(Node::start);

    assertThat(story.present(upload)).containsExactly(upload);
  }

  @Test
  void aDetachIsUndoneOnAFullDisk() {
    long[] folder = story.folder(100, 1_000);
    story.order(new Order.SetGrace(60_000));
    story.settle();
    leaveFree(story.fleet.nodes(Role.STORE).getFirst(), 2);
    story.world.runFor(2_000);
    story.commit(1_000, draft -> draft.unlink(ROOT, folder[0]));

    story.tryOnce(story.transaction(1_000, draft -> draft.link(ROOT, folder[0])));

    story.world.runFor(90_000);
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void theArchiveGivesWayBeforeTheLedgersDiskFillsAndNoSooner() {
    long x = story.child(ROOT);
    story.settle();
    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().crash());
    story.unlink(ROOT, x);
    LedgerRecord.Cut[] cut = followCut();
    story.world.runFor(120_000);
    assertThat(cut[0].index()).isLessThan(story.oracle.lastCommit());
    assertThat(cut[0].stores()).isGreaterThan(story.oracle.lastCommit());

    Node member = story.fleet.nodes(Role.LEDGER).getFirst();
    long before = member.machine().disk().allocatedBytes("");
    leaveFree(member, 9);
    story.world.runFor(3_000);
    assertThat(member.machine().disk().allocatedBytes("")).isLessThan(before);
    assertThat(cut[0].index()).isGreaterThan(story.oracle.lastCommit());

    member.machine().disk().setTotalBytes(1L << 40);
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    story.settle();
    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void theLogWaitsOnlyAMinuteForANodeThatIsDownThoughAClockWasAhead() {
    story.fleet.nodes().forEach(node -> node.machine().jumpClock(86_400_000));
    story.world.runFor(1_000);
    story.fleet.nodes().forEach(node -> node.machine().jumpClock(-86_400_000));
    story.settle();
    story.fleet.nodes(Role.STORE).getFirst().machine().crash();
    story.child(ROOT);
    LedgerRecord.Cut[] cut = followCut();

    story.world.runFor(90_000);

    assertThat(cut[0].stores()).isGreaterThan(story.oracle.lastCommit());
  }

  @Test
  void aStoreWithAStalledDiskKeepsNoReclaimedBodyInTheLogPastThePromise() {
    story.settle();
    story.world.machine("store-1").setSlowestOffload(86_400_000);
    long orphan = story.child(ROOT);
    long written = story.oracle.lastCommit();
    LedgerRecord.Cut[] cut = followCut();
    story.unlink(ROOT, orphan);

    story.world.runFor(Story.GRACE_MS + 600_000);

    assertThat(cut[0].stores()).as("where the log is cut").isGreaterThanOrEqualTo(written);
  }

  @Test
  void aStoreThatMakesNothingDurableIsNotHealthy() {
    story.settle();
    story.world.machine("store-1").setSlowestOffload(86_400_000);
    story.child(ROOT);

    story.world.runFor(40_000);

    assertThat(story.status().healthy()).isFalse();
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("store-1"));
  }

  @Test
  void theStatusSaysWhenTheLogIsKeptWithItsBodies() {
    List<Node> down = story.fleet.nodes(Role.STORE).subList(0, 2);
    down.forEach(node -> node.machine().crash());
    story.unlink(ROOT, story.child(ROOT));
    story.world.runFor(90_000);

    assertThat(story.status().erasureLagMs()).isGreaterThan(80_000);
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("the ledger's log"));
    down.forEach(Node::start);
    story.world.runFor(60_000);
    assertThat(story.status().erasureLagMs()).isLessThan(10_000);
  }

  private LedgerRecord.Cut[] followCut() {
    LedgerRecord.Cut[] newest = {new LedgerRecord.Cut(0, 0)};
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof LedgerRecord.Cut cut) {
            newest[0] = cut;
          }
        });
    return newest;
  }

  private static void leaveFree(Node node, int percent) {
    MemoryDisk disk = node.machine().disk();
    disk.setTotalBytes(disk.allocatedBytes("") * 100 / (100 - percent));
  }
}
