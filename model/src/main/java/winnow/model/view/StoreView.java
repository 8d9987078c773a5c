package winnow.model.view;

import java.util.List;
import java.util.function.Consumer;
import winnow.model.IdSet;

/** One store partition's references, frozen at a marker. For one thread at a time. */
public interface StoreView {
  /** An object that is not reclaimed, with its references as written. */
  record Header(long id, long version, int size, int bodyChecksum, long[] refs) {}

  /** Up to {@code limit} objects, ascending from {@code from}. */
  List<Header> scan(long from, int limit);

  /** Visits those of {@code ids} that exist and are not reclaimed, ascending. */
  void read(IdSet ids, Consumer<Header> visitor);
}
