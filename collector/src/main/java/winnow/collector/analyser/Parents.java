package winnow.collector.analyser;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import winnow.model.log.GraphChange;

/**
 * Finds a parent for each object that a commit creates. It goes breadth first from the older
 * objects, then from the created ones that they do not reach: first those that nothing refers to,
 * and last those in cycles. Objects are named by the places of their writes.
 */
final class Parents {
  private static final int NONE = -1;

  private final GraphChange commit;
  private final int[] writesById;
  private final int[] parents;
  private final int[] depths;

  /** Every write joins it once. */
  private final int[] queue;

  private int queued;
  private int visited;

  /** So many of the queue's first writes are of older objects, or reached from them. */
  private final int linkedWrites;

  Parents(GraphChange commit, int[] writesById) {
    this.commit = commit;
    this.writesById = writesById;
    int writes = commit.creates() == 0 ? 0 : commit.writes();
    parents = new int[writes];
    depths = new int[writes];
    queue = new int[writes];
    Arrays.fill(parents, NONE);
    for (int write = 0; write < writes; write++) {
      if (!commit.creates(write)) {
        reach(write, write, 0);
      }
    }
    descend();
    linkedWrites = queued;
    if (queued < writes) {
      BitSet linked = linked();
      for (int top = linked.nextClearBit(0); top < writes; top = linked.nextClearBit(top + 1)) {
        makeTopIfUnvisited(top);
      }
      makeTopsInCycles();
    }
  }

  /** The referrer by which the search came to a created object, or itself if it is a top. */
  int of(int write) {
    return parents[write];
  }

  /** How many references the search had followed by then. */
  int depthOf(int write) {
    return depths[write];
  }

  /** Whether any of these is unlinked, while the unlinked objects do not form trees. */
  boolean dependOnOrder(LongPredicate ids) {
    BitSet unlinked = new BitSet();
    Arrays.stream(queue, linkedWrites, queued).forEach(unlinked::set);
    return unlinked.stream().anyMatch(write -> ids.test(commit.ids()[write]))
        && unlinked.stream().anyMatch(write -> refersToOthersChild(write, unlinked));
  }

  private boolean refersToOthersChild(int write, BitSet among) {
    return IntStream.range(commit.addedFrom(write), commit.droppedFrom(write))
        .map(at -> writeOf(commit.targets()[at]))
        .anyMatch(to -> to != NONE && among.get(to) && parents[to] != write);
  }

  private BitSet linked() {
    BitSet linked = new BitSet();
    for (int write = 0; write < parents.length; write++) {
      for (int at = commit.addedFrom(write); at < commit.droppedFrom(write); at++) {
        int target = writeOf(commit.targets()[at]);
        if (target != NONE) {
          linked.set(target);
        }
      }
    }
    return linked;
  }

  private void makeTopsInCycles() {
    for (int write = 0; write < parents.length; write++) {
      makeTopIfUnvisited(write);
    }
  }

  private void makeTopIfUnvisited(int write) {
    if (parents[write] == NONE) {
      reach(write, write, 0);
      descend();
    }
  }

  private void descend() {
    while (visited < queued) {
      int parent = queue[visited++];
      for (int at = commit.addedFrom(parent); at < commit.droppedFrom(parent); at++) {
        int child = writeOf(commit.targets()[at]);
        if (child != NONE && parents[child] == NONE) {
          reach(child, parent, depths[parent] + 1);
        }
      }
    }
  }

  private void reach(int write, int parent, int depth) {
    parents[write] = parent;
    depths[write] = depth;
    queue[queued++] = write;
  }

  private int writeOf(long id) {
    int found =
        IntArrays.binarySearch(
            writesById, NONE, (write, _) -> Long.compare(commit.ids()[write], id));
    return found < 0 ? NONE : writesById[found];
  }
}
