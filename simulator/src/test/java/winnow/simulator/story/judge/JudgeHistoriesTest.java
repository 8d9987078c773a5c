package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.collector.judge.JudgeTuning;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;
import winnow.world.RequestNames;
import winnow.world.Wires;

/**
 * Dense random histories against a judge that keeps falling behind. The simulator's editors pause
 * between commits, so its batches mostly hold one. {@code -Dhistories=N} tries more.
 */
class JudgeHistoriesTest {
  private static final int FIRST = Integer.getInteger("first", 0);
  private static final int HISTORIES = Integer.getInteger("histories", 12);
  private static final int COMMITS = 300;
  private static final int LIVING = 25;

  /** An epoch takes every commit, a few, or one that it mostly leaves on disk. */
  private static final List<Integer> EPOCH_BYTES = List.of(2 << 20, 4_000, 300);

  @Test
  void inBatches() {
    runEach(2_048);
  }

  @Test
  void inBatchesAndAlone() {
    runEach(8);
  }

  @Test
  void mostlyAlone() {
    runEach(3);
  }

  @Test
  void aloneAndInRuns() {
    for (int seed = FIRST; seed < FIRST + HISTORIES; seed++) {
      try {
        new History(seed, 3, 3).withRuns().run();
        if (seed < FIRST + HISTORIES / 3) {
          new History(seed, 3, 3).withRuns().runBetweenBuilds();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("history " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  /**
   * A judge that is seconds behind reads through entries. On so many partitions it also gets
   * neighbours.
   */
  @Test
  void farBehindOnManyPartitions() {
    History history = new History(FIRST, 2_048, 81);
    history.run();
    assertThat(history.story.counted("past_pages_entered")).as("pages entered").isPositive();
    assertThat(history.story.counted("hedged_calls")).as("hedged calls").isPositive();
  }

  /** The oracle checks that nothing overtakes before it is due, or past the limit. */
  @Test
  void whileOneCommitIsWalkedForLong() {
    long overtaking = 0;
    for (int seed = FIRST; seed < FIRST + HISTORIES / 3; seed++) {
      History history = new History(seed, 32, 3);
      try {
        history.runBehindALongWalk();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("history " + seed + ": " + e.getMessage(), e);
      }
      overtaking += history.story.counted("objects_overtaking");
    }
    assertThat(overtaking).as("objects that overtook").isGreaterThan(HISTORIES);
  }

  /** A search trusts the supports that builds leave, and its helpers may die at any call. */
  @Test
  void aloneBetweenBuildsAndCrashes() {
    for (int seed = FIRST; seed < FIRST + HISTORIES / 3; seed++) {
      try {
        new History(seed, 3, 3).runBetweenBuilds();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("history " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  private static void runEach(int batchRows) {
    for (int seed = FIRST; seed < FIRST + HISTORIES; seed++) {
      try {
        new History(seed, batchRows, 3).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("history " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  private static final class History {
    private final Dice dice;
    private final Story story;
    private final double backLinks;

    /** Whether the judge hears nothing for seconds, and some of its calls lag. */
    private final boolean strained;

    /** Objects that have lately lost a reference. */
    private final List<Long> clipboard = new ArrayList<>();

    History(int seed, int batchRows, int partitions) {
      strained = partitions > 3;
      dice = new Dice(new SplittableRandom(31L * seed + batchRows));
      long graceMs = dice.oneOf(300L, 2_000L);
      int epochBytes = strained ? 1 : EPOCH_BYTES.get(seed % EPOCH_BYTES.size());
      story =
          new Story(
              seed, new Layout(3, 0, 1, 2, 1, partitions, graceMs, tuning(batchRows, epochBytes)));
      story.world.tune(batchRows > 3 ? JudgeTuning.STANDARD : JudgeTuning.WITHOUT_RUNS);
      backLinks = dice.oneOf(0.0, 0.3, 1.0);
    }

    History withRuns() {
      story.world.tune(JudgeTuning.STANDARD);
      return this;
    }

    void run() {
      if (dice.chance(0.3)) {
        story.order(new Order.SetSweepLimit(dice.oneOf(2, 5)));
      }
      for (int commits = 0; commits < (strained ? COMMITS / 3 : COMMITS); ) {
        Node judge = story.judge();
        slowSomeRequests();
        if (strained) {
          story.world.wires().drop(it -> RequestNames.is("GetEvents", it.request()));
        }
        boolean frozen = !strained && dice.chance(0.4);
        if (frozen) {
          judge.machine().pause();
        }
        for (int burst = 1 + dice.below(12); burst > 0; burst--, commits++) {
          commit();
          story.world.runFor(strained ? 600 : dice.spread(20));
        }
        if (strained) {
          story.world.wires().heal();
          story
              .world
              .wires()
              .delay(
                  it -> RequestNames.is("GetEvents", it.request()) && dice.chance(0.2) ? 100 : 0);
          awaitVerdicts();
        }
        if (frozen) {
          judge.machine().resume();
        }
        if (dice.chance(0.04)) {
          story.restart(List.of(dice.among(story.fleet.nodes(Role.COLLECTOR))));
        }
        story.world.runFor(dice.spread(600));
      }
      finish();
    }

    void runBehindALongWalk() {
      story.order(new Order.SetSweepLimit(dice.oneOf(2, 5, 1_000)));
      for (int commits = 0; commits < COMMITS / 3; commits++) {
        commit();
      }
      long folder = story.folder(40, 1)[0];
      awaitVerdicts();
      story.world.wires().delay(it -> RequestNames.is("GetTouched", it.request()) ? 20_000 : 0);
      story.unlink(ROOT, folder);
      for (int commits = 0; commits < COMMITS; commits++) {
        commit();
        story.world.runFor(dice.spread(600));
      }
      finish();
    }

    void runBetweenBuilds() {
      story.world.wires().watch(this::sometimesCrashAChecker);
      for (int round = 0; round < 8; round++) {
        commitSome();
        story.world.runFor(dice.spread(3_000));
        if (dice.chance(0.3)) {
          story.world.wires().drop(it -> RequestNames.is("SetHints", it.request()));
        }
        boolean[] built = {false};
        story.oracle.watch(entry -> built[0] |= entry.record() instanceof LedgerRecord.Rebuilt);
        story.order(
            dice.chance(0.7)
                ? new Order.RebuildPartitions(IdSet.of(dice.below(3)))
                : new Order.Rebuild());
        commitSome();
        story.world.runUntil(() -> built[0]);
        story.world.wires().heal();
      }
      commitSome();
      finish();
    }

    private void commitSome() {
      for (int left = dice.below(30); left > 0; left--) {
        commit();
        story.world.runFor(dice.spread(200));
      }
    }

    private void sometimesCrashAChecker(Wires.Message message) {
      if (RequestNames.is("FindUnseated", message.request()) && dice.chance(0.05)) {
        Node node = story.fleet.node(dice.chance(0.5) ? message.to() : message.from());
        story.client.loop().execute(() -> story.restart(List.of(node)));
      }
    }

    private void awaitVerdicts() {
      story.world.runUntil(
          () -> story.oracle.verdicts().judged().through() >= story.oracle.lastCommit());
    }

    private void finish() {
      story.world.wires().heal();
      story.settle();
      assertThat(story.counted("safety_alarms") + story.counted("index_rows_missing"))
          .as("alarms")
          .isZero();
    }

    private void slowSomeRequests() {
      String name = dice.oneOf("GetEvents", "GetRows", "GetTouched", "GetSupports");
      long delayMs = dice.oneOf(0L, 0L, 0L, 30L, name.equals("GetTouched") ? 700L : 0L);
      story.world.wires().delay(it -> RequestNames.is(name, it.request()) ? delayMs : 0);
    }

    private void commit() {
      try {
        story.commit(
            draft -> {
              for (int edits = dice.oneOf(1, 1, 1, 2, 3); edits > 0; edits--) {
                edit(draft);
              }
            });
      } catch (Refusal _) {
        // It named an object that was reclaimed on the way, and the oracle has checked that.
      }
    }

    private void edit(Draft draft) {
      int choice = dice.below(10);
      if (choice < (living().size() < LIVING ? 3 : 0)) {
        grow(draft);
      } else if (choice < 7) {
        cut(draft);
      } else if (choice < 9 && !clipboard.isEmpty()) {
        draft.link(some(), clipboard.removeLast());
      } else {
        draft.link(some(), some());
      }
    }

    private void cut(Draft draft) {
      long parent = some();
      for (int tries = 0; tries < 3 && refsOf(parent).isEmpty(); tries++) {
        parent = some();
      }
      List<Long> refs = draft.write(parent);
      if (!refs.isEmpty()) {
        Long child = dice.among(refs);
        refs.removeAll(Set.of(child));
        clipboard.add(child);
      }
    }

    private void grow(Draft draft) {
      List<Long> family = new ArrayList<>(List.of(some()));
      for (int left = 1 + dice.below(6); left > 0; left--) {
        long parent = dice.chance(0.6) ? family.getLast() : dice.among(family);
        long child = story.newId();
        draft.create(child);
        if (dice.chance(0.9)) {
          draft.link(parent, child);
        }
        if (dice.chance(backLinks)) {
          draft.link(child, parent);
        }
        if (dice.chance(0.3)) {
          draft.link(child, some());
        }
        family.add(child);
      }
    }

    private List<Long> refsOf(long id) {
      return story.oracle.graph().get(id).newest().refs();
    }

    private long some() {
      List<Life> orphans = story.oracle.graph().orphans();
      if (!orphans.isEmpty() && dice.chance(0.2)) {
        return dice.among(orphans).id();
      }
      return dice.chance(0.03) ? ROOT : dice.among(living());
    }

    private List<Long> living() {
      var graph = story.oracle.graph();
      return graph.present().stream().map(Life::id).filter(graph::isReachable).toList();
    }

    private CollectorTuning tuning(int batchRows, int epochBytes) {
      CollectorTuning usual = CollectorTuning.STANDARD;
      return new CollectorTuning(
          dice.oneOf(1, 2, 64),
          4,
          batchRows,
          dice.oneOf(2, 100),
          dice.oneOf(4, 50_000),
          usual.followRows(),
          dice.oneOf(2, 100),
          usual.purgeIds(),
          epochBytes,
          new CollectorTuning.Paging(
              dice.oneOf(8, 4_096), 4_096, dice.oneOf(1, 100), 128, 64, 64, 64, 4_096, 3),
          new CollectorTuning.Searching(dice.oneOf(1, 2, 48), 128, 100, 2_000),
          usual.sweeping(),
          new CollectorTuning.Early(batchRows + 1, 4, 120_000),
          usual.spreading(),
          usual.storage());
    }
  }
}
