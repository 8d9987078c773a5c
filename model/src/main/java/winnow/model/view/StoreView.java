package winnow.model.view;

import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;

/** One store partition's objects that are not reclaimed, without their bodies. */
public interface StoreView extends View<StoreView.Header> {
  /** An object, with its references as written. */
  record Header(long id, long version, int size, int bodyChecksum, long[] refs) implements Item {
    /** As the index holds them. */
    public long[] referents() {
      return ReferenceDiff.referents(id, refs);
    }
  }

  /** Visits those of {@code ids} that exist and are not reclaimed, ascending. */
  void read(IdSet ids, Consumer<Header> visitor);
}
