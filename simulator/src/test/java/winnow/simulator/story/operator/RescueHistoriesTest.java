package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.Refusal;
import winnow.gateway.rescue.RescueCheck;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Layout;
import winnow.simulator.oracle.Graph;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/**
 * While an orphan exists, the operator can get it back. These random histories mix deletions from
 * one parent, shared subtrees and approvals, and the oracle judges every refusal on the way. {@code
 * -Dhistories=N} tries more.
 */
class RescueHistoriesTest {
  static IntStream seeds() {
    int first = Integer.getInteger("first", 0);
    return IntStream.range(first, first + Integer.getInteger("histories", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theRunbooksStepsBringBackEveryOrphan(int seed) {
    History history = new History(seed, Story.GRACE_MS);
    for (int step = 0; step < 40; step++) {
      history.step();
    }
    history.rescueAll();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whereBodiesHoldIdsAllCommitsAreUndoneNewestFirst(int seed) {
    History history = new History(seed, 600_000);
    history.undoAll(history::change, 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soAreDeletesWhoseWindowsEndedInAPause(int seed) {
    History history = new History(seed, Story.GRACE_MS);
    history.story.order(new Order.Pause("accident"));
    history.undoAll(history::delete, 5_000);
  }

  private static final class History extends RescueStories {
    private final Dice dice;
    private final Graph graph;
    private final List<Long> commits = new ArrayList<>();
    private final List<Long> folders = new ArrayList<>();
    private final long found;

    History(int seed, long graceMs) {
      super(new Story(seed, new Layout(1, 0, 1, 2, 1, 3, graceMs, CollectorTuning.STANDARD)));
      dice = new Dice(new SplittableRandom(seed));
      graph = story.oracle.graph();
      found = story.child(ROOT);
      for (int i = 0; i < 3; i++) {
        folders.add(story.folder(dice.chance(0.3) ? 70 : 8, 16)[0]);
        long[] tree = story.treeWithParentPointers(3 + dice.below(12), 3);
        story.commit(draft -> draft.unlink(ROOT, tree[0]).link(dice.among(folders), tree[0]));
        story.link(dice.among(folders), tree[dice.chance(0.5) ? 0 : tree.length - 1]);
      }
      story.order(new Order.SetSweepLimit(3));
    }

    void step() {
      switch (dice.among(List.of(0, 0, 0, 0, 1, 2, 3, 4))) {
        case 0 -> change();
        case 1 -> story.world.runFor(dice.spread(10_000));
        case 2 -> approveOne();
        case 3 -> useTheTrash();
        default -> {
          if (!commits.isEmpty()) {
            succeeds(story.client.undo(ticket(), dice.among(commits), dice.chance(0.5)));
          }
        }
      }
    }

    void change() {
      long folder = dice.among(folders);
      switch (dice.among(List.of(0, 0, 0, 1, 2, 3, 4))) {
        case 0 -> delete();
        case 1 -> commit(draft -> draft.link(folder, someLiveObject()));
        case 2 -> {
          long id = story.newId();
          commit(draft -> draft.create(id).link(someLiveObject(), id));
        }
        case 3 ->
            commit(
                draft ->
                    takeFrom(draft, dice.among(folders)).forEach(id -> draft.link(folder, id)));
        default -> commit(draft -> draft.write(someLiveObject()));
      }
    }

    void delete() {
      long folder = dice.chance(0.7) ? folders.getFirst() : dice.among(folders);
      commit(draft -> takeFrom(draft, folder));
    }

    private List<Long> takeFrom(Draft draft, long folder) {
      List<Long> children = new ArrayList<>(newest(folder).refs());
      children.removeAll(folders);
      Collections.rotate(children, dice.below(100));
      List<Long> taken = children.stream().limit(1 + dice.spread(5)).toList();
      taken.forEach(id -> draft.unlink(folder, id));
      return taken;
    }

    private long someLiveObject() {
      return dice.among(
          graph.present().stream()
              .map(Life::id)
              .filter(id -> graph.isReachable(id) && id != ROOT && id != found)
              .toList());
    }

    private void useTheTrash() {
      if (!graph.orphans().isEmpty()) {
        long id = dice.among(graph.orphans()).id();
        Consumer<Draft> edit = dice.chance(0.5) ? it -> it.write(id) : it -> it.write(id).clear();
        Api.Transaction transaction = story.transaction(16, edit);
        succeeds(() -> story.client.commit(transaction));
      }
    }

    private void approveOne() {
      var questions = story.status().sweeps();
      if (!questions.isEmpty()) {
        succeeds(() -> story.client.order(new Order.Approve(dice.among(questions).id())));
      }
    }

    private void commit(Consumer<Draft> edit) {
      Api.Transaction transaction = story.transaction(16, edit);
      if (!transaction.writes().isEmpty()) {
        commits.add(story.ask(() -> story.client.commit(transaction)));
      }
    }

    void rescueAll() {
      story.order(new Order.Pause("accident"));
      story.world.runFor(2_000);
      for (int tries = 0; !graph.orphans().isEmpty(); tries++) {
        assertThat(tries).as("tries").isLessThan(100);
        long orphan = dice.among(graph.orphans()).id();
        long commit = story.ask(() -> story.client.explain(orphan)).mark();
        if (!undoes(new Api.Undo(commit, false, false), orphan)) {
          undoes(new Api.Undo(commit, true, true), orphan);
        }
        if (!graph.isReachable(orphan)) {
          story.world.runFor(1_000);
          long mark = story.ask(() -> story.client.explain(orphan)).mark();
          story.ask(story.client.relinkCommit(ticket(), mark, found));
        }
        assertThat(graph.isReachable(orphan)).as("%d is back", orphan).isTrue();
        story.world.runFor(1_000);
      }
    }

    /** Returns whether the undo was made. Its verdict must not vouch for an orphan that is left. */
    private boolean undoes(Api.Undo undo, long orphan) {
      Supplier<Api.Undone> call = story.client.undo(ticket(), undo);
      AtomicLong made = new AtomicLong();
      if (!succeeds(() -> made.addAndGet(call.get().tid()))) {
        return false;
      }
      switch (check(it -> it.ofUndo(undo, made.get()))) {
        case RescueCheck.Kept _ -> assertThat(graph.isReachable(orphan)).as("kept").isTrue();
        case RescueCheck.Unreached(long id) -> assertThat(graph.isReachable(id)).isFalse();
        case RescueCheck.LeftBehind left -> assertThat(graph.isReachable(left.id())).isFalse();
        case RescueCheck.NotKnown _ -> {}
      }
      return true;
    }

    void undoAll(Runnable change, int longestWaitMs) {
      story.ask(() -> story.client.declare(true));
      Map<Long, Life.Version> before =
          graph.present().stream().collect(Collectors.toMap(Life::id, Life::newest));
      for (int step = 0; step < 15; step++) {
        change.run();
      }
      for (long tid : commits.reversed()) {
        story.world.runFor(dice.spread(1 + longestWaitMs));
        undo(tid, false);
      }
      before.forEach(
          (id, version) -> {
            assertThat(newest(id).refs()).isEqualTo(version.refs());
            assertThat(newest(id).body()).isEqualTo(version.body());
          });
    }

    private boolean succeeds(Supplier<?> call) {
      try {
        story.ask(call);
        return true;
      } catch (Refusal _) {
        // The oracle has judged it.
        return false;
      }
    }
  }
}
