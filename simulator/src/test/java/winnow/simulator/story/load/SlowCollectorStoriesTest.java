package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;
import static winnow.simulator.story.sweep.SpreadSearchStories.isRequest;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.replica.RefillCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** A large sweep does not wait for one collector that reads far slower than the others. */
class SlowCollectorStoriesTest {
  private static final String OPEN = "journal/bugs/waiting-for-the-slowest-machine.md";
  private static final int OBJECTS = 8_000;
  private static final int PARTITIONS = 12;
  private static final long LATE_MS = 100;

  /** The slow collector would need about twice as long for its share of a walk. */
  private static final long SOON_MS = 5_000;

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 4, 2, PARTITIONS, Story.GRACE_MS, pacedAtEveryRow()));
  private final long[] tree = story.treeWithParentPointers(OBJECTS, 16);
  private final Node odd =
      story.fleet.nodes(Role.COLLECTOR).stream()
          .filter(node -> !node.equals(story.judge()))
          .filter(node -> !node.name().equals(copies(topology().partitionOf(tree[0])).getFirst()))
          .findFirst()
          .orElseThrow();
  private final SetMultimap<Integer, String> searchers = HashMultimap.create();
  private final SetMultimap<Integer, String> witnesses = HashMultimap.create();

  @Test
  void nothingMovesAmongEqualCollectors() {
    detachAndJudge();
    assertReclaimedSoon();

    assertThat(story.counted("collectors_found_slow")).isZero();
    assertThat(story.counted("witnesses_raced")).isZero();
  }

  @Test
  void aSlowWorkersPartitionsMoveToOtherCopies() {
    odd.machine().setTimersLate(LATE_MS);

    assertThat(detachAndJudge()).as("ms until the verdict").isLessThan(SOON_MS);
    assertThat(story.counted("search_shares_replaced")).isPositive();
    assertReclaimedSoon();

    assertNoSearcherWitnessed();
    story.settle();
  }

  @Test
  void aWitnessThatTurnsSlowIsOvertakenAndStopsReading() {
    story.world.wires().watch(this::slowDownAtTheFirstReport);
    detachAndJudge();

    assertReclaimedSoon();

    assertThat(story.counted("witnesses_raced")).isPositive();
    long read = story.counted("index_rows_read");
    story.world.runFor(5_000);
    assertThat(story.counted("index_rows_read") - read).as("rows read later").isLessThan(100);
    assertNoSearcherWitnessed();
    story.settle();
  }

  @Test
  void aSlowWitnessIsWaitedForIfOnlyTheSearcherIsLeft() {
    story.world.wires().watch(this::slowDownAtTheFirstReport);
    story.fleet.nodes(Role.COLLECTOR).stream()
        .filter(node -> !node.equals(odd) && !node.equals(story.judge()))
        .findFirst()
        .orElseThrow()
        .machine()
        .crash();
    detachAndJudge();

    story.world.runUntil(() -> story.counted("objects_swept") == OBJECTS);

    assertThat(story.counted("evidence_from_searched_copy")).isZero();
    assertNoSearcherWitnessed();
  }

  @Test
  void aDeadCollectorsShareGoesToSeveralOthers() {
    odd.machine().crash();

    detachAndJudge();

    List<Integer> itsOwn =
        IntStream.range(0, PARTITIONS)
            .filter(partition -> copies(partition).getFirst().equals(odd.name()))
            .boxed()
            .toList();
    assertThat(itsOwn.stream().map(searchers::get).distinct()).hasSizeGreaterThan(1);
  }

  /** Work that reads or writes a share on every collector. */
  enum Work {
    REBUILD,
    AUDIT,
    PURGE
  }

  @ParameterizedTest
  @EnumSource
  void equalCollectorsDoOtherWorkSoon(Work work) {
    assertDoneSoon(work, () -> {});
  }

  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void aRebuildDoesNotWaitForASlowCollector() {
    assertDoneSoon(Work.REBUILD, this::slowDownTimersAndDisk);
  }

  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void anAuditDoesNotWaitForASlowCollector() {
    assertDoneSoon(Work.AUDIT, this::slowDownTimersAndDisk);
  }

  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void aPurgeDoesNotWaitForASlowCollector() {
    assertDoneSoon(Work.PURGE, this::slowDownTimersAndDisk);
  }

  @Test
  void aPurgeLeavesACollectorThatHasBeenSlowForAWhile() {
    slowDownTimersAndDisk();
    story.world.runFor(20_000);

    assertDoneSoon(Work.PURGE, () -> {});
  }

  @Test
  void soDoesARebuildAndTheCollectorThenCopiesItsPeers() {
    assertThat(receiversBesideASlowCollector()).hasSize(3).doesNotContain(odd.name());

    odd.machine().setTimersLate(0);
    odd.machine().setSlowestOffload(2);
    story.settle();
  }

  @Test
  void aRebuildKeepsASlowCollectorWhereItHasOnlyOneOtherCopy() {
    story.judge().machine().crash();

    assertThat(receiversBesideASlowCollector()).contains(odd.name());
  }

  private Set<String> receiversBesideASlowCollector() {
    slowDownTimersAndDisk();
    story.world.runFor(20_000);
    Set<String> receivers = new HashSet<>();
    story
        .world
        .wires()
        .watch(
            it -> {
              if (it.reply() == null && it.request() instanceof RefillCalls.Add) {
                receivers.add(it.to());
              }
            });
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    return receivers;
  }

  @Test
  void theJudgeLeavesASlowMachineUntilItHasRecovered() {
    Node first = story.judge();
    first.machine().setTimersLate(LATE_MS);
    assertThat(judgesAfter(20_000)).hasSize(1).doesNotContain(first.name());

    first.machine().setTimersLate(0);
    assertThat(judgesAfter(70_000)).containsExactly(first.name());
  }

  @Test
  void itStaysIfAllAreSlow() {
    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().setTimersLate(LATE_MS));

    assertThat(judgesAfter(20_000)).containsExactly(story.judge().name());
  }

  @Test
  void aSlowMachineJudgesAgainOnceTheOthersAreDown() {
    Node first = story.judge();
    first.machine().setTimersLate(LATE_MS);
    story.world.runFor(20_000);
    copies(topology().partitionOf(ROOT)).stream()
        .filter(name -> !name.equals(first.name()))
        .forEach(name -> story.fleet.node(name).machine().crash());

    assertThat(judgesAfter(10_000)).containsExactly(first.name());
  }

  private Set<String> judgesAfter(long millis) {
    story.world.runFor(millis);
    Set<String> judges = new HashSet<>();
    story
        .world
        .wires()
        .watch(
            it -> {
              if (it.reply() == null
                  && it.request() instanceof LedgerCalls.Submit(JudgeRecord.Verdict _, _)) {
                judges.add(it.from());
              }
            });
    story.unlink(ROOT, story.child(ROOT));
    story.world.runFor(3_000);
    return judges;
  }

  private void slowDownTimersAndDisk() {
    odd.machine().setTimersLate(LATE_MS);
    odd.machine().setSlowestOffload(400);
  }

  private void assertDoneSoon(Work work, Runnable atItsStart) {
    if (work == Work.PURGE) {
      detachAndJudge();
      story.runUntil(record -> record instanceof SweepRecord.Execute);
    } else {
      story.world.runFor(10_000);
    }
    atItsStart.run();
    long beganMs = story.world.millis();
    switch (work) {
      case REBUILD -> {
        story.order(new Order.Rebuild());
        story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
      }
      case AUDIT -> story.ask(story.client::audit);
      case PURGE -> story.world.runUntil(() -> story.counted("purge_rows_read") >= OBJECTS);
    }
    assertThat(story.world.millis() - beganMs).as("ms for the " + work).isLessThan(SOON_MS);
  }

  private void slowDownAtTheFirstReport(Wires.Message message) {
    if (asksAWitness(message)) {
      odd.machine().setTimersLate(LATE_MS);
    }
  }

  private long detachAndJudge() {
    story.world.runFor(5_000);
    story.world.wires().watch(this::noteDuty);
    long beganMs = story.world.millis();
    long dropped = story.unlink(ROOT, tree[0]);
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= dropped);
    return story.world.millis() - beganMs;
  }

  private void noteDuty(Wires.Message message) {
    if (isRequest(message, "Follow")) {
      searchers.put(message.request().partition(), message.to());
    } else if (asksAWitness(message)) {
      witnesses.put(message.request().partition(), message.to());
    }
  }

  private static boolean asksAWitness(Wires.Message message) {
    return message.reply() == null
        && message.request().getClass().getName().endsWith("EvidenceCalls$Report");
  }

  private void assertReclaimedSoon() {
    long beganMs = story.world.millis();
    story.world.runUntil(() -> story.counted("objects_swept") == OBJECTS);
    assertThat(story.world.millis() - beganMs).as("ms after the verdict").isLessThan(SOON_MS);
  }

  private void assertNoSearcherWitnessed() {
    assertThat(witnesses.entries()).isNotEmpty().doesNotContainAnyElementsOf(searchers.entries());
  }

  private List<String> copies(int partition) {
    return topology().copies(Role.COLLECTOR, partition).stream()
        .map(node -> node.member().name())
        .toList();
  }

  private Topology topology() {
    return story.oracle.topology().orElseThrow();
  }

  private static CollectorTuning pacedAtEveryRow() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        64,
        256,
        64,
        64,
        64,
        256,
        131_072,
        16_384,
        2 << 20,
        new CollectorTuning.Paging(4_096, 4_096, 4_096, 1, 1, 64, 4_096, 512 << 10, 256),
        usual.searching(),
        usual.sweeping(),
        new CollectorTuning.Early(64, 4, 120_000),
        new CollectorTuning.Spreading(64, 512, 4, 131_072, 16, 120_000, 2),
        usual.storage());
  }
}
