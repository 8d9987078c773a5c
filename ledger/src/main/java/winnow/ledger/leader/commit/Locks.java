package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.model.log.RequestKey;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The locks on objects, for one leader's term. A written object is locked exclusively, and a
 * checked one against writers.
 *
 * <p>A request joins the queue of each of its objects at one instant, and has its locks once
 * nothing ahead of it is in its way. So requests are served in the order of their arrival, and no
 * ring of them can wait for each other. One that holds its locks just stays in the queues.
 */
public final class Locks {
  /** Less than a gateway waits for the leader's answer. */
  static final long MAX_WAIT_MS = 4_000;

  private static final int MAX_IDS_NAMED = 1_000;

  private record Place(Claim claim, boolean writes) {}

  private final Loop loop;
  private final Counters counters;
  private final Long2ObjectOpenHashMap<List<Place>> queues = new Long2ObjectOpenHashMap<>();
  private final Map<RequestKey, Claim> claims = new HashMap<>();

  public Locks(Loop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
  }

  /**
   * Whether a request that came now would be first for all these. The first so many are written.
   */
  boolean areFree(long[] ids, int written) {
    for (int i = 0; i < ids.length && !queues.isEmpty(); i++) {
      if (lastInTheWay(ids[i], i < written, null) != null) {
        return false;
      }
    }
    return true;
  }

  /** Whether this request's id has a claim on other objects than these. */
  boolean claimsOthers(RequestKey request, long[] ids, int written) {
    Claim claim = claims.get(request.withoutContent());
    return claim != null && (claim.written != written || !Arrays.equals(claim.ids, ids));
  }

  /** A {@link Claim#release} must follow. All attempts under one request id share one claim. */
  Claim claim(RequestKey request, long[] ids, int written) {
    if (claimsOthers(request, ids, written)) {
      throw new Unavailable("another request with this requestId waits for locks");
    }
    return claims
        .computeIfAbsent(request.withoutContent(), id -> new Claim(id, ids, written))
        .share();
  }

  /** Among those ahead of {@code own}, or among all if that is null. */
  private @Nullable Claim lastInTheWay(long id, boolean writes, @Nullable Claim own) {
    Claim last = null;
    for (Place place : queues.getOrDefault(id, List.of())) {
      if (place.claim().equals(own)) {
        break;
      }
      if (writes || place.writes()) {
        last = place.claim();
      }
    }
    return last;
  }

  /** One request's places in the queues. */
  final class Claim {
    private final RequestKey owner;
    private final long[] ids;
    private final int written;
    private final long deadlineMs = loop.millis() + MAX_WAIT_MS;
    private final Promise<Boolean> gone = new Promise<>();
    private int users;

    /** It is first for the ids before this index, and nothing can get ahead of it again. */
    private int granted;

    private Claim(RequestKey owner, long[] ids, int written) {
      this.owner = owner;
      this.ids = ids;
      this.written = written;
      Place writer = new Place(this, true);
      Place checker = new Place(this, false);
      for (int i = 0; i < ids.length; i++) {
        List<Place> queue = queues.computeIfAbsent(ids[i], _ -> new ArrayList<>(1));
        if (queue.isEmpty() || !queue.getLast().claim().equals(this)) {
          queue.add(i < written ? writer : checker);
        }
      }
      if (!isGranted()) {
        counters.get("lock_waits").increment();
      }
    }

    int size() {
      return ids.length;
    }

    boolean isOverdue() {
      return loop.millis() >= deadlineMs && !isGranted();
    }

    boolean isGranted() {
      return nextInTheWay() == null;
    }

    /**
     * In a fiber: waits for one that is in the way, unless time is up. Returns whether it waited.
     */
    boolean awaitProgress() {
      Claim ahead = nextInTheWay();
      if (ahead == null || loop.millis() >= deadlineMs) {
        return false;
      }
      ahead.gone.doneWithin(deadlineMs - loop.millis());
      return true;
    }

    /** The first of the objects for which it still waits, ascending. */
    long[] awaitedIds() {
      return IntStream.range(granted, ids.length)
          .filter(i -> lastInTheWay(ids[i], i < written, this) != null)
          .mapToLong(i -> ids[i])
          .limit(MAX_IDS_NAMED)
          .sorted()
          .distinct()
          .toArray();
    }

    /** Keeps it for one more {@link #release}. */
    Claim share() {
      users++;
      return this;
    }

    void release() {
      if (--users > 0) {
        return;
      }
      for (long id : ids) {
        List<Place> queue = queues.get(id);
        if (queue != null
            && queue.removeIf(place -> place.claim().equals(this))
            && queue.isEmpty()) {
          queues.remove(id);
        }
      }
      claims.remove(owner);
      gone.complete(true);
    }

    private @Nullable Claim nextInTheWay() {
      for (; granted < ids.length; granted++) {
        Claim ahead = lastInTheWay(ids[granted], granted < written, this);
        if (ahead != null) {
          return ahead;
        }
      }
      return null;
    }
  }
}
