package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.audit.Auditor;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.BuildCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** A fault costs a build only the work of the node that failed, so the build keeps its marker. */
class BuildFaultStoriesTest {
  private static final long FOR_EVER_MS = 1_000_000_000;

  /** In the order of the topology. */
  enum Victim {
    COORDINATOR,
    DEPUTY,
    RECEIVER
  }

  enum Fault {
    RESTART,
    FREEZE,
    LONG_PAUSE,
    STALLED_DISK
  }

  /** Each comes as the first request of its kind is sent. */
  enum Moment {
    BEGINNING("RefillCalls$Begin"),
    SENDING("RefillCalls$Add"),
    FINISHING("RefillCalls$Finish"),
    AUDITING("HintCalls$Enlist");

    private final String request;

    Moment(String request) {
      this.request = request;
    }
  }

  static Stream<Arguments> singleFaults() {
    return Stream.of(Victim.values())
        .flatMap(
            victim ->
                Stream.of(Fault.values())
                    .flatMap(
                        fault ->
                            Stream.of(Moment.values()).map(at -> Arguments.of(victim, fault, at))));
  }

  @ParameterizedTest
  @MethodSource("singleFaults")
  void noSingleFaultChangesTheMarker(Victim victim, Fault fault, Moment moment) {
    Build build = new Build(Story.PARTITIONS);
    Node node = build.collector(victim);
    build.orderAndRunUntil(moment);
    switch (fault) {
      case RESTART -> build.story.restart(List.of(node));
      case FREEZE -> node.machine().pause();
      case LONG_PAUSE -> build.pause(node, 40_000);
      case STALLED_DISK -> node.machine().setSlowestOffload(FOR_EVER_MS);
    }

    build.assertEndsUnderItsFirstMarker();
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 4, 6, 8, 12, 16})
  void aCopyWhoseDiskStallsInItsLastStepsDropsOut(long afterMs) {
    Build build = new Build(Story.PARTITIONS);
    build.orderAndRunUntil(Moment.FINISHING);
    build.story.world.runFor(afterMs);
    build.collector(Victim.RECEIVER).machine().setSlowestOffload(FOR_EVER_MS);

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void soDoThoseThatWaitForTheMemoryOfAStalledStep() {
    Build build = new Build(Story.PARTITIONS);
    Node node = build.collector(Victim.RECEIVER);
    node.machine().setHeapBytes(400 << 20);
    build.story.restart(List.of(node));
    build.story.world.runFor(5_000);
    build.orderAndRunUntil(Moment.SENDING);
    node.machine().setSlowestOffload(FOR_EVER_MS);

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aStalledCollectorDoesNotMakeTheLeaderCancelAWideBuild() {
    Build build = new Build(24);
    build.collector(Victim.RECEIVER).machine().setSlowestOffload(FOR_EVER_MS);
    build.order();

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aSilentCollectorWithManyCopiesIsWaitedForOnce() {
    Build build = new Build(24);
    build.orderAndRunUntil(Moment.SENDING);
    build.collector(Victim.RECEIVER).machine().pause();
    long pausedAtMs = build.story.world.millis();

    build.assertEndsUnderItsFirstMarker();
    assertThat(build.story.world.millis() - pausedAtMs).as("ms for the build").isLessThan(120_000);
  }

  @Test
  void storesThatAreSlowToGiveTheWindowAreWaitedFor() {
    Build build = new Build(Story.PARTITIONS);
    build.dropFor(200_000, message -> RequestNames.is("GraphSender$GetEdits", message.request()));
    build.order();
    build.story.world.runFor(200_000);

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aWindowThatTheStoresNeverGiveIsAskedForUnderANewMarker() {
    Build build = new Build(1);
    build.wires.drop(
        it -> build.attempts.size() < 2 && RequestNames.is("GraphSender$GetEdits", it.request()));
    build.order();
    build.story.world.runUntil(() -> build.built, 1_200_000);

    assertThat(build.attempts).as("builds begun").hasSize(2);
    assertThat(build.built).isTrue();
  }

  @Test
  void aFormerOwnerThatBecomesTheDeputyLetsItsSuccessorFinish() {
    Build build = new Build(Story.PARTITIONS, 2);
    build.orderASlowOne();
    build.pause(build.collector(Victim.COORDINATOR), 12_000);
    List<String> finishers = build.watchSenders(Moment.FINISHING);
    build.story.world.runUntil(() -> build.built, Build.PATIENCE_MS);

    assertThat(finishers)
        .as("who finished the build")
        .containsOnly(build.collector(Victim.DEPUTY).name());
    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void theLeaderNoticesThatAllWrittenCopiesOfAPartitionAreLost() {
    Build build = new Build(Story.PARTITIONS);
    build.dropFor(10_000, it -> it.request() instanceof LedgerCalls.Submit(Notice.Marker _, _));
    build.order();
    build.story.world.runFor(8_000);
    List<Node> others = new ArrayList<>(build.story.fleet.nodes(Role.COLLECTOR));
    others.remove(build.collector(Victim.COORDINATOR));
    others.forEach(Node::wipe);
    others.forEach(Node::start);

    build.story.world.runUntil(() -> build.built, 120_000);

    assertThat(build.attempts).as("builds begun").hasSize(2);
    assertThat(build.built).isTrue();
  }

  /** The longer delay outlasts the copies' lease. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 28_000})
  void aBusyOwnerKeepsItsBuild(long lateMs) {
    Build build = new Build(Story.PARTITIONS);
    build.orderASlowOne();
    String owner = build.collector(Victim.COORDINATOR).name();
    List<String> late =
        List.of("RebuildScheduler$Report", "RebuildScheduler$AskRole", "RefillCalls$Keep");
    Predicate<Wires.Message> isLate =
        it ->
            it.from().equals(owner)
                && late.stream().anyMatch(name -> RequestNames.is(name, it.request()));
    build.wires.delay(
        it ->
            RequestNames.is("GraphSender$Send", it.request())
                ? 20_000
                : isLate.test(it) ? lateMs : 0);
    List<String> finishers = build.watchSenders(Moment.FINISHING);
    build.story.world.runUntil(() -> !finishers.isEmpty(), Build.PATIENCE_MS);
    build.wires.delay(_ -> 0);

    build.assertEndsUnderItsFirstMarker();
    assertThat(finishers).as("who finished the build").containsOnly(owner);
  }

  @Test
  void aDeadDeputyIsReplaced() {
    Build build = new Build(Story.PARTITIONS);
    build.orderASlowOne();
    build.collector(Victim.DEPUTY).machine().crash();
    build.story.world.runFor(10_000);
    build.story.restart(List.of(build.collector(Victim.COORDINATOR)));
    List<String> beginners = build.watchSenders(Moment.BEGINNING);

    build.assertEndsUnderItsFirstMarker();
    assertThat(beginners).as("who began the copies again").isEmpty();
  }

  @Test
  void aFormerCoordinatorDoesNotCancelTheBuildAfterAShortSilence() {
    Build build = new Build(Story.PARTITIONS);
    build.story.world.runFor(30_000);
    build.orderASlowOne();
    Node first = build.collector(Victim.COORDINATOR);
    build.pause(first, 12_000);
    Predicate<Wires.Message> asksForTheOwner =
        message ->
            RequestNames.is("RebuildScheduler$AskRole", message.request())
                && message.from().equals(first.name());
    int[] asked = {0};
    // Two canvasses of the three others get no answer.
    build.wires.drop(message -> asksForTheOwner.test(message) && asked[0]++ < 6);

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aCoordinatorThatCannotLearnWhereItsBuildStartsAsksAgain() {
    Build build = new Build(Story.PARTITIONS);
    build.dropFor(8_000, message -> message.request() instanceof BuildCalls.GetBuild);
    build.order();

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aMarkerWhoseAnswerWasLostIsTakenUp() {
    Build build = new Build(Story.PARTITIONS);
    build.dropFor(
        8_000,
        message ->
            message.request() instanceof LedgerCalls.Submit(Notice.Rebuild _, _)
                && message.reply() != null);
    build.order();

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aLateRequestForTheFirstMarkerIsRefused() {
    Build build = new Build(Story.PARTITIONS);
    build.orderASlowOne();
    build.story.forge(new LedgerCalls.Submit(new Notice.Rebuild(false, 0)));

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void aCoordinatorThatIsCutOffFromTheLedgerGivesWay() {
    Build build = new Build(Story.PARTITIONS);
    build.orderAndRunUntil(Moment.SENDING);
    String first = build.collector(Victim.COORDINATOR).name();
    build.story.fleet.nodes(Role.LEDGER).forEach(member -> build.wires.cut(first, member.name()));

    build.assertEndsUnderItsFirstMarker();
  }

  @Test
  void twoFailuresOfAnAuditThatAreTenMinutesApartDoNotEndTheBuild() {
    Build build = new Build(Story.PARTITIONS);
    Predicate<Wires.Message> endsATry =
        message -> message.request() instanceof LedgerCalls.Submit(LedgerRecord.Audited _, _);
    build.wires.drop(endsATry);
    build.order();
    build.story.runUntil(Notice.Marker.class::isInstance);
    build.story.runUntil(Notice.Marker.class::isInstance);
    build.wires.drop(
        endsATry.or(
            message ->
                message.request().getClass().getPackage().equals(Auditor.class.getPackage())));
    build.story.world.runFor(615_000);
    build.wires.heal();
    build.wires.drop(endsATry);
    build.story.runUntil(
        record -> record instanceof Notice.Marker || record instanceof Notice.Rebuild);
    build.wires.heal();

    build.assertEndsUnderItsFirstMarker();
  }

  /** A cluster with a detach that is inside its window, so that the build must replay it. */
  private static final class Build {
    private static final long PATIENCE_MS = 240_000;

    final Story story;
    final Wires wires;
    private final long[] kept;
    private final long orphan;
    private final List<Long> attempts;
    private boolean built;

    Build(int partitions) {
      this(partitions, 4);
    }

    Build(int partitions, int collectors) {
      CollectorTuning tuning = WideBuildStoriesTest.fourCallsAtOnce();
      story = new Story(1, new Layout(3, 0, 3, collectors, 1, partitions, Story.GRACE_MS, tuning));
      wires = story.world.wires();
      kept = story.folder(4 * partitions, 0);
      orphan = story.child(ROOT);
      story.runUntilFloorPasses(story.oracle.lastCommit());
      story.order(new Order.Pause("to keep the orphan"));
      story.unlink(ROOT, orphan);
      attempts = story.watchBuildAttempts();
      story.oracle.watch(entry -> built |= entry.record() instanceof LedgerRecord.Rebuilt);
    }

    Node collector(Victim victim) {
      var nodes = story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR);
      return story.fleet.node(nodes.get(List.of(Victim.values()).indexOf(victim)).member().name());
    }

    void order() {
      story.order(new Order.Rebuild());
    }

    void orderAndRunUntil(Moment moment) {
      List<String> senders = watchSenders(moment);
      order();
      story.world.runUntil(() -> !senders.isEmpty());
    }

    /** Returns while the stores send, which takes each owner 40 s. */
    void orderASlowOne() {
      wires.delay(message -> RequestNames.is("GraphSender$Send", message.request()) ? 20_000 : 0);
      orderAndRunUntil(Moment.BEGINNING);
      story.world.runFor(3_000);
    }

    List<String> watchSenders(Moment moment) {
      List<String> senders = new ArrayList<>();
      wires.watch(
          message -> {
            if (message.reply() == null && RequestNames.is(moment.request, message.request())) {
              senders.add(message.from());
            }
          });
      return senders;
    }

    void pause(Node node, long millis) {
      node.machine().pause();
      story.world.after(millis, node.machine()::resume);
    }

    void dropFor(long millis, Predicate<Wires.Message> unwanted) {
      long endMs = story.world.millis() + millis;
      wires.drop(message -> story.world.millis() < endMs && unwanted.test(message));
    }

    void assertEndsUnderItsFirstMarker() {
      story.world.runUntil(() -> built || attempts.size() > 1, PATIENCE_MS);
      assertThat(attempts).as("builds begun").hasSize(1);
      assertThat(built).as("whether the build has ended").isTrue();
      assertThat(story.counted("index_builds_inexact")).isZero();

      story.order(new Order.Resume());
      story.rest.await("the orphan to go", () -> story.client.status().objectsReclaimed() > 0);
      assertThat(story.present(orphan)).isEmpty();
      assertThat(story.present(kept)).hasSameSizeAs(kept);
    }
  }
}
