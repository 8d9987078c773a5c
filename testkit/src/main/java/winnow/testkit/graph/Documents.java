package winnow.testkit.graph;

import java.util.function.LongConsumer;

/**
 * The places in a branch of {@link Shape#DOCUMENTS}. Each run of 30 is a document, laid out as a
 * heap. The first is the folder, whose objects also hold the other documents.
 */
final class Documents {
  private static final int SIZE = 30;

  private Documents() {}

  static long among(long objects) {
    return objects / SIZE;
  }

  /** Whether a folder holds the object, which then has no pointer back. */
  static boolean isHead(long place) {
    return place > 0 && place % SIZE == 0;
  }

  static boolean showsPicture(long place) {
    return place % SIZE == SIZE - 1;
  }

  /** The place is not the branch's first. */
  static long above(long place) {
    long inside = place % SIZE;
    return inside == 0 ? among(place) % SIZE : place - inside + Heap.above(inside);
  }

  static void forEachBelow(long place, int branchSize, LongConsumer action) {
    long inside = place % SIZE;
    Heap.forEachBelow(inside, SIZE, child -> action.accept(place - inside + child));
    if (place < SIZE) {
      for (long held = place == 0 ? SIZE : place; held < among(branchSize); held += SIZE) {
        action.accept(held * SIZE);
      }
    }
  }
}
