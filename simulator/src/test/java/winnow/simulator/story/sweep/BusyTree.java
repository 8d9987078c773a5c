package winnow.simulator.story.sweep;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/** A tree with parent pointers whose folders are moved, and deleted and soon restored. */
final class BusyTree {
  private static final int FAN_OUT = 3;
  static final long STEP_MS = 100;

  private record Deleted(long id, int restoredAtStep) {}

  private final Story story;
  private final Random random;
  private final long[] ids;
  private final Map<Long, Long> parents = new HashMap<>();
  private final ArrayDeque<Deleted> deleted = new ArrayDeque<>();
  private final boolean movesDeleted;
  private int steps;

  /** With {@code movesDeleted}, objects also move into, out of and within deleted folders. */
  BusyTree(Story story, int size, long seed, boolean movesDeleted) {
    this.story = story;
    this.movesDeleted = movesDeleted;
    random = new Random(seed);
    ids = story.treeWithParentPointers(size, FAN_OUT);
    for (int i = 1; i < size; i++) {
      parents.put(ids[i], ids[(i - 1) / FAN_OUT]);
    }
  }

  /** Makes about one commit, and lets a tenth of a second pass. A deletion lasts 2.5 s. */
  void step() {
    if (!deleted.isEmpty() && deleted.getFirst().restoredAtStep() <= steps) {
      long id = deleted.remove().id();
      story.link(parents.get(id), id);
    }
    long id = ids[1 + random.nextInt(ids.length - 1)];
    long target = ids[random.nextInt(ids.length)];
    if (deleted.stream().noneMatch(each -> each.id() == id)
        && (movesDeleted || isLive(id, target))) {
      if (random.nextInt(3) == 0) {
        story.unlink(parents.get(id), id);
        deleted.add(new Deleted(id, steps + 25));
      } else if (!isBelow(target, id) && target != parents.get(id)) {
        story.commit(draft -> move(draft, id, parents.get(id), target));
        parents.put(id, target);
      }
    }
    steps++;
    story.world.runFor(STEP_MS);
  }

  static void move(Draft draft, long id, long from, long to) {
    draft.unlink(from, id).unlink(id, from).link(to, id).link(id, to);
  }

  private boolean isLive(long... some) {
    return Arrays.stream(some).allMatch(story.oracle.graph()::isReachable);
  }

  private boolean isBelow(long id, long ancestor) {
    return id == ancestor || (parents.containsKey(id) && isBelow(parents.get(id), ancestor));
  }
}
