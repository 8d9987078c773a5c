package winnow.simulator.story.judge;

import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.Refusal;
import winnow.model.SweepLimit;
import winnow.model.codec.Codec;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Layout;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/**
 * Random histories in which questions stand for long, among rebuilds, partial relinks, moves, edits
 * of the trash, pauses and changes of the window. {@code -Dhistories=N} tries more.
 */
class ProtectionHistoriesTest {
  private static final int STEPS = 60;

  static IntStream seeds() {
    int first = Integer.getInteger("first", 0);
    return IntStream.range(first, first + Integer.getInteger("histories", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aProtectionLastsUntilAnOperatorEndsIt(int seed) {
    new History(seed, Codec.SCHEMA).run();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItDoesInAnUpgrade(int seed) {
    new History(seed, Codec.PREVIOUS_SCHEMA).run();
  }

  @Test
  void soItDoesInAHistoryThatEditsTheTrashBeforeARebuild() {
    new History(439, Codec.SCHEMA).run();
  }

  private static final class History {
    private final Dice dice;
    private final Story story;
    private final boolean isUpgraded;

    /** Objects that have lost a reference, oldest first. */
    private final List<Long> dropped = new ArrayList<>();

    History(int seed, int clusterVersion) {
      dice = new Dice(new SplittableRandom(seed));
      isUpgraded = clusterVersion < Codec.SCHEMA;
      Layout layout = new Layout(1, 0, 1, 2, 1, 3, window(), CollectorTuning.STANDARD);
      story = new Story(seed, layout.atClusterVersion(clusterVersion));
    }

    void run() {
      setLimit();
      for (int step = 0; step < STEPS; step++) {
        if (step == STEPS / 2 && isUpgraded) {
          story.order(new Order.FinalizeUpgrade(Codec.SCHEMA));
        }
        step();
        story.world.runFor(dice.oneOf(0, 0, 300, 1_500));
      }
      story.world.runFor(10_000);
      story.settle();
    }

    private void step() {
      switch (dice.below(16)) {
        case 0, 1, 2 -> grow();
        case 3, 4 -> dropFrom(any(this::isReachable));
        case 5, 6 -> dropFrom(any(id -> !isReachable(id)));
        case 7 -> relink(any(dropped::contains));
        case 8 -> commit(draft -> draft.link(any(_ -> true), any(_ -> true)));
        case 9, 10 -> move();
        case 11, 12 -> story.order(new Order.Rebuild());
        case 13 -> story.order(new Order.SetGrace(window()));
        case 14 ->
            story.order(
                story.status().pauses().isEmpty() ? new Order.Pause("look") : new Order.Resume(0));
        default -> answer();
      }
    }

    private void grow() {
      long[] ids = story.newIds(2 + dice.below(12));
      commit(
          draft -> {
            draft.create(ids).link(any(this::isReachable), ids[0]);
            for (int i = 1; i < ids.length; i++) {
              draft.link(ids[dice.below(i)], ids[i]);
            }
          });
    }

    /** The judge sees the paste in time only if the commits follow each other at once. */
    private void move() {
      int before = dropped.size();
      dropFrom(any(this::isReachable));
      List<Long> cut = List.copyOf(dropped.subList(before, dropped.size()));
      story.world.runFor(dice.oneOf(0, 1_500));
      for (long folder : cut) {
        dropFrom(dice.chance(0.7) ? folder : any(this::isReachable));
      }
      cut.forEach(this::relink);
    }

    private void dropFrom(long parent) {
      List<Long> children =
          story.oracle.graph().get(parent).newest().refs().stream()
              .filter(_ -> dice.chance(0.7))
              .toList();
      dropped.addAll(children);
      commit(draft -> draft.write(parent).removeAll(children));
    }

    private void relink(long id) {
      commit(draft -> draft.link(any(this::isReachable), id));
    }

    private void answer() {
      List<Status.Sweep> asked =
          story.status().sweeps().stream().filter(Status.Sweep::awaitsApproval).toList();
      if (asked.isEmpty() || dice.chance(0.3)) {
        setLimit();
      } else {
        unlessRefused(() -> story.order(new Order.Approve(dice.among(asked).id())));
      }
    }

    private void setLimit() {
      story.order(
          new Order.SetSweepLimit(SweepLimit.parse(dice.oneOf("3", "6", "25%")).orElseThrow()));
    }

    private long window() {
      return dice.oneOf(500L, 2_000L, 8_000L);
    }

    private boolean isReachable(long id) {
      return story.oracle.graph().isReachable(id);
    }

    /** The root, if no object fits. */
    private long any(LongPredicate fits) {
      List<Long> ids =
          story.oracle.graph().present().stream().map(Life::id).filter(fits::test).toList();
      return ids.isEmpty() ? ROOT : dice.among(ids);
    }

    private void commit(Consumer<Draft> edit) {
      unlessRefused(() -> story.commit(edit));
    }

    /** An object may be reclaimed, or a question may end, just before a request names it. */
    private void unlessRefused(Runnable request) {
      try {
        request.run();
      } catch (Refusal refusal) {
        story.fleet.trace().note(() -> "refused: " + refusal.getMessage());
      }
    }
  }
}
