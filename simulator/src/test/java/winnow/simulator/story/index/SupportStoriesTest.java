package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.judge.Judge;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** However a build goes, every copy ends with a support for each object. */
class SupportStoriesTest {
  private static final int FAN_OUT = 3;
  private static final String BLOCKER = "checked and completed their index";

  private final Story story = new Story(1, 3, 3);
  private final List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
  private long[] tree = {};

  @ParameterizedTest
  @CsvSource({"0, Step", "1, Step", "2, Step", "0, SetHints", "1, SetHints", "2, SetHints"})
  void aCollectorThatIsAwayFromSomeStepOfTheFloodOnGetsThem(int victim, String step) {
    plant();
    story.order(new Order.Rebuild());
    runUntilSent(is(step));
    collectors.get(victim).machine().crash();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    collectors.get(victim).start();

    assertEveryCopyHasItsSupports();
  }

  @Test
  void aFloodThatFailsBeforeItWritesIsRepeatedInsideTheBuild() {
    plant();
    List<CollectorRecord.Lowered> lines = story.watchVerdictLines();
    story.order(new Order.Rebuild());
    runUntilSent(is("Reach"));
    story.world.wires().refuse(is("Step"));
    runUntilSent(is("End"));
    story.world.wires().heal();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.settle();

    assertThat(lines).as("supports that went through the log").isEmpty();
    assertEveryCopyHasItsSupports();
  }

  @Test
  void aPartialBuildLeavesThem() {
    plant();
    story.order(new Order.RebuildPartitions(IdSet.of(1)));
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertEveryCopyHasItsSupports();
  }

  /** This is how 0.5.0 left an index after a failed call. */
  @Test
  void theStatusShowsAnIndexWithoutThemUntilItIsMended() {
    buildWithoutAFlood();
    story.restart(collectors);
    story.world.runFor(120_000);
    assertThat(story.status().healthy()).isFalse();
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains(BLOCKER));

    story.world.wires().heal();
    assertEveryCopyHasItsSupports();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMendGoesOnAfterACollectorHasDiedInIt(int victim) {
    buildWithoutAFlood();
    story.world.wires().heal();
    story.runUntil(it -> it instanceof JudgeRecord.Verdict verdict && !verdict.lines().isEmpty());
    story.restart(List.of(collectors.get(victim)));

    assertEveryCopyHasItsSupports();
  }

  @Test
  void orphansAreReclaimedWhileAMendStands() {
    buildWithoutAFlood();
    long[] folder = story.folder(8, 16);
    story.world.wires().heal();
    story.world.wires().drop(is("Reach"));
    runUntilSent(is("Step"));

    story.unlink(ROOT, folder[0]);
    story.world.runFor(5 * Story.GRACE_MS);

    assertThat(story.present(folder)).isEmpty();
  }

  /** A reseating may move what the flood has reached below what it has yet to reach. */
  @Test
  void aMendBeginsAgainAfterAReseating() {
    story.treeWithParentPointers(60, 1);
    buildWithoutAFlood();
    long archive = story.child(ROOT);
    long[] pictures = story.newIds(2_500);
    story.commit(
        draft -> LongStream.of(pictures).forEach(it -> draft.create(it).link(archive, it)));
    long page = story.child(ROOT);
    awaitVerdict(
        story.commit(draft -> LongStream.of(pictures).forEach(it -> draft.link(page, it))));
    story.world.wires().heal();
    story.world.wires().delay(message -> is("Step").test(message) ? 500 : 0);
    runUntilSent(is("GetLines"));
    var hasBegunAgain = new AtomicBoolean();
    story.world.wires().watch(it -> hasBegunAgain.compareAndSet(false, is("Enlist").test(it)));

    awaitVerdict(story.unlink(ROOT, archive));
    story.world.runFor(20_000);

    assertThat(story.counted("objects_reseated")).isPositive();
    assertThat(hasBegunAgain).as("the flood has begun again").isTrue();
    story.world.wires().heal();
    assertEveryCopyHasItsSupports();
  }

  /** Each flood gets further along the queue than the last, or a slow one loses its head. */
  @ParameterizedTest
  @ValueSource(longs = {0, 600})
  void aMendEndsBesideAQueueThatIsInUse(long stepMs) {
    long[] jobs = story.treeWithParentPointers(2_000, 1);
    buildWithoutAFlood();
    story.world.wires().heal();
    story.world.wires().delay(message -> is("GetLines").test(message) ? stepMs : 0);

    for (int taken = 1; !story.status().healthy(); taken++) {
      assertThat(taken).as("jobs taken while the mend went on").isLessThan(jobs.length / 2);
      long head = jobs[taken - 1];
      long next = jobs[taken];
      story.commit(draft -> draft.unlink(ROOT, head).link(ROOT, next).unlink(next, head));
      story.world.runFor(250);
    }

    story.world.wires().heal();
    assertEveryCopyHasItsSupports();
  }

  /** The ids ascend, so each copy waits at the head of the queue. */
  @Test
  void aFloodBeginsThoughTheRowThatAskedForItIsGone() {
    long first = story.newId();
    long[] jobs = LongStream.range(first, first + 100).toArray();
    story.commit(
        draft -> {
          draft.create(jobs).link(ROOT, first);
          LongStream.of(jobs).skip(1).forEach(id -> draft.link(id - 1, id).link(id, id - 1));
        });
    story.runUntilFloorPasses(story.oracle.lastCommit());
    buildWhatIsThereWithoutAFlood();
    story.world.wires().refuse(is("WantSupports"));
    story.world.runFor(20_000);
    story.world.wires().heal();
    var hasBegun = new AtomicBoolean();
    story.world.wires().watch(it -> hasBegun.compareAndSet(false, is("Enlist").test(it)));
    story.world.wires().delay(it -> is("GetLack").test(it) ? 200 : 0);

    // The first two jobs go after the copies have looked, and before they are asked.
    runUntilSent(is("GetLack"));
    story.commit(
        draft -> draft.unlink(ROOT, first).link(ROOT, first + 2).unlink(first + 2, first + 1));
    story.world.runFor(400);

    assertThat(hasBegun).as("a flood has begun").isTrue();
  }

  @Test
  @ExpectedToFail(value = "journal/mending-supports.md", withExceptions = AssertionError.class)
  void theFarEndOfALongChainGetsThemToo() {
    long[] chain = story.treeWithParentPointers(520, 1);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.settle();
    List<CollectorRecord.Lowered> lines = story.watchVerdictLines();

    awaitVerdict(story.unlink(chain[chain.length - 1], chain[chain.length - 2]));

    assertThat(lines).as("objects that were given a support").isEmpty();
  }

  @Test
  void aParentThatDropsItBeforeItsLineIsLoggedIsNoSupport() {
    assertAParentThatGoesIsNoSupport(false);
  }

  @Test
  void norIsOneThatIsDetachedMeanwhile() {
    assertAParentThatGoesIsNoSupport(true);
  }

  /** The judge reads a copy on which the object has another support, and so leaves it alone. */
  private void assertAParentThatGoesIsNoSupport(boolean isDetached) {
    long shortcut = story.child(ROOT);
    long object = story.child(story.child(story.child(ROOT)));
    story.runUntilFloorPasses(story.link(story.child(object), object));
    String lacking =
        collectors.stream().filter(node -> node != story.judge()).findFirst().orElseThrow().name();
    story.world.wires().refuse(is("GetLack").or(is("SetHints")).and(it -> it.to().equals(lacking)));
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    // It ranks like the rest, and lies nearer to the root.
    story.link(shortcut, object);
    story.world.runFor(1_000);
    story.world.wires().heal();
    story
        .world
        .wires()
        .refuse(is("GetLines").or(it -> it.to().equals(lacking) && isOfTheJudge(it)));
    runUntilSent(is("GetLines"));

    long tid = isDetached ? story.unlink(ROOT, shortcut) : story.unlink(shortcut, object);
    awaitVerdict(tid);
    List<CollectorRecord.Lowered> lines = story.watchVerdictLines();
    story.world.wires().heal();
    story.settle();

    assertThat(lines).as("new supports").isNotEmpty().noneMatch(it -> it.support() == shortcut);
  }

  private static boolean isOfTheJudge(Wires.Message message) {
    return message.request().getClass().getPackage().equals(Judge.class.getPackage());
  }

  private void awaitVerdict(long tid) {
    story.runUntil(
        it -> it instanceof JudgeRecord.Verdict verdict && verdict.result().through() >= tid);
  }

  private void plant() {
    tree = story.treeWithParentPointers(121, FAN_OUT);
    story.runUntilFloorPasses(story.oracle.lastCommit());
  }

  private void buildWithoutAFlood() {
    plant();
    buildWhatIsThereWithoutAFlood();
  }

  private void buildWhatIsThereWithoutAFlood() {
    story.world.wires().refuse(is("Enlist"));
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
  }

  /** Each collector alone judges the loss of a child's pointer to every parent. */
  private void assertEveryCopyHasItsSupports() {
    story.settle();
    List<CollectorRecord.Lowered> lines = story.watchVerdictLines();
    for (int turn = 0; turn < FAN_OUT; turn++) {
      Node alone = collectors.get(turn);
      List<Node> others = collectors.stream().filter(node -> node != alone).toList();
      others.forEach(node -> node.machine().crash());
      int first = 1 + turn;
      long tid =
          story.commit(
              draft -> {
                for (int i = first; i < tree.length; i += FAN_OUT) {
                  draft.unlink(tree[i], tree[(i - 1) / FAN_OUT]);
                }
              });
      awaitVerdict(tid);
      assertThat(lines).as("objects that were given a support by %s", alone).isEmpty();
      others.forEach(Node::start);
      story.settle();
    }
  }

  private void runUntilSent(Predicate<Wires.Message> wanted) {
    var isSent = new AtomicBoolean();
    story.world.wires().watch(message -> isSent.compareAndSet(false, wanted.test(message)));
    story.world.runUntil(isSent::get);
  }

  private static Predicate<Wires.Message> is(String request) {
    return message -> RequestNames.is("HintCalls$" + request, message.request());
  }
}
