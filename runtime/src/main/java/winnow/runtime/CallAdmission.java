package winnow.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import winnow.model.message.Cost;

/**
 * Admits every call that a node serves, by its {@link Cost}. Both the real transport and the
 * simulated one go through it. Thread-safe.
 *
 * <ul>
 *   <li>A call is charged from its arrival until its reply has been sent: first for its request,
 *       then for what its handler reads, and last for its reply. See {@link ServedCall}.
 *   <li>Each type of request has an allowance of its own, so a flood of one has only that one
 *       refused.
 *   <li>A costly call waits for memory in {@link CallMemory}, and for its loop in {@link
 *       LaneTurns}, which lets the log and small calls go first. It is dropped once its caller has
 *       given up.
 * </ul>
 *
 * <p>The reasons are in journal/admitting-calls.md.
 */
public final class CallAdmission {
  /** Stands for the patience of a caller that has not said how long it waits. */
  public static final long NO_TIMEOUT = 0;

  /** A read with a longer request names more than a small commit does. */
  private static final int SHORT_READ_BYTES = 512;

  private static final int LARGE_REQUEST_BYTES = 256 << 10;

  /** An id takes as little as one byte on the wire. */
  private static final int DECODED_BYTES_A_BYTE = Long.BYTES;

  /** What a call's fibers and promises take. */
  private static final int BYTES_A_CALL = 1 << 10;

  // What each may take, as one of so many parts of the heap.
  private static final int READS_OF_A_TYPE = 32;
  private static final int SMALL_REQUESTS_OF_A_TYPE = 8;
  private static final int LARGE_REQUESTS = 16;
  private static final int WORK = 10;
  private static final int REPLIES = 4;

  private final LongSupplier heapBytes;
  private final Account largeRequests;
  private final Account replies;
  private final CallMemory answers;
  private final CallMemory repairs;
  private final Map<Class<?>, CallKinds> kindsByType = new ConcurrentHashMap<>();
  private final Map<Loop, LaneTurns> lanes = new ConcurrentHashMap<>();

  /**
   * Calls that share an allowance, and take turns with other kinds as one.
   *
   * @param memory in which their handlers work
   */
  record Kind(Cost cost, Account requests, CallMemory memory) {}

  /** Small commits ask what large ones ask, so the two are kept apart. */
  private record CallKinds(Kind small, Kind large) {}

  public CallAdmission(LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
    largeRequests = account(LARGE_REQUESTS);
    replies = account(REPLIES);
    answers = new CallMemory(() -> heapBytes.getAsLong() / WORK);
    repairs = new CallMemory(() -> heapBytes.getAsLong() / WORK);
  }

  /** The way in for one type of request, to a handler on this loop. */
  public Entrance entrance(Loop loop, Class<?> requestType) {
    return new Entrance(
        lanes.computeIfAbsent(loop, LaneTurns::new),
        kindsByType.computeIfAbsent(requestType, type -> kindsOf(Cost.of(type))));
  }

  /**
   * Charges a request of which only the start has come. If this is true, {@link #endArriving} must
   * follow. Otherwise there is no memory for it.
   */
  public boolean beginArriving(int bytes) {
    return bytes < LARGE_REQUEST_BYTES || largeRequests.tryAdd(bytes);
  }

  public void endArriving(int bytes) {
    largeRequests.add(bytes < LARGE_REQUEST_BYTES ? 0 : -bytes);
  }

  private CallKinds kindsOf(Cost cost) {
    CallMemory memory = cost == Cost.REPAIR ? repairs : answers;
    return cost.isRead()
        ? new CallKinds(
            new Kind(cost, account(READS_OF_A_TYPE), memory),
            new Kind(cost, account(READS_OF_A_TYPE), memory))
        : new CallKinds(
            new Kind(cost, account(SMALL_REQUESTS_OF_A_TYPE), memory),
            new Kind(cost, largeRequests, memory));
  }

  private Account account(int partsOfTheHeap) {
    return new Account(() -> heapBytes.getAsLong() / partsOfTheHeap);
  }

  /** See {@link #entrance}. */
  public final class Entrance {
    private final LaneTurns lane;
    private final CallKinds kinds;

    private Entrance(LaneTurns lane, CallKinds kinds) {
      this.lane = lane;
      this.kinds = kinds;
    }

    /**
     * Charges a request that has arrived, or throws {@link Unavailable}. The transport must start
     * the call, and end it.
     *
     * @param patienceMs how long its caller waits, or {@link #NO_TIMEOUT}
     * @param isCutOff whether the way back has closed for good. Any thread may ask
     */
    public ServedCall admit(int requestBytes, long patienceMs, BooleanSupplier isCutOff) {
      Cost cost = kinds.small().cost();
      boolean isLarge = requestBytes >= (cost.isRead() ? SHORT_READ_BYTES : LARGE_REQUEST_BYTES);
      Kind kind = isLarge ? kinds.large() : kinds.small();
      long bytes = BYTES_A_CALL + (long) requestBytes * (cost.isRead() ? DECODED_BYTES_A_BYTE : 1);
      if (!kind.requests().tryAdd(bytes)) {
        throw new Unavailable("the node has no memory for more such requests; try again later");
      }
      boolean takesTurns = cost == Cost.QUERY || (cost.isRead() && isLarge);
      return new ServedCall(kind, lane, replies, bytes, takesTurns, patienceMs, isCutOff);
    }
  }
}
