package winnow.ledger.leader.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import winnow.ledger.CommitMemory;
import winnow.model.log.RequestKey;
import winnow.runtime.Loop;

/**
 * Bounds the requests that wait for locks. Each holds memory for commits, here and on its gateway,
 * so without a bound one stuck transaction would stop the commits of unrelated objects.
 *
 * <p>A request that finds no room is sent back to its client, which repeats it. Its place in the
 * queues takes little memory, and is saved meanwhile, so that a large request does not starve.
 */
final class WaitingRoom {
  /** Long enough for a client to send the largest request again. */
  private static final long PLACE_MS = 2_000;

  private record Place(Locks.Claim claim, Loop.Timer lapse) {}

  private final Loop loop;
  private final LongSupplier heapBytes;
  private final CommitMemory waiting = new CommitMemory();
  private final CommitMemory savedPlaces = new CommitMemory();
  private final Map<RequestKey, Place> places = new HashMap<>();

  WaitingRoom(Loop loop, LongSupplier heapBytes) {
    this.loop = loop;
    this.heapBytes = heapBytes;
  }

  /** Counts a waiter until {@link #leave}, unless there is no room for it. */
  boolean enter(long weight) {
    boolean fits = waiting.fitsWhileIdle(weight, heapBytes.getAsLong());
    if (fits) {
      waiting.add(weight);
    }
    return fits;
  }

  void leave(long weight) {
    waiting.giveBack(weight);
  }

  /** Keeps the claim in the queues for the request's next attempt, if there is memory for that. */
  void savePlace(RequestKey request, Locks.Claim claim) {
    giveUpPlace(request);
    if (savedPlaces.take(weigh(claim), heapBytes.getAsLong())) {
      places.put(
          request.withoutContent(),
          new Place(claim.share(), loop.after(PLACE_MS, () -> giveUpPlace(request))));
    }
  }

  void giveUpPlace(RequestKey request) {
    Place place = places.isEmpty() ? null : places.remove(request.withoutContent());
    if (place != null) {
      place.lapse().cancel();
      savedPlaces.giveBack(weigh(place.claim()));
      place.claim().release();
    }
  }

  private static long weigh(Locks.Claim claim) {
    return CommitMemory.weigh(0, claim.size());
  }
}
