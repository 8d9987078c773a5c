package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.ledger.CommitMemory;
import winnow.ledger.LockSets;
import winnow.model.IdSet;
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
 *
 * <p>A transaction in parts has too many objects for queues. It holds them as sets, and is compared
 * with each other claim when the later of the two arrives.
 */
public final class Locks {
  /** Less than a gateway waits for the leader's answer. */
  static final long MAX_WAIT_MS = 4_000;

  private static final int MAX_IDS_NAMED = 1_000;

  private record Place(Claim claim, boolean writes) {}

  private final Loop loop;
  private final Counters counters;
  private final Long2ObjectOpenHashMap<List<Place>> queues = new Long2ObjectOpenHashMap<>();
  private final Map<RequestKey, Claim> claims = new LinkedHashMap<>();

  /** Oldest first. */
  private final List<Claim> inParts = new ArrayList<>();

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
    for (Claim other : inParts) {
      if (other.sets().exclude(ids, written)) {
        return false;
      }
    }
    return true;
  }

  /** Whether this request's id has a claim on other objects than these. */
  boolean claimsOthers(RequestKey request, long[] ids, int written) {
    Claim claim = claims.get(request.withoutContent());
    if (claim != null && claim.sets != null) {
      return !claim.sets.cover(ids, written);
    }
    return claim != null && (claim.written != written || !Arrays.equals(claim.ids, ids));
  }

  boolean claimsOthers(RequestKey request, LockSets sets) {
    Claim claim = claims.get(request.withoutContent());
    return claim != null && !sets.equals(claim.sets);
  }

  /** Later attempts that name only some of these objects share this claim too. */
  Claim claim(RequestKey request, LockSets sets) {
    if (claimsOthers(request, sets)) {
      throw new Unavailable("another request with this requestId waits for locks");
    }
    return claims
        .computeIfAbsent(request.withoutContent(), id -> new Claim(id, new long[0], 0, sets))
        .share();
  }

  /** A {@link Claim#release} must follow. All attempts under one request id share one claim. */
  Claim claim(RequestKey request, long[] ids, int written) {
    if (claimsOthers(request, ids, written)) {
      throw new Unavailable("another request with this requestId waits for locks");
    }
    return claims
        .computeIfAbsent(request.withoutContent(), id -> new Claim(id, ids, written, null))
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
    private final @Nullable LockSets sets;

    /** The earlier claims that are in its way, where one of the two is in parts. */
    private final List<Claim> ahead = new ArrayList<>(0);

    private final long deadlineMs = loop.millis() + MAX_WAIT_MS;
    private final Promise<Boolean> gone = new Promise<>();
    private int users;

    /** It is first for the ids before this index, and nothing can get ahead of it again. */
    private int granted;

    private Claim(RequestKey owner, long[] ids, int written, @Nullable LockSets sets) {
      this.owner = owner;
      this.ids = ids;
      this.written = written;
      this.sets = sets;
      for (Claim other : sets == null ? inParts : claims.values()) {
        if (!sharedWith(other).isEmpty()) {
          ahead.add(other);
        }
      }
      if (sets != null) {
        inParts.add(this);
      }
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
      return sets == null ? ids.length : (int) (sets.written().size() + sets.checked().size());
    }

    /**
     * What the leader holds for it. An object counts twice: for its write, and for its lock. What
     * is written in parts is held a second time, by {@link ValidatedParts}.
     */
    long weight() {
      return sets == null
          ? CommitMemory.weigh(0, 2 * ids.length)
          : sets.bytes() + sets.written().bytes();
    }

    boolean isInParts() {
      return sets != null;
    }

    LockSets sets() {
      return Objects.requireNonNull(sets);
    }

    /** One of the two is in parts. */
    private IdSet sharedWith(Claim other) {
      if (sets != null) {
        return other.sets == null ? other.sharedWith(this) : sets.sharedWith(other.sets);
      }
      IdSet shared = new IdSet();
      for (int i = 0; i < ids.length; i++) {
        if (other.sets().exclude(ids[i], i < written)) {
          shared.add(ids[i]);
        }
      }
      return shared;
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
      Claim next = nextInTheWay();
      if (next == null || loop.millis() >= deadlineMs) {
        return false;
      }
      next.gone.doneWithin(deadlineMs - loop.millis());
      return true;
    }

    /** The first of the objects for which it still waits, ascending. */
    long[] awaitedIds() {
      LongStream inQueues =
          IntStream.range(granted, ids.length)
              .filter(i -> lastInTheWay(ids[i], i < written, this) != null)
              .mapToLong(i -> ids[i]);
      LongStream inSets =
          ahead.stream()
              .filter(other -> !other.gone.isDone())
              .flatMapToLong(
                  other -> Arrays.stream(sharedWith(other).take(MAX_IDS_NAMED).toArray()));
      return LongStream.concat(inQueues, inSets).limit(MAX_IDS_NAMED).sorted().distinct().toArray();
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
      inParts.remove(this);
      ahead.clear();
      gone.complete(true);
    }

    private @Nullable Claim nextInTheWay() {
      for (; granted < ids.length; granted++) {
        Claim last = lastInTheWay(ids[granted], granted < written, this);
        if (last != null) {
          return last;
        }
      }
      while (!ahead.isEmpty() && ahead.getLast().gone.isDone()) {
        ahead.removeLast();
      }
      return ahead.isEmpty() ? null : ahead.getLast();
    }
  }
}
