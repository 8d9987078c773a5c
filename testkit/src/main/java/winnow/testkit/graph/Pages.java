package winnow.testkit.graph;

import java.util.function.LongConsumer;

/**
 * The places in a branch of {@link Shape#PAGES}. A heap comes first, and its last objects hold a
 * page each. A page is a chain of 20 revisions, whose oldest refers to a picture.
 */
record Pages(int branchSize) {
  private static final int REVISIONS = 20;
  private static final int SIZE = REVISIONS + 1;

  /** One for each document of a {@link Region}'s branch. */
  private static final int MOST = 100;

  /** The place of the picture that a document shows. */
  long picture(long document) {
    return heapSize() + document % count() * SIZE + REVISIONS;
  }

  boolean isInHeap(long place) {
    return place < heapSize();
  }

  /** The place is not the branch's first. */
  long above(long place) {
    if (isInHeap(place)) {
      return Heap.above(place);
    }
    long past = place - heapSize();
    return past % SIZE == 0 ? heapSize() - 1 - past / SIZE : place - 1;
  }

  void forEachBelow(long place, LongConsumer action) {
    if (isInHeap(place)) {
      Heap.forEachBelow(place, heapSize(), action);
      long page = heapSize() - 1 - place;
      if (page < count()) {
        action.accept(heapSize() + page * SIZE);
      }
    } else if ((place - heapSize()) % SIZE < REVISIONS) {
      action.accept(place + 1);
    }
  }

  private int count() {
    return Math.min(MOST, branchSize / 2 / SIZE);
  }

  private long heapSize() {
    return branchSize - (long) count() * SIZE;
  }
}
