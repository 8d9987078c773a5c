package winnow.ledger.state;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import winnow.model.log.LedgerRecord.Ordered;

/** The operators' orders of the last ten minutes, which recognise a repeated or outdated one. */
public final class RecentOrders {
  private static final long LIFE_MS = 600_000;
  private static final int MOST = 2_048;

  /** An order whose record is at {@code position}. */
  public record Entry(long position, long clockMs, Ordered order) {}

  record Saved(long forgottenThrough, List<Entry> entries) {
    static final Saved START = new Saved(0, List.of());
  }

  private final ArrayDeque<Entry> entries;
  private long forgottenThrough;

  RecentOrders(Saved saved) {
    entries = new ArrayDeque<>(saved.entries());
    forgottenThrough = saved.forgottenThrough();
  }

  /** The orders after this position, unless some of them have been forgotten. */
  public Optional<List<Ordered>> after(long position) {
    return position < forgottenThrough
        ? Optional.empty()
        : Optional.of(
            entries.stream()
                .filter(entry -> entry.position() > position)
                .map(Entry::order)
                .toList());
  }

  void add(long position, long clockMs, Ordered order) {
    entries.add(new Entry(position, clockMs, order));
    expire(clockMs);
  }

  void expire(long clockMs) {
    while (entries.size() > MOST
        || (!entries.isEmpty() && clockMs - entries.getFirst().clockMs() > LIFE_MS)) {
      forgottenThrough = entries.remove().position();
    }
  }

  Saved save() {
    return new Saved(forgottenThrough, List.copyOf(entries));
  }
}
