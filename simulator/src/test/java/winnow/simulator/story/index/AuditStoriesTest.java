package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.model.log.CollectorRecord.Lowered.NO_SUPPORT;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.SweepRecord;
import winnow.model.message.AuditCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Outcome;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.replica.Checkpoints;
import winnow.runtime.Disk;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** Each kind of fault is planted by a forged record or on a disk, and the audit must find it. */
class AuditStoriesTest {
  private final Story story = new Story();
  private final long parent = story.child(ROOT);
  private final long child = story.child(parent);

  @Test
  void aMissedOrphanIsFoundAndHandedToTheCollector() {
    story.order(new Order.Pause("to skip a candidate"));
    story.runUntilFloorPasses(story.unlink(ROOT, parent));
    story.fleet.dismissOracle();
    story.forge(
        new LedgerCalls.Submit(
            new CollectorRecord.Cursor(
                Ids.partition(parent, Story.PARTITIONS), story.oracle.position())));
    story.order(new Order.Resume());
    story.world.runFor(10_000);
    assertThat(status().objectsReclaimed()).isZero();

    assertThat(audit().missedOrphans()).isEqualTo(2);

    story.world.runFor(10_000);
    assertThat(status().objectsReclaimed()).isEqualTo(2);
    assertThat(audit().missedOrphans()).isZero();
  }

  @Test
  void theIdsOfWideLevelsDoNotPassThroughTheAuditor() {
    int[] passedOn = {0};
    int[] offered = {0};
    story.treeWithParentPointers(40_000, 200);
    story.fleet.dismissOracle();
    story.world.runFor(2 * Story.GRACE_MS);
    story
        .world
        .wires()
        .watch(
            message -> {
              passedOn[0] += RequestNames.is("Calls$Mark", message.request()) ? message.bytes() : 0;
              offered[0] += RequestNames.is("Calls$Offer", message.request()) ? message.bytes() : 0;
            });

    assertThat(audit().reachable()).isEqualTo(40_003);

    assertThat(passedOn[0]).isLessThan(offered[0] / 4);
  }

  @Test
  void aLongLiveListIsAuditedInFewRoundTrips() {
    long hopMs = 10;
    int links = 3_000;
    story.treeWithParentPointers(links, 1);
    story.world.runFor(2 * Story.GRACE_MS);
    story.fleet.dismissOracle();
    story.world.wires().delay(message -> message.reply() == null ? hopMs : 0);
    long beganMs = story.world.millis();

    audit();

    assertThat((story.world.millis() - beganMs) / hopMs).as("round trips").isLessThan(links / 4);
  }

  /** The dead part refers to the live one, so the shortcuts lead there too, but not back. */
  @Test
  void shortcutsMarkOnlyWhatIsReached() {
    int links = 3_000;
    long[] chain = story.newIds(links);
    story.commit(
        draft -> {
          draft.create(chain).link(ROOT, chain[0]).link(ROOT, chain[links / 3]);
          for (int i = 2; i < links; i++) {
            draft.link(chain[i - 2], chain[i - 1]).link(chain[i - 2], chain[i]);
          }
        });
    long reachable = audit().reachable();
    story.order(new Order.Pause("to keep the dead part"));
    story.unlink(ROOT, chain[0]);

    AuditCalls.Findings findings = audit();

    assertThat(findings.reachable()).isEqualTo(reachable - links / 3);
    assertThat(findings.examples()).isEmpty();
  }

  @Test
  void aLargeDetachThatAWrongIndexMissedWaitsForApprovalAfterTheRebuild() {
    story.order(new Order.SetSweepLimit(10));
    story.unlink(ROOT, story.child(ROOT));
    long[] folder = story.folder(20, 1);
    story.settle();
    story
        .world
        .wires()
        .drop(
            message ->
                RequestNames.is("GetEvents", message.request())
                    || RequestNames.is("JudgeCalls$Questions", message.request()));
    long detach = story.unlink(ROOT, folder[0]);
    JudgeRecord.Judged last = story.oracle.verdicts().judged();
    story.fleet.dismissOracle();
    var blind = last.advanced(1, detach, last.reachable());
    story.forge(
        new LedgerCalls.Submit(
            new JudgeRecord.Verdict(
                last.name(), blind, 0, List.of(), List.of(), new IdSet(), List.of())));
    story.world.wires().heal();
    story.world.runFor(30_000);

    assertThat(audit().missedOrphans()).isEqualTo(folder.length);
    story.world.runFor(30_000);
    story.order(new Order.Resume());
    story.world.runFor(30_000);

    assertThat(status().objectsReclaimed()).as("reclaimed").isOne();
    assertThat(status().sweeps()).singleElement().matches(Status.Sweep::awaitsApproval);
  }

  @Test
  void aLivingObjectBelowAllItsReferrersIsAnIndexMismatch() {
    story.settle();

    forgeVerdict(List.of(), new IdSet(), new Lowered(child, new Rank(-1, 0), NO_SUPPORT));

    assertIndexIsWrong("support of lower rank", child);
  }

  @Test
  void soIsASupportThatDoesNotReferToIt() {
    long other = story.child(ROOT);
    story.settle();

    forgeVerdict(
        List.of(),
        new IdSet(),
        new Lowered(other, new Rank(-1, 0), ROOT),
        new Lowered(child, new Rank(-1, 1), other));

    assertIndexIsWrong("support of lower rank", child);
  }

  @Test
  void soIsAMarkOnAReachableObject() {
    story.settle();

    forgeVerdict(List.of(new Orphans(1, child, IdSet.of(child))), new IdSet());

    assertIndexIsWrong("takes for orphans", child);
  }

  @Test
  void soIsAnOrphanWithoutAMark() {
    story.order(new Order.Pause("to keep the orphans"));
    story.runUntilFloorPasses(story.unlink(ROOT, parent));

    forgeVerdict(List.of(), IdSet.of(child));

    assertIndexIsWrong("takes for reachable", child);
  }

  @Test
  void commitsThatAreNotYetJudgedExcuseOnlyWhatTheyCanHaveChanged() {
    long[] linkedAgain = story.treeWithParentPointers(20, 2);
    long[] cutOff = story.treeWithParentPointers(20, 2);
    story.order(new Order.Pause("to keep the orphans"));
    story.runUntilFloorPasses(story.unlink(ROOT, linkedAgain[0]));
    stopTheJudge();
    story.commit(draft -> draft.link(parent, linkedAgain[0]).unlink(ROOT, cutOff[0]));
    story.child(cutOff[19]);
    assertThat(audit().examples()).isEmpty();

    forgeVerdict(List.of(new Orphans(1, child, IdSet.of(child))), new IdSet());

    assertIndexIsWrong("takes for orphans", child);
  }

  /** The judge logs a commit's new supports before the verdict that takes their marks away. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSupportWithAMarkIsExcusedOnlyIfAnUnjudgedCommitMayHaveLinkedItAgain(boolean linked) {
    long top = story.child(ROOT);
    long support = story.child(top);
    story.link(support, child);
    story.order(new Order.Pause("to keep the orphans"));
    story.runUntilFloorPasses(story.unlink(ROOT, top));
    stopTheJudge();
    if (linked) {
      story.link(ROOT, top);
    }

    forgeVerdict(
        List.of(),
        new IdSet(),
        new Lowered(top, new Rank(-1, 0), ROOT),
        new Lowered(support, new Rank(-1, 1), top),
        new Lowered(child, new Rank(-1, 2), support));

    assertThat(audit().examples())
        .filteredOn(example -> example.contains("support of lower rank"))
        .hasSize(linked ? 0 : 1);
  }

  private void stopTheJudge() {
    story
        .world
        .wires()
        .drop(
            message ->
                message.from().startsWith("collector")
                    && message.request() instanceof LedgerCalls.Submit(JudgeRecord _, _));
  }

  /** It judges no further commit. */
  private void forgeVerdict(List<Orphans> orphans, IdSet revived, Lowered... lines) {
    JudgeRecord.Judged last = story.oracle.verdicts().judged();
    story.fleet.dismissOracle();
    var sizes = orphans.stream().map(each -> new JudgeRecord.Size(each.commit(), 1, 2)).toList();
    story.forge(
        new LedgerCalls.Submit(
            new JudgeRecord.Verdict(
                last.name(), last, 0, sizes, orphans, revived, List.of(lines))));
  }

  private void assertIndexIsWrong(String what, long id) {
    AuditCalls.Findings findings = audit();
    assertThat(findings.examples())
        .as("findings")
        .singleElement()
        .asString()
        .contains(what, "" + id);
    assertThat(findings.indexMismatches()).isOne();
    assertThat(status().indexFault()).contains("1 index mismatches");

    story.world.wires().heal();
    story.world.runFor(10_000);
    assertThat(audit().examples()).as("once it is built again").isEmpty();
  }

  @Test
  void theScheduleCountsFromTheLastAudit() {
    story.world.runFor(10_000);
    assertThat(story.forge(new LedgerCalls.GetNewest()).sinceAuditMs()).isGreaterThan(9_000);

    audit();

    assertThat(story.forge(new LedgerCalls.GetNewest()).sinceAuditMs()).isLessThan(2_000);
  }

  @Test
  void anAuditReleasesItsCheckpointsAsItEnds() {
    long marker = audit().tid();
    story.world.runFor(1_000);

    for (String node : List.of("store-1", "collector-1")) {
      assertThatThrownBy(() -> story.forge(node, new Checkpoints.Keep(0, marker)))
          .hasMessageContaining("no longer");
    }
  }

  @Test
  void aDanglingReferenceIsFoundAndPausesReclaiming() {
    story.runUntilFloorPasses(1);
    story.fleet.dismissOracle();
    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof SweepStep && message.from().startsWith("collector"));
    step(new SweepStep.Condemn(0, 1, IdSet.of(child)));
    long closed =
        step(new SweepStep.Close(1, 1, new SweepRecord.Handover(0, 0, new IdSet(), List.of())));
    step(new SweepStep.Execute(1, 0, step(new SweepStep.Seal(closed))));

    assertThat(audit().danglingReferences()).isEqualTo(1);
    assertThat(status().pauseReason()).contains("1 dangling references");
  }

  @Test
  void anIndexThatLacksAReferrerIsFoundAndPausesReclaiming() {
    story.fleet.dismissOracle();
    story.order(new Order.Pause("so that no sweep acts on the wrong index"));
    var lost = new CollectorRecord.Released(child, IdSet.of(parent));
    story.forge(new LedgerCalls.Submit(new CollectorRecord.Release(List.of(lost), new long[0])));

    assertThat(audit().indexMismatches()).isEqualTo(3);
    assertThat(status().pauseReason()).contains("3 index mismatches");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-1", "store-2", "store-3"})
  void aStoreCopyThatDiffersFromTheOthersIsNamed(String name) {
    story.settle();
    story.world.runFor(10_000);
    Node store = story.fleet.node(name);
    store.machine().kill();
    store.machine().disk().tables("").forEach(path -> loseHeaders(store.machine().disk(), path));
    store.start();
    story.world.runFor(5_000);

    AuditCalls.Findings findings = audit();

    assertThat(findings.replicaMismatches()).isPositive();
    assertThat(findings.examples())
        .allMatch(example -> example.contains("on " + name + " differs"));
  }

  private static void loseHeaders(Disk disk, String path) {
    try (KeyValues table = disk.openKeyValues(path);
        KeyValueReader.Scan scan = table.scan(Keys.of('h'), Keys.after('h'))) {
      while (scan.next()) {
        table.write(List.of(new KeyValues.Change(scan.key(), null)));
      }
    }
  }

  private AuditCalls.Findings audit() {
    return story.ask(story.client::unjudgedAudit);
  }

  private Status status() {
    return story.forge(new Status.Get());
  }

  private long step(SweepStep.Step step) {
    return ((Outcome.Accepted) story.forge(new SweepStep(1, step))).tid();
  }
}
