package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.BuildPart;
import winnow.collector.index.CollectorTuning;
import winnow.collector.rebuild.GraphSender;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.BuildCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.replica.RefillCalls;
import winnow.replica.ReplicaTuning;
import winnow.runtime.Disk;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** A build is exact, and an index that is wrong all the same deletes nothing and is replaced. */
class WrongIndexStoriesTest {
  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  private final List<LogRecord> log = new ArrayList<>();
  private final long parent = story.child(ROOT);
  private final long child = story.child(parent);

  WrongIndexStoriesTest() {
    story.oracle.watch(entry -> log.add(entry.record()));
  }

  @Test
  void aBuildIsExactWhenCopiesCutTheSameSliceDifferently() {
    ReplicaTuning standard = ReplicaTuning.STANDARD;
    story.world.tune(
        new ReplicaTuning(
            new ReplicaTuning.Scans(1, 8, 6, 1, 1),
            standard.hedging(),
            standard.following(),
            ReplicaTuning.STANDARD.folding()));
    story.restart(story.fleet.nodes(Role.STORE));
    story.folder(100, 16);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    story
        .world
        .wires()
        .watch(
            message -> {
              boolean asksForASlice =
                  message.request().getClass().getEnclosingClass() == GraphSender.class
                      && message.reply() == null;
              if (asksForASlice && message.from().startsWith("collector")) {
                story
                    .fleet
                    .nodes(Role.STORE)
                    .forEach(store -> story.send(store.name(), message.request()));
              }
            });

    story.order(new Order.Rebuild());
    story.runUntil(
        record -> record instanceof LedgerRecord.Rebuilt || counted("index_builds_inexact") > 0);

    assertThat(counted("index_builds_inexact")).as("inexact copies").isZero();
    assertThat(log).filteredOn(Notice.Rebuild.class::isInstance).hasSize(1);

    story.settle();
  }

  @Test
  void aCopyThatTookOtherPartsThanWereSentIsThrownAway() {
    boolean[] forged = {false};
    story
        .world
        .wires()
        .delay(
            message -> {
              if (message.request() instanceof RefillCalls.Add add && !forged[0]) {
                forged[0] = true;
                byte[] nothing = new BuildPart.Packer(CollectorTuning.STANDARD).toBytes();
                story.world.after(
                    0,
                    () ->
                        story.send(
                            message.to(),
                            new RefillCalls.Add(0, add.session(), 0, add.through(), nothing)));
                return 500;
              }
              return 0;
            });

    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(counted("index_builds_inexact")).as("inexact copies").isOne();
    assertThat(log).noneMatch(LedgerRecord.IndexFault.class::isInstance);
    story.settle();
  }

  @Test
  void aBuildThatFailsItsAuditIsMadeAgainAndNeverCountsAsBuilt() {
    spoil(beginASlowBuild());
    assertThatThrownBy(() -> story.order(new Order.Resume()))
        .hasMessageContaining("3 index mismatches");
    story.world.runFor(10_000);

    Status status = story.forge(new Status.Get());
    assertThat(status.healthy()).isTrue();
    assertThat(status.pauseReason() + status.indexFault() + status.auditFindings()).isEmpty();
    assertThat(story.ask(story.client::unjudgedAudit).indexMismatches()).isZero();
  }

  @Test
  void onlyASecondFailedAuditGivesUpTheWindow() {
    story.order(new Order.Hold("so that each build has commits to replay", 600_000));
    story.child(ROOT);

    long second = spoil(beginASlowBuild());
    assertThat(story.forge(new BuildCalls.GetBuild(second)).replaysCommits()).isTrue();
    long third = spoil(second);
    assertThat(story.forge(new BuildCalls.GetBuild(third)).replaysCommits()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/failed-build-restarted-windows.md",
      withExceptions = AssertionError.class)
  void notEvenASecondFailedAuditStartsTheWindowsAgain() {
    story.order(new Order.Hold("so that each build has commits to replay", 600_000));
    story.unlink(ROOT, story.child(ROOT));

    spoil(spoil(beginASlowBuild()));
    story.world.runFor(10_000);

    assertThat(story.forge(new Status.Get()).windowsRestarted()).as("started again").isFalse();
  }

  private long beginASlowBuild() {
    story.fleet.dismissOracle();
    story
        .world
        .wires()
        .delay(message -> message.request() instanceof RefillCalls.Finish ? 1_000 : 0);
    story.order(new Order.Rebuild());
    return awaitAttemptAfter(0);
  }

  /** Makes the attempt fail its audit, and returns the next one's marker. */
  private long spoil(long attempt) {
    var lost = new CollectorRecord.Released(child, IdSet.of(parent));
    story.forge(new LedgerCalls.Submit(new CollectorRecord.Release(List.of(lost), new long[0])));
    return awaitAttemptAfter(attempt);
  }

  @Test
  void aSearchedCopyThatLacksAReferrerCannotDeleteALivingObject() {
    long other = holderOfTheChildWhoseParentIsLostOn(indexCopy(0));

    story.unlink(other, child);
    story.world.runFor(20_000);

    assertThat(story.present(child)).containsExactly(child);
    assertThat(log).noneMatch(SweepRecord.Execute.class::isInstance);

    assertThat(story.status().pauseReason()).contains("outsiders refer to members");
    assertThat(story.status().indexFault()).isNotEmpty();
    story.settle();
  }

  /** A large set is proposed as it was marked, so the judge's reads are its only search. */
  @Test
  void norCanOneThatOnlyTheJudgeRead() {
    long[] files = story.newIds(CollectorTuning.STANDARD.early().objects());
    story.commit(1, draft -> Arrays.stream(files).forEach(id -> draft.create(id).link(child, id)));
    long other = holderOfTheChildWhoseParentIsLostOn(indexCopy(1));
    String first = indexCopy(0).name();
    story.order(new Order.Hold("until the first copy is asked again", 60_000));
    story
        .world
        .wires()
        .refuse(
            it ->
                it.reply() == null
                    && it.to().equals(first)
                    && RequestNames.is("GetEvents", it.request()));

    long dropped = story.unlink(other, child);
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= dropped);
    story.world.wires().heal();
    story.world.runFor(80_000);

    assertThat(story.present(child)).containsExactly(child);
  }

  private Node indexCopy(int place) {
    var copies = story.oracle.topology().orElseThrow().copies(Role.COLLECTOR, 0);
    return story.fleet.node(copies.get(place).member().name());
  }

  private long holderOfTheChildWhoseParentIsLostOn(Node copy) {
    long other = story.child(ROOT);
    story.link(other, child);
    List<KeyValues.Change> withoutTheLink = new ArrayList<>();
    story.unlink(parent, child);
    editRows(copy, table -> withoutTheLink.addAll(blocks(table)));
    story.link(parent, child);
    editRows(copy, table -> table.write(withoutTheLink));
    story.oracle.verdicts().excuseUntilRebuilt();
    return other;
  }

  @Test
  void aMissingRowPausesReclaimingUntilTheIndexIsBuiltAgainAndAnOperatorResumes() {
    editRows(
        story.fleet.node("collector-2"),
        table ->
            table.write(
                blocks(table).stream()
                    .map(block -> new KeyValues.Change(block.key(), null))
                    .toList()));
    story
        .world
        .wires()
        .delay(message -> message.request() instanceof RefillCalls.Finish ? 2_000 : 0);

    story.unlink(parent, child);
    story.world.runUntil(() -> log.stream().anyMatch(Notice.Pause.class::isInstance));

    assertThat(story.status().healthy()).isFalse();
    assertThatThrownBy(() -> story.order(new Order.Resume())).hasMessageContaining("no index row");
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.world.runFor(10_000);
    assertThat(story.status().indexFault()).contains("no index row");
    assertThat(story.present(child)).containsExactly(child);

    story.order(new Order.Resume());
    story.settle();
    assertThat(story.status().indexFault()).isEmpty();
    assertThat(story.present(child)).isEmpty();
  }

  @Test
  void anIndexThatAnAuditOfTheFirstReleaseFoundWrongIsBuiltAgainBeforeAnythingGoes() {
    String findings =
        "0 missed orphans, 0 dangling references, 38 index mismatches and 0 store copies that differ";
    story.forge(new LedgerCalls.Submit(new LedgerRecord.Audited(findings, 0)));
    story.unlink(parent, child);

    story.restart(story.fleet.nodes());
    story.runUntil(SweepRecord.Execute.class::isInstance);

    assertThat(log).filteredOn(LedgerRecord.Rebuilt.class::isInstance).hasSize(1);
    story.settle();
  }

  private long awaitAttemptAfter(long earlier) {
    for (int look = 0; look < 200; look++) {
      long marker = story.forge(new LedgerCalls.GetNewest()).rebuildMarker();
      if (marker > earlier) {
        return marker;
      }
      story.world.runFor(100);
    }
    throw new AssertionError("no build began after " + earlier);
  }

  private long counted(String counter) {
    return story.fleet.nodes(Role.COLLECTOR).stream()
        .mapToLong(node -> node.counter(counter))
        .sum();
  }

  /** Stops the collector once it has saved everything, and starts it again after the edit. */
  private void editRows(Node collector, Consumer<KeyValues> edit) {
    story.world.runFor(10_000);
    collector.machine().kill();
    Disk disk = collector.machine().disk();
    for (String path : collector.machine().disk().tables("")) {
      try (KeyValues table = disk.openKeyValues(path)) {
        edit.accept(table);
      }
    }
    collector.start();
    story.world.runFor(10_000);
  }

  private static List<KeyValues.Change> blocks(KeyValues table) {
    List<KeyValues.Change> blocks = new ArrayList<>();
    try (KeyValueReader.Scan scan = table.scan(Keys.of('l'), Keys.after('n'))) {
      while (scan.next()) {
        blocks.add(new KeyValues.Change(scan.key(), scan.value()));
      }
    }
    return blocks;
  }
}
