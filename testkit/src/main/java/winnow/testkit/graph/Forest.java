package winnow.testkit.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * A graph of any size whose every reference is computed, so that nothing of it is held in memory.
 *
 * <p>A trunk, made in one commit, ends in a twig for each branch. A branch is a tree, made in one
 * commit that also hangs it on its twig, so branches load in parallel and are never unreachable. A
 * second pass rewrites some objects, and adds the references between branches.
 *
 * <p>Objects are numbered: the branches in turn, then the trunk. The trunk is laid out as a heap,
 * and so is each branch, unless it has {@link Documents} or {@link Pages}.
 *
 * @param branchSize objects in each branch
 * @param parent a live object above the forest
 * @param outside the id outside the forest that the object with a number refers to, if it does
 * @param ids the id of the object with a number
 */
public record Forest(
    Shape shape,
    int branches,
    int branchSize,
    long parent,
    LongUnaryOperator outside,
    LongUnaryOperator ids) {

  private static final int REWRITTEN_ONE_IN = 37;
  private static final int SHARING_ONE_IN = 10;

  /** The objects in a trunk that has at least this many leaves. */
  static int trunkSize(int branches) {
    return branches + Math.ceilDiv(branches, Heap.FANOUT - 1);
  }

  public int trunkSize() {
    return trunkSize(branches);
  }

  /** The objects in branches. They have the numbers below this one. */
  public long foliage() {
    return (long) branches * branchSize;
  }

  public long size() {
    return foliage() + trunkSize();
  }

  public long id(long number) {
    return ids.applyAsLong(number);
  }

  public long top() {
    return id(foliage());
  }

  /** The number of a branch's first object, from which the rest of it is reached. */
  public long first(int branch) {
    return (long) branch * branchSize;
  }

  /** The number of the trunk's object that holds this branch. */
  long twig(int branch) {
    return size() - branches + branch;
  }

  /** The number of the object above this one, which is not the top. */
  public long above(long number) {
    if (number >= foliage()) {
      return foliage() + Heap.above(number - foliage());
    }
    long place = number % branchSize;
    if (place == 0) {
      return twig((int) (number / branchSize));
    }
    long above =
        switch (shape) {
          case DOCUMENTS -> Documents.above(place);
          case PAGES -> new Pages(branchSize).above(place);
          default -> Heap.above(place);
        };
    return number - place + above;
  }

  /** How often the object is written after its creation, once loading is over. */
  public int revision(long number) {
    if (number >= foliage()) {
      return number < twig(0) ? 0 : shape.isChain() ? 2 : 1;
    }
    long place = number % branchSize;
    boolean linksOtherBranch =
        switch (shape) {
          case BTREE -> place == firstLeaf() || place == branchSize - 1;
          case RING -> place == 0;
          case CHAIN -> place == branchSize - 1;
          case SCATTERED_CHAIN -> true;
          case TREE, PARENTS, SUBTREE, DOCUMENTS, PAGES, HUB, FOLDER -> false;
        };
    return linksOtherBranch || number % REWRITTEN_ONE_IN == 0 ? 1 : 0;
  }

  public long[] refs(long number, int revision) {
    var refs = new LongArrayList();
    if (number >= foliage()) {
      addTrunkRefs(refs, number, revision);
    } else {
      addBranchRefs(refs, number, revision > 0);
    }
    if (pointsUp(number)) {
      refs.add(number == foliage() ? parent : id(above(number)));
    }
    return refs.toLongArray();
  }

  private boolean pointsUp(long number) {
    long place = number < foliage() ? number % branchSize : 0;
    return switch (shape) {
      case PARENTS, SUBTREE -> true;
      case DOCUMENTS -> !Documents.isHead(place);
      case PAGES -> new Pages(branchSize).isInHeap(place);
      default -> false;
    };
  }

  private void addTrunkRefs(LongArrayList refs, long number, int revision) {
    Heap.forEachBelow(number - foliage(), trunkSize(), child -> refs.add(id(foliage() + child)));
    int branch = (int) (number - twig(0));
    // A finished chain hangs from the first twig alone.
    if (revision == 1 || (revision == 2 && branch == 0)) {
      refs.add(id(first(branch)));
    }
  }

  private void addBranchRefs(LongArrayList refs, long number, boolean rewritten) {
    long place = number % branchSize;
    long first = number - place;
    LongConsumer add = child -> refs.add(id(first + child));
    if (shape == Shape.DOCUMENTS) {
      Documents.forEachBelow(place, branchSize, add);
    } else if (shape == Shape.PAGES) {
      new Pages(branchSize).forEachBelow(place, add);
    } else if (shape != Shape.CHAIN && !(shape == Shape.SCATTERED_CHAIN && rewritten)) {
      Heap.forEachBelow(place, branchSize, add);
    }
    var across = new LongArrayList();
    switch (shape) {
      case TREE, PARENTS, PAGES -> {}
      case SUBTREE, DOCUMENTS -> {
        if (number % SHARING_ONE_IN == 0 || shape.showsPicture(number)) {
          refs.add(outside.applyAsLong(number));
        }
      }
      case HUB -> refs.add(outside.applyAsLong(number));
      case FOLDER -> refs.add(top());
      case CHAIN -> across.add(number + 1);
      case RING -> across.add(place == 0 ? (first + branchSize) % foliage() : -1);
      case SCATTERED_CHAIN -> {
        if (rewritten && number < foliage() - 1) {
          across.add(number + branchSize < foliage() ? number + branchSize : place + 1);
        }
      }
      case BTREE -> {
        if (place >= firstLeaf()) {
          across.add(place == firstLeaf() ? first - 1 : number - 1);
          across.add(place == branchSize - 1 ? number + 1 + firstLeaf() : number + 1);
        }
      }
    }
    across.forEach(
        (long other) -> {
          if (other >= 0
              && other < foliage()
              && (rewritten || other - other % branchSize == first)) {
            refs.add(id(other));
          }
        });
  }

  private int firstLeaf() {
    return Math.ceilDiv(branchSize - 1, Heap.FANOUT);
  }
}
