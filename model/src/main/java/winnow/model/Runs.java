package winnow.model;

import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.CharIterator;
import org.roaringbitmap.Container;
import org.roaringbitmap.RunContainer;

/**
 * Finds the runs in one of a bitmap's containers without visiting each id, where its form allows.
 * Stores do this with millions of ids at an Execute, while reads wait.
 */
final class Runs {
  private static final int CONTAINER_IDS = 1 << 16;

  private Runs() {}

  static void visit(Container ids, long base, IdSet.RunConsumer action) {
    switch (ids) {
      case RunContainer runs -> {
        for (int i = 0; i < runs.numberOfRuns(); i++) {
          byBlock(base, runs.getValue(i), runs.getValue(i) + runs.getLength(i) + 1, action);
        }
      }
      case ArrayContainer _ -> visitSparse(ids.getCharIterator(), base, action);
      default -> {
        for (int from = ids.nextValue((char) 0); from >= 0; ) {
          int to = ids.nextAbsentValue((char) from);
          byBlock(base, from, to, action);
          from = to < CONTAINER_IDS ? ids.nextValue((char) to) : -1;
        }
      }
    }
  }

  private static void visitSparse(CharIterator ids, long base, IdSet.RunConsumer action) {
    int from = 0;
    int to = 0;
    while (ids.hasNext()) {
      int low = ids.next();
      if (low != to) {
        byBlock(base, from, to, action);
        from = low;
      }
      to = low + 1;
    }
    byBlock(base, from, to, action);
  }

  private static void byBlock(long base, int from, int to, IdSet.RunConsumer action) {
    while (from < to) {
      int end = Math.min(to, ((from >> Ids.BLOCK_BITS) + 1) << Ids.BLOCK_BITS);
      action.accept(base + from, end - from);
      from = end;
    }
  }
}
