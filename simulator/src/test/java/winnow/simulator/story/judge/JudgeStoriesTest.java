package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.model.Rank;
import winnow.model.SweepLimit;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Order;
import winnow.model.message.SweepStep;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** Pastes, overtaking, deposed judges, and limits that are shares. */
class JudgeStoriesTest extends SweepLimitStories {
  /** More than a batch takes. */
  private static final int LARGE = 2_100;

  private static final long WALK_MS = 25_000;

  private final List<LogRecord> log = new ArrayList<>();

  JudgeStoriesTest() {
    story.oracle.watch(entry -> log.add(entry.record()));
  }

  /**
   * Under a limit of 3, folder 1 holds 2 and 4, which hold 3 and 5. The root is 0, and also holds
   * 6. The judge sees the commits between two semicolons at once, unless it is told to judge.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a partial relink                  |      | -0>1; +6>2                                |
          a move out of the set             |      | -0>1; -1>2 +6>2                           |
          a delete inside the set           |      | -0>1; -1>2                                |
          an older orphan refers to the top | +6>1 | -0>6; -0>1                                | 6
          a cut and a later paste inside    | +2>1 | -0>1; -1>2; +4>2 -2>1 +2>4                |
          a move into the top and out       | +3>2 | -0>1; -2>3 -3>2 +1>3 +3>1; -1>3 -3>1 +4>3 |
          a delete between cut and paste    |      | -0>1; -2>3; +6>1                          | 3
          the same, with a late paste       |      | -0>1; -2>3; judge; +6>1                   | 3
          a paste into itself               |      | -0>1; +3>1                                |
          a paste that cuts its new parent  |      | -0>1; -0>6 +6>1                           | 6
          a rebuild over small detaches     |      | -1>2; -1>4; rebuild                       | 2 3 4 5
          a rebuild over a partial relink   |      | -0>1; +6>2; rebuild                       |
          a cut folder keeps nothing alive  | +6>2 +6>4 | -0>6; -0>1; +0>6                     |
          """)
  void onlyWhatIsWithinTheLimitGoes(String name, String more, String steps, String gone) {
    long[] ids = story.newIds(7);
    ids[0] = ROOT;
    String graph = "+0>1 +1>2 +2>3 +1>4 +4>5 +0>6 " + (more == null ? "" : more);
    story.commit(draft -> edit(draft.create(ids), ids, graph));
    story.order(new Order.SetSweepLimit(3));
    awaitVerdicts();
    Node judge = story.judge();

    judge.machine().pause();
    for (String step : steps.split("; ", -1)) {
      switch (step) {
        case "judge" -> {
          judge.machine().resume();
          awaitVerdicts();
          judge.machine().pause();
        }
        case "rebuild" -> story.order(new Order.Rebuild());
        default -> story.commit(draft -> edit(draft, ids, step));
      }
    }
    judge.machine().resume();
    story.world.runFor(LONG_ENOUGH_MS);

    List<Long> present = story.present(ids);
    assertThat(
            Stream.of(1, 2, 3, 4, 5, 6).filter(i -> !present.contains(ids[i])).map(String::valueOf))
        .containsExactly(gone == null ? new String[0] : gone.split(" ", -1));
  }

  private static void edit(Draft draft, long[] ids, String changes) {
    for (String change : changes.strip().split(" ", -1)) {
      long from = ids[change.charAt(1) - '0'];
      long to = ids[change.charAt(3) - '0'];
      var _ = change.startsWith("+") ? draft.link(from, to) : draft.unlink(from, to);
    }
  }

  @Test
  void aJudgeThatIsBehindTheWindowStillSeesEachCommitAsItWas() {
    long first = story.child(ROOT);
    long second = story.child(ROOT);
    long shared = story.child(first);
    story.link(second, shared);
    story.world.runFor(1_000);
    story.world.wires().drop(message -> RequestNames.is("GetEvents", message.request()));

    story.unlink(ROOT, first);
    story.unlink(second, shared);
    story.world.runFor(3 * Story.GRACE_MS);
    story.commit(draft -> draft.write(shared));
    story.world.wires().heal();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(first, second, shared)).containsExactly(second);
  }

  @Test
  void aPasteDuringTheWalkOfItsCutLeavesNoQuestion() {
    long shelf = story.child(ROOT);
    long[] folder = story.folder(LARGE, 1);
    story.order(new Order.SetSweepLimit(10));
    long cut = beginLongWalk(ROOT, folder[0]);

    story.link(shelf, folder[0]);
    awaitVerdicts();
    story.world.runFor(3_000);

    assertThat(story.oracle.verdicts().sizes().get(cut).objects()).isEqualTo(folder.length);
    assertThat(waiting()).isEmpty();
    story.settle();
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void aLargeDeleteInsideASetStillWaitsOnceItsTopIsBack() {
    story.order(new Order.SetSweepLimit(10));
    long[] project = project(2, 12);
    long dropped = story.unlink(ROOT, project[0]);
    story.unlink(project[0], project[1]);
    assertWaiting(dropped, 27);

    story.link(ROOT, project[0]);

    assertWaiting(dropped, 13);
  }

  @Test
  void aSmallDeleteOvertakesALongWalkAndIsCountedLater() {
    long[] small = story.folder(2, 1);
    long folder = story.folder(LARGE, 1)[0];
    story.order(new Order.SetSweepLimit(10));
    long cut = beginLongWalk(ROOT, folder);

    long deleted = story.unlink(ROOT, small[0]);
    runWhileItWalks(cut);

    assertThat(story.present(small)).as("left behind").isEmpty();
    story.world.wires().heal();
    story.settle();
    assertThat(story.oracle.verdicts().sizes().get(deleted).objects()).isEqualTo(3);
  }

  @Test
  void aDeleteInsideTheWalkedSetDoesNotOvertake() {
    long[] folder = story.folder(LARGE, 1);
    story.order(new Order.SetSweepLimit(10));
    long cut = beginLongWalk(ROOT, folder[0]);

    story.unlink(folder[0], folder[1]);
    runWhileItWalks(cut);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
  }

  @Test
  void whatOvertakesTakesNoneOfTheWalkedCommitsOrphans() {
    long note = story.child(ROOT);
    long loose = story.child(ROOT);
    long folder = story.folder(LARGE, 1)[0];
    story.order(new Order.SetSweepLimit(10));
    long cut = beginLongWalk(ROOT, folder, loose);

    story.commit(draft -> draft.link(note, loose).unlink(ROOT, note));
    runWhileItWalks(cut);

    assertThat(story.present(note, loose)).containsExactly(loose);
  }

  @Test
  void aCommitThatIsPastTheLimitDoesNotOvertake() {
    long[] small = story.folder(10, 1);
    long folder = story.folder(LARGE, 1)[0];
    story.order(new Order.SetSweepLimit(10));
    long cut = beginLongWalk(ROOT, folder);

    story.unlink(ROOT, small[0]);
    runWhileItWalks(cut);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
  }

  /** Three of 2,105 objects are few, but not three of the four that the walked commit leaves. */
  @Test
  void norDoesOneThatIsPastAShareOfWhatTheWalkedCommitLeft() {
    long[] small = story.folder(2, 1);
    long folder = story.folder(LARGE, 1)[0];
    setLimit("50%");
    long cut = beginLongWalk(ROOT, folder);

    story.unlink(ROOT, small[0]);
    runWhileItWalks(cut);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
  }

  @Test
  void aShareIsOfWhatWasReachableBeforeTheCommit() {
    long[] past = story.folder(25, 1);
    story.folder(72, 1);
    setLimit("25%");

    long dropped = story.unlink(ROOT, past[0]);
    story.folder(400, 1);

    assertWaiting(dropped, 26);
  }

  @Test
  void exactlyThatShareGoesThoughTheNextCommitLeavesLittle() {
    long[] within = story.folder(LARGE - 1, 1);
    long[] rest = story.folder(LARGE - 2, 1);
    setLimit("50%");

    story.unlink(ROOT, within[0]);
    long dropped = story.unlink(ROOT, rest[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).as("reclaimed").isEqualTo(LARGE);
    assertThat(waiting()).singleElement().matches(sweep -> sweep.id() == dropped);
  }

  @Test
  void theGateRefusesASetThatWasFoundUnderAHigherLimit() {
    long dropped = story.unlink(ROOT, story.folder(8, 1)[0]);
    boolean[] found = {false};
    story.world.wires().drop(message -> message.request() instanceof LimitCalls.Ask);
    story
        .world
        .wires()
        .delay(
            message -> {
              boolean isFirstStep = !found[0] && message.request() instanceof SweepStep;
              found[0] |= isFirstStep;
              return isFirstStep ? 200 : 0;
            });
    story.world.runUntil(() -> found[0]);

    story.order(new Order.SetSweepLimit(5));
    story.world.runFor(5_000);
    story.world.wires().heal();

    assertThat(log).anyMatch(SweepRecord.Condemn.class::isInstance);
    assertWaiting(dropped, 9);
  }

  @Test
  void aDeposedJudgesLateVerdictChangesNothing() {
    long[] folder = story.folder(4, 1);
    awaitVerdicts();
    Node deposed = story.judge();
    List<LedgerCalls.Submit> lost = new ArrayList<>();
    story
        .world
        .wires()
        .drop(
            message ->
                message.from().equals(deposed.name())
                    && message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof JudgeRecord.Verdict
                    && lost.add(submit));
    story.order(new Order.Pause("so that the folder outlasts the change of judges"));
    story.unlink(ROOT, folder[0]);
    story.world.runUntil(() -> !lost.isEmpty());
    deposed.machine().pause();
    story.link(ROOT, folder[0]);
    awaitVerdicts();
    story.world.wires().heal();

    story.forge(lost.getFirst());
    deposed.machine().resume();

    story.settle();
    assertThat(story.present(folder)).hasSize(folder.length);
    assertThat(story.counted("safety_alarms")).as("alarms").isZero();
  }

  /** The ranks of what it links again are logged after the pieces that unmark it. */
  @Test
  void anAttemptThatEndsBeforeItsVerdictUnmarksNothing() {
    story.order(new Order.Pause("so that the folder can be linked again"));
    long folder = story.folder(LARGE, 1)[0];
    long shelf = story.child(ROOT);
    story.unlink(ROOT, folder);
    awaitVerdicts();
    long before = judged();
    Node first = story.judge();
    boolean[] dropped = {false};
    story
        .world
        .wires()
        .drop(
            message -> {
              boolean isLast =
                  message.request() instanceof LedgerCalls.Submit submit
                      && submit.record() instanceof JudgeRecord.Verdict verdict
                      && verdict.attempt() != 0
                      && verdict.result().through() >= story.oracle.lastCommit()
                      && story.oracle.lastCommit() > before;
              dropped[0] |= isLast;
              return isLast;
            });

    story.link(shelf, folder);
    story.world.runUntil(() -> dropped[0]);
    story.restart(List.of(first));
    story.world.wires().heal();
    awaitVerdicts();

    assertThat(story.oracle.verdicts().judged().reachable()).isEqualTo(LARGE + 3);
  }

  @Test
  void aBatchGetsNoRowsOnceItsCommitsAreJudged() {
    long folder = story.folder(2, 1)[0];

    assertLateCopyIsRefused("GetRows", () -> story.unlink(ROOT, folder));
  }

  @Test
  void norDoesAWalkOnceALaterCommitIs() {
    long folder = story.folder(LARGE, 1)[0];

    assertLateCopyIsRefused(
        "GetSupports",
        () -> {
          story.unlink(ROOT, folder);
          story.child(ROOT);
        });
  }

  /** The dates are gone, so an answer would show the present as if it were the past. */
  private void assertLateCopyIsRefused(String name, Runnable commits) {
    story.order(new Order.Pause("so that the rows stay"));
    awaitVerdicts();
    List<Wires.Message> sent = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.reply() == null && is(name, message.request())) {
                sent.add(message);
              }
            });
    commits.run();
    awaitVerdicts();
    story.world.runFor(1_000);

    Wires.Message late = sent.getFirst();
    assertThatThrownBy(() -> story.forge(late.to(), late.request()), "a late request")
        .hasMessageContaining("judged meanwhile");
  }

  @Test
  void anOrphanThatIsInUseDoesNotOvertake() {
    long note = story.child(ROOT);
    long cut = beginLongWalk(ROOT, story.folder(LARGE, 1)[0]);

    story.unlink(ROOT, note);
    story.world.runFor(Story.GRACE_MS / 2);
    story.commit(draft -> draft.write(note));
    runWhileItWalks(cut);

    assertThat(story.counted("objects_spared")).as("condemned in vain").isZero();
  }

  /** The line would give the ring's only candidate a support, so that no sweep looks further. */
  @Test
  void aSweepsLineFromBeforeABuildIsIgnored() {
    long[] ring = ring(2);
    long before = story.oracle.position();
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    long dropped = story.unlink(ROOT, ring[0]);
    awaitVerdicts();

    var line = new CollectorRecord.Lowered(ring[0], new Rank(-1, 0), ring[1]);
    story.forge(new LedgerCalls.Submit(new CollectorRecord.Rerank(before, List.of(line), dropped)));

    story.settle();
  }

  @Test
  void aLargeCommitCountsWhatOnlyACutFolderStillHolds() {
    long[] folder = story.folder(LARGE, 1);
    long cut = story.child(ROOT);
    story.link(cut, folder[1]);
    awaitVerdicts();
    Node judge = story.judge();

    judge.machine().pause();
    story.unlink(ROOT, cut);
    long dropped = story.unlink(ROOT, folder[0]);
    story.link(ROOT, cut);
    judge.machine().resume();
    awaitVerdicts();

    assertThat(story.oracle.verdicts().sizes().get(dropped).objects()).isEqualTo(LARGE + 1);
  }

  @Test
  void aFormerSupportThatHasMovedUpKeepsNoCycle() {
    assertCycleGoes(this::awaitVerdicts);
  }

  @Test
  void norDoesOneThatIsBackBeforeTheJudgeHasLooked() {
    assertCycleGoes(
        () -> {
          long last = story.oracle.lastCommit();
          boolean[] isSent = {false};
          story
              .world
              .wires()
              .delay(
                  it -> {
                    boolean isLate =
                        it.request() instanceof LedgerCalls.Submit submit
                            && submit.record() instanceof JudgeRecord.Verdict verdict
                            && verdict.result().through() >= last;
                    isSent[0] |= isLate;
                    return isLate ? 1_000 : 0;
                  });
          story.world.runUntil(() -> isSent[0]);
        });
  }

  /** The parent moves up only in a verdict that ends while it hangs from the far object. */
  private void assertCycleGoes(Runnable afterTheMove) {
    long parent = story.child(ROOT);
    long child = story.child(parent);
    long far = chain(60)[59];
    awaitVerdicts();
    Node judge = story.judge();

    judge.machine().pause();
    story.unlink(parent, child);
    story.commit(draft -> draft.unlink(ROOT, parent).link(far, parent));
    judge.machine().resume();
    afterTheMove.run();
    story.unlink(far, parent);
    story.commit(draft -> draft.link(parent, child).link(child, parent));
    story.world.wires().heal();

    story.settle();
  }

  @Test
  void whatAFormerSupportLinksAgainMovesUpWithIt() {
    long parent = story.child(ROOT);
    long child = story.child(parent);
    long far = chain(60)[59];
    awaitVerdicts();
    Node judge = story.judge();

    judge.machine().pause();
    story.unlink(parent, child);
    story.commit(draft -> draft.unlink(ROOT, parent).link(far, parent));
    story.link(parent, child);
    judge.machine().resume();

    story.settle();
  }

  @Test
  void anObjectWithNoKnownSupportFallsWithItsReferrers() {
    long[] folder = story.folder(2, 1);
    long shared = story.child(folder[1]);
    story.runUntilFloorPasses(story.link(folder[2], shared));
    // Without the flood, a new index knows only the supports of objects with one referrer.
    story.world.wires().drop(message -> is("Enlist", message.request()));
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    story.unlink(ROOT, folder[0]);

    story.healOnceJudged();
    story.settle();
  }

  /** Returns the commit, whose walk then stands still for {@link #WALK_MS}. */
  private long beginLongWalk(long parent, long... tops) {
    awaitVerdicts();
    boolean[] begun = {false};
    story
        .world
        .wires()
        .delay(
            message -> {
              boolean walks = !begun[0] && is("Read", message.request());
              begun[0] |= walks;
              return walks ? WALK_MS : 0;
            });
    long cut = drop(parent, tops);
    story.world.runUntil(() -> begun[0]);
    return cut;
  }

  private void runWhileItWalks(long cut) {
    story.world.runFor(4 * Story.GRACE_MS);
    assertThat(judged()).isLessThan(cut);
  }

  private void setLimit(String limit) {
    story.order(new Order.SetSweepLimit(SweepLimit.parse(limit).orElseThrow()));
  }

  @Test
  void aLedgerThatIsSilentForSomeSecondsCostsNoSecondWalk() {
    long[] tree = story.treeWithParentPointers(LARGE, 50);
    awaitVerdicts();
    long untilMs = story.world.millis() + 12_000;
    story
        .world
        .wires()
        .drop(
            message ->
                story.world.millis() < untilMs
                    && message.request() instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof JudgeRecord.Piece);

    story.unlink(ROOT, tree[0]);
    awaitVerdicts();

    assertThat(story.world.millis()).isGreaterThan(untilMs);
    assertThat(story.counted("verdicts_retried")).isZero();
  }

  private void awaitVerdicts() {
    story.world.runUntil(() -> judged() >= story.oracle.lastCommit());
  }

  private long judged() {
    return story.oracle.verdicts().judged().through();
  }
}
