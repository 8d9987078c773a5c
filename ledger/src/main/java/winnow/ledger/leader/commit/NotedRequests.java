package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.function.LongSupplier;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;

/**
 * The request ids that one leader has noted lately. A note lasts for the longest lease, so it is
 * gone before a commit that followed it is forgotten.
 */
final class NotedRequests {
  private static final int MOST = 16_384;

  private final LongSupplier clockMs;

  /** When each was noted. Oldest first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> notes =
      new Object2LongLinkedOpenHashMap<>();

  NotedRequests(LongSupplier clockMs) {
    this.clockMs = clockMs;
    notes.defaultReturnValue(Long.MIN_VALUE);
  }

  void add(RequestKey request) {
    notes.putAndMoveToLast(request.withoutContent(), clockMs.getAsLong());
    if (notes.size() > MOST) {
      notes.removeFirstLong();
    }
  }

  boolean has(RequestKey request) {
    return notes.getLong(request.withoutContent()) > clockMs.getAsLong() - Api.MAX_LEASE_MS;
  }
}
