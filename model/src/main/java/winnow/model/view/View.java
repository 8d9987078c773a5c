package winnow.model.view;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One partition, frozen at a marker. For one thread at a time. */
public interface View<R extends View.Item> {
  /** A scan stops early once its rows hold this many references. */
  int SCAN_REFS = 1 << 18;

  /** What a view shows of one object. */
  interface Item {
    long id();
  }

  /**
   * Visits up to {@code limit} rows, ascending from {@code from}. Returns where to go on, which is
   * negative at the end.
   */
  long scan(long from, int limit, Consumer<R> visitor);

  /** The same rows as a list, which is empty only at the end. */
  default List<R> scan(long from, int limit) {
    List<R> rows = new ArrayList<>();
    for (long next = from; next >= 0 && rows.isEmpty(); ) {
      next = scan(next, limit, rows::add);
    }
    return rows;
  }
}
