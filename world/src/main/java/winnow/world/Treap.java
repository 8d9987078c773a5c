package winnow.world;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** An immutable sorted tree of rows, so that a snapshot is one pointer. Null is the empty tree. */
record Treap(byte[] key, byte[] value, int rank, @Nullable Treap left, @Nullable Treap right) {
  static Treap put(@Nullable Treap tree, byte[] key, byte[] value) {
    if (tree == null) {
      int rank = new SplittableRandom(hash(key)).nextInt();
      return new Treap(key, value, rank, null, null);
    }
    int order = Arrays.compareUnsigned(key, tree.key);
    if (order == 0) {
      return new Treap(key, value, tree.rank, tree.left, tree.right);
    }
    if (order < 0) {
      Treap child = put(tree.left, key, value);
      return child.rank > tree.rank
          ? child.over(child.left, tree.over(child.right, tree.right))
          : tree.over(child, tree.right);
    }
    Treap child = put(tree.right, key, value);
    return child.rank > tree.rank
        ? child.over(tree.over(tree.left, child.left), child.right)
        : tree.over(tree.left, child);
  }

  static @Nullable Treap remove(@Nullable Treap tree, byte[] key) {
    if (tree == null) {
      return null;
    }
    int order = Arrays.compareUnsigned(key, tree.key);
    if (order == 0) {
      return join(tree.left, tree.right);
    }
    return order < 0
        ? tree.over(remove(tree.left, key), tree.right)
        : tree.over(tree.left, remove(tree.right, key));
  }

  /** The first row above the key, or at it if {@code inclusive}. */
  static @Nullable Treap seek(@Nullable Treap tree, byte[] key, boolean inclusive) {
    Treap best = null;
    for (Treap at = tree; at != null; ) {
      int order = Arrays.compareUnsigned(key, at.key);
      if (order == 0 && inclusive) {
        return at;
      }
      best = order < 0 ? at : best;
      at = order < 0 ? at.left : at.right;
    }
    return best;
  }

  static byte @Nullable [] get(@Nullable Treap tree, byte[] key) {
    Treap row = seek(tree, key, true);
    return row != null && Arrays.equals(row.key, key) ? row.value : null;
  }

  private static @Nullable Treap join(@Nullable Treap low, @Nullable Treap high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.rank > high.rank
        ? low.over(low.left, join(low.right, high))
        : high.over(join(low, high.left), high.right);
  }

  private static long hash(byte[] key) {
    long hash = 1;
    for (byte each : key) {
      hash = hash * 257 + each;
    }
    return hash;
  }

  private Treap over(@Nullable Treap newLeft, @Nullable Treap newRight) {
    return new Treap(key, value, rank, newLeft, newRight);
  }
}
