package winnow.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.log.Replayed;
import winnow.replica.Expansion;
import winnow.replica.PartitionState.Piece;
import winnow.store.objects.Header;

/**
 * Divides and weighs a standby's record by the lists that it replaces, which only a store knows. A
 * record of a few kilobytes can empty a hundred lists of megabytes, and each is then read and kept
 * as an old version.
 */
record ReplayedPieces(Contents contents) {
  /** A piece replaces no more references than this, unless it is one object. */
  static final int MOST_REPLACED = 1 << 17;

  /** An object that has this TID for its version was in an earlier piece. */
  Piece<StoreKind.Writes> next(long tid, StoreKind.Writes share) {
    List<Replayed.Version> taken = new ArrayList<>();
    long replaced = 0;
    for (Replayed.Version version : share.replayed()) {
      Header present = contents.headers().get(version.id());
      if (present != null && present.version() == tid) {
        continue;
      }
      replaced += widthOf(present);
      if (replaced > MOST_REPLACED && !taken.isEmpty()) {
        return new Piece<>(new StoreKind.Writes(List.of(), share.isPlain(), tid, taken), false);
      }
      taken.add(version);
    }
    return new Piece<>(new StoreKind.Writes(List.of(), share.isPlain(), 0, taken), true);
  }

  /** Replacing a list takes no more than the worst edit of it. */
  Expansion expansionOf(StoreKind.Writes share) {
    Expansion sum = Expansion.NONE;
    for (Replayed.Version version : share.replayed()) {
      Header present = contents.headers().get(version.id());
      if (present != null && present.inlineRefs() == null) {
        sum = sum.plus(contents.edits().expansionOf(present));
      }
    }
    return sum;
  }

  private int widthOf(@Nullable Header present) {
    return present == null || present.inlineRefs() != null ? 0 : contents.edits().widthOf(present);
  }
}
