package winnow.model.view;

import java.util.List;

/** One partition, frozen at a marker. For one thread at a time. */
public interface View<R extends View.Item> {
  /** A scan stops early once its rows hold this many references. */
  int SCAN_REFS = 1 << 18;

  /** What a view shows of one object. */
  interface Item {
    long id();
  }

  /** Up to {@code limit} rows, ascending from {@code from}. Only an empty list means the end. */
  List<R> scan(long from, int limit);
}
