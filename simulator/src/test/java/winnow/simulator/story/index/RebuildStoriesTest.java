package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.audit.Auditor;
import winnow.collector.rebuild.GraphSender;
import winnow.model.Ids;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.replica.RefillCalls;
import winnow.replica.ReplicaTuning;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** The index is built again from the stores, and finds the garbage that the old one knew of. */
class RebuildStoriesTest {
  private final Story story = new Story();

  private final List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
  private final long[] kept = story.folder(8, 16);
  private final long[] dropped = story.folder(8, 16);

  @Test
  void everyCopyIsLostAfterTheLogWasCut() {
    story.link(dropped[1], dropped[0]);
    story.order(new Order.Pause("to keep the garbage"));
    long detached = story.unlink(ROOT, dropped[0]);
    story.runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.index() > detached);
    story.world.runFor(10_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    collectors.forEach(Node::wipe);
    collectors.forEach(Node::start);
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    story.order(new Order.Resume());
    story.settle();

    assertThat(story.present(kept)).hasSize(9);
    assertThat(story.present(dropped)).isEmpty();
  }

  @Test
  void anExplanationSaysWhetherTheLastUseIsKnown() {
    story.order(new Order.Pause("so that the orphans stay"));
    story.runUntilFloorPasses(story.unlink(Story.ROOT, dropped[0]));
    long saved = story.commit(draft -> draft.write(dropped[2]));
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.world.runFor(1_000);

    assertThat(LongStream.of(dropped[1], dropped[2]))
        .map(id -> new ExplainCalls.Explain(Ids.partition(id, Story.PARTITIONS), saved, id))
        .map(question -> story.forge(collectors.getFirst().name(), question).sinceBuild())
        .containsExactly(true, false);
  }

  @Test
  void noSweepSearchesWhileTheNewIndexIsAudited() {
    story.world.wires().delay(message -> isAuditRequest(message) ? 3_000 : 0);
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    List<SweepStep> steps = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof SweepStep step) {
                steps.add(step);
              }
            });
    long detached = story.unlink(ROOT, dropped[0]);

    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    assertThat(story.oracle.window().time().floor()).isGreaterThan(detached);
    assertThat(steps).isEmpty();

    story.world.wires().heal();
    story.settle();
    assertThat(story.present(dropped)).isEmpty();
  }

  private static boolean isAuditRequest(Wires.Message message) {
    return message.reply() == null
        && message.request().getClass().getPackage().equals(Auditor.class.getPackage());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5, 10, 20, 40, 80, 160})
  void theCoordinatorCrashesDuringTheBuild(long afterMs) {
    story.unlink(ROOT, dropped[0]);
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    story.world.runFor(afterMs);

    Member first = story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR).getFirst().member();
    story.restart(List.of(story.fleet.node(first.name())));
    long written = story.child(kept[0]);
    story.settle();

    assertThat(story.present(kept[0], written)).hasSize(2);
    assertThat(story.present(dropped)).isEmpty();
  }

  @Test
  void theDeputyGoesOnWhileTheStoresSend() {
    assertOneBuildThoughItsCoordinatorDiesAfter(3_000);
  }

  @Test
  void theDeputyGoesOnDuringTheAudit() {
    assertOneBuildThoughItsCoordinatorDiesAfter(14_000);
  }

  @Test
  void aCoordinatorThatWasUnheardForLongLetsItsSuccessorFinish() {
    List<Long> attempts = story.watchBuildAttempts();
    String first =
        story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR).getFirst().member().name();
    List<String> hinters = new ArrayList<>();
    story.world.wires().watch(message -> noteHinter(message, hinters));
    var unheard = new AtomicBoolean();
    story
        .world
        .wires()
        .delay(
            message ->
                isSlice(message)
                    ? 40_000
                    : unheard.get() && speaksFor(first, message) ? 60_000 : 0);
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    story.world.runFor(2_000);

    unheard.set(true);
    story.world.runFor(49_000);
    unheard.set(false);
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);

    assertThat(attempts).as("builds begun").hasSize(1);
    assertThat(hinters).as("who finished the build").isNotEmpty().doesNotContain(first);
  }

  @Test
  void aCoordinatorThatNeverHearsOfItsSuccessorDoesNotSpoilItsMark() {
    story.runUntilFloorPasses(story.oracle.lastCommit());
    List<Long> attempts = story.watchBuildAttempts();
    String first =
        story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR).getFirst().member().name();
    var unheard = new AtomicBoolean();
    story.world.wires().drop(message -> unheard.get() && speaksFor(first, message));
    story
        .world
        .wires()
        .delay(message -> RequestNames.is("Calls$Mark", message.request()) ? 3_000 : 0);
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    story.world.runFor(2_000);

    unheard.set(true);
    story
        .world
        .wires()
        .delay(message -> RequestNames.is("Calls$Mark", message.request()) ? 8_000 : 0);
    story.world.runFor(200_000);

    assertThat(story.status().blockers()).noneMatch(blocker -> blocker.contains("is being built"));
    assertThat(attempts).as("builds begun").hasSize(1);
  }

  private static boolean speaksFor(String coordinator, Wires.Message message) {
    return message.reply() == null
        && (RequestNames.is("RebuildScheduler$AskRole", message.request())
            || (RequestNames.is("RebuildScheduler$Report", message.request())
                && message.from().equals(coordinator)));
  }

  /** The slices take 12 s. The coordinator returns 10 s after its crash. */
  private void assertOneBuildThoughItsCoordinatorDiesAfter(long afterMs) {
    List<Long> attempts = story.watchBuildAttempts();
    List<String> hinters = new ArrayList<>();
    story.world.wires().watch(message -> noteHinter(message, hinters));
    story
        .world
        .wires()
        .delay(message -> isSlice(message) ? 12_000 : isAuditRequest(message) ? 1_500 : 0);
    story.unlink(ROOT, dropped[0]);
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    story.world.runFor(afterMs);

    Member first = story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR).getFirst().member();
    story.fleet.node(first.name()).machine().crash();
    story.world.after(10_000, story.fleet.node(first.name())::start);
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    story.world.wires().heal();
    story.settle();

    assertThat(attempts).as("builds begun").hasSize(1);
    assertThat(hinters.stream().distinct()).as("floods of hints").hasSize(1);
    assertThat(story.counted("index_builds_inexact")).isZero();
    assertThat(story.present(dropped)).isEmpty();
  }

  private static void noteHinter(Wires.Message message, List<String> hinters) {
    if (message.reply() == null && RequestNames.is("HintCalls$Enlist", message.request())) {
      hinters.add(message.from());
    }
  }

  @Test
  void aPartitionThatIsLostBetweenItsBuildAndItsAuditIsBuiltAgainWithinAMinute() {
    // With four collectors, some partition has no copy on the first, which coordinates.
    Story wide = new Story(1, 3, 4);
    List<Node> others = wide.fleet.nodes(Role.COLLECTOR).subList(1, 4);
    long[] folder = wide.folder(8, 16);
    wide.order(new Order.Pause("to keep the garbage"));
    wide.unlink(ROOT, folder[0]);
    wide.order(new Order.Rebuild());
    wide.runUntil(record -> record instanceof Notice.Marker);

    others.forEach(Node::wipe);
    others.forEach(Node::start);
    long lostAt = wide.world.millis();
    wide.runUntil(record -> record instanceof LedgerRecord.Rebuilt);

    assertThat(wide.world.millis() - lostAt).isLessThan(60_000);
    wide.settle();
    assertThat(wide.present(folder)).isEmpty();
  }

  /** As after an upgrade, when every collector converts its rows at once. */
  @Test
  void copiesThatAreSlowToOpenAreNotTakenForALostIndex() {
    List<Long> attempts = story.watchBuildAttempts();
    List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
    collectors.forEach(node -> node.machine().setSlowestOffload(300_000));

    story.restart(collectors);
    story.world.runFor(20_000);

    assertThat(story.status().nodes()).allMatch(Status.Node::up);
    assertThat(story.status().blockers())
        .anyMatch(blocker -> blocker.startsWith("index partitions with no copy that serves"))
        .noneMatch(blocker -> blocker.contains("is being built"));
    collectors.forEach(node -> node.machine().setSlowestOffload(2));
    story.world.runFor(300_000);
    story.settle();
    assertThat(attempts).isEmpty();
  }

  @Test
  void copiesThatWaitForTheirFirstRecordsAreNotTakenForALostIndex() {
    List<Long> attempts = story.watchBuildAttempts();
    story.world.wires().delay(message -> isIndexPull(message) ? 40_000 : 0);

    story.restart(story.fleet.nodes(Role.COLLECTOR));
    story.world.runFor(30_000);
    story.world.wires().delay(_ -> 0);

    story.settle();
    assertThat(attempts).isEmpty();
  }

  @Test
  void aSlowBuildIsNotTakenForALostIndex() {
    List<Long> attempts = story.watchBuildAttempts();
    slowTheSlices(40_000);

    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);

    assertThat(story.world.millis()).isGreaterThan(40_000);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void aCoordinatorThatLooksDownForSomeSecondsKeepsItsBuild() {
    List<Long> attempts = story.watchBuildAttempts();
    slowTheSlices(30_000);
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof Notice.Rebuild);
    story.world.runFor(1_000);

    Member first = story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR).getFirst().member();
    long silentUntil = story.world.millis() + 8_000;
    story
        .world
        .wires()
        .drop(
            message ->
                story.world.millis() < silentUntil
                    && message.from().equals(first.address())
                    && message.to().startsWith("ledger"));
    story.world.runFor(6_000);
    assertThat(story.oracle.topology().orElseThrow().isFirstUp(first)).isFalse();
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);

    assertThat(attempts).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(classes = {RefillCalls.Begin.class, RefillCalls.Add.class})
  void aBuildOutlastsCallsThatFailFourTimes(Class<?> call) {
    List<Long> attempts = story.watchBuildAttempts();
    long lostUntil = story.world.millis() + 42_000;
    story
        .world
        .wires()
        .drop(message -> call.isInstance(message.request()) && story.world.millis() < lostUntil);

    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);

    assertThat(story.world.millis()).isGreaterThan(lostUntil);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void hintsLeadToTheRootThoughChildrenHaveLowerIdsThanTheirParents() {
    long[] tree = story.newIds(1 + 4 + 16 + 64 + 256);
    Arrays.sort(tree);
    LongArrays.reverse(tree);
    story.commit(
        draft -> {
          draft.create(tree).link(ROOT, tree[0]);
          for (int i = 1; i < tree.length; i++) {
            draft.link(tree[(i - 1) / 4], tree[i]).link(tree[i], tree[(i - 1) / 4]);
          }
        });
    long leaf = tree[tree.length - 1];
    // A shorter way, which the leaf does not refer back along.
    story.runUntilFloorPasses(story.link(tree[5], leaf));
    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    List<CollectorRecord.Lowered> lines = story.watchVerdictLines();
    story.settle();

    story.commit(
        draft -> {
          draft.unlink(tree[5], leaf);
          for (int i = 1; i < tree.length; i++) {
            draft.unlink(tree[i], tree[(i - 1) / 4]);
          }
        });
    story.settle();

    assertThat(lines).as("objects that were given a support").isEmpty();
    story.commit(draft -> draft.link(leaf, tree[1]).unlink(tree[0], tree[1]));
    story.settle();
    assertThat(lines).as("the same after a true support has gone").isNotEmpty();
  }

  @Test
  void slowCopiesMakeTheStoresWaitAndStayInTheBuild() {
    story.runUntilFloorPasses(story.oracle.lastCommit());
    ReplicaTuning standard = ReplicaTuning.STANDARD;
    story.world.tune(
        new ReplicaTuning(
            new ReplicaTuning.Scans(1, 1, 1_000, 1, 1),
            standard.hedging(),
            standard.following(),
            standard.folding()));
    story.restart(story.fleet.nodes(Role.STORE));
    List<Long> attempts = story.watchBuildAttempts();
    int[] refused = {0};
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof RefillCalls.Add) {
                refused[0] += new RefillCalls.Progress(false).equals(message.reply()) ? 1 : 0;
                collectors.forEach(node -> node.machine().setSlowestOffload(25_000));
              } else if (message.request() instanceof RefillCalls.Finish) {
                collectors.forEach(node -> node.machine().setSlowestOffload(1));
              }
            });

    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt || attempts.size() > 1);

    assertThat(attempts).as("builds").hasSize(1);
    assertThat(refused[0]).as("parts that had to wait").isPositive();
  }

  @Test
  void aBuildOutlastsTheLossOfEveryFirstWordThatACopyIsDone() {
    List<Long> attempts = story.watchBuildAttempts();
    Set<Object> lost = new HashSet<>();
    story
        .world
        .wires()
        .drop(
            message ->
                message.request() instanceof RefillCalls.Finish
                    && message.reply() != null
                    && lost.add(message.request()));

    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt || attempts.size() > 1);

    assertThat(lost).isNotEmpty();
    assertThat(attempts).as("builds").hasSize(1);
  }

  @Test
  void anAuditWhoseMarkerIsOvertakenByARebuildRaisesNoFalseAlarm() {
    story.order(new Order.Pause("to keep the garbage"));
    story.unlink(ROOT, dropped[0]);
    int[] markers = {0};
    story
        .world
        .wires()
        .delay(
            message -> {
              if (message.reply() != null || !message.from().startsWith("collector")) {
                return 0;
              }
              if (message.request() instanceof LedgerCalls.Submit(CollectorRecord.Suspect _, _)) {
                return 4_000;
              }
              boolean marker = message.request() instanceof LedgerCalls.MarkWholeIndex;
              return marker && markers[0]++ == 0 ? 3_000 : 0;
            });
    Promise<AuditCalls.Findings> audit = story.client.loop().fork(story.client::unjudgedAudit);
    story.world.runUntil(() -> markers[0] > 0);

    story.order(new Order.Rebuild());
    story.world.runUntil(audit::isDone);

    assertThat(audit.await().missedOrphans()).isZero();
  }

  private static boolean isIndexPull(Wires.Message message) {
    return message.request() instanceof StreamCalls.Pull pull && pull.audience() == Role.COLLECTOR;
  }

  private void slowTheSlices(long millis) {
    story.world.wires().delay(message -> isSlice(message) ? millis : 0);
  }

  private static boolean isSlice(Wires.Message message) {
    return message.request().getClass().getEnclosingClass() == GraphSender.class
        && message.reply() != null;
  }
}
