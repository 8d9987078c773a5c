package winnow.store.objects;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The pages of headers that were looked up last, up to a number of bytes. */
final class RecentPages {
  private final Long2ObjectLinkedOpenHashMap<HeaderPage> pages =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2IntOpenHashMap weights = new Long2IntOpenHashMap();
  private final LongSupplier limit;
  private long bytes;

  RecentPages(LongSupplier limit) {
    this.limit = limit;
  }

  boolean has(long number) {
    return pages.containsKey(number);
  }

  @Nullable HeaderPage get(long number) {
    return pages.getAndMoveToLast(number);
  }

  /** Also for a page that it has, and whose weight may have changed. */
  void add(HeaderPage page) {
    pages.put(page.number(), page);
    bytes += page.weight() - weights.put(page.number(), page.weight());
    for (long most = limit.getAsLong(); bytes > most; ) {
      bytes -= weights.remove(pages.removeFirst().number());
    }
  }
}
