package winnow.server.api;

import io.netty.channel.ChannelPipeline;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import winnow.runtime.Heap;
import winnow.server.api.clients.ClientConnection;
import winnow.server.api.clients.ConnectionDrain;
import winnow.server.api.clients.OtherRequests;

/**
 * Bounds the calls that a gateway works on, and the bytes of their requests and replies. Bytes are
 * charged as they arrive, so a client that announces much and sends little holds little.
 */
public final class Budget {
  /** Past this, a message is bulky: it stays off the event loops and out of the reserve. */
  public static final int BULKY_BYTES = 64 << 10;

  public static final int MAX_CALLS = 16_384;

  /** Two for each connection: a client opens the next before the last has ended. */
  private static final int MAX_PIPES = 40_000;

  private static final int MAX_CONNECTIONS = 20_000;
  private static final int MAX_OTHER_REQUESTS = 2_048;

  /** The heap for each call, each pipe and each connection, which take up to a quarter of this. */
  private static final int HEAP_BYTES_EACH = 24 << 10;

  private final int maxConnections;
  private final int maxCalls;
  private final int maxPipes = withinHeap(MAX_PIPES);
  private final long maxBytes;
  private final ClientConnection.Patience patience;
  private final ConnectionDrain connectionDrain = new ConnectionDrain();
  private final AtomicLong refusals = new AtomicLong();
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicInteger pipes = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();

  Budget(int maxCalls, long maxBytes) {
    this(maxCalls, maxBytes, ClientConnection.Patience.STANDARD);
  }

  Budget(int maxCalls, long maxBytes, ClientConnection.Patience patience) {
    this(maxCalls, maxBytes, patience, withinHeap(MAX_CONNECTIONS));
  }

  Budget(int maxCalls, long maxBytes, ClientConnection.Patience patience, int maxConnections) {
    this.maxConnections = maxConnections;
    this.patience = patience;
    this.maxCalls = maxCalls;
    this.maxBytes = maxBytes;
  }

  /** A message takes a few times its size while it is decoded. The largest fits in 768 MiB. */
  static Budget forThisHeap() {
    Heap heap = Heap.ofThisJvm();
    return new Budget(withinHeap(MAX_CALLS), Math.clamp(192L << 20, heap.part(8), heap.part(4)));
  }

  /** How long a pipe takes calls: as long as any other request may take to arrive. */
  Duration pipeLife() {
    return patience.longest();
  }

  int maxConnections() {
    return maxConnections;
  }

  static int maxOtherRequests() {
    return withinHeap(8 * MAX_OTHER_REQUESTS) / 8;
  }

  private static int withinHeap(int most) {
    return (int) Math.min(most, Heap.ofThisJvm().bytes() / HEAP_BYTES_EACH);
  }

  /** Cuts a new connection off if it ever stalls with memory that others need. */
  void watch(ChannelPipeline connection, OtherRequests others) {
    ClientConnection.watch(connection, patience, refusals::get, others);
  }

  /** Admits a call, which must close its share. */
  Share admit() {
    return admit(calls, maxCalls, "calls");
  }

  /** The same for a pipe, whose calls are admitted one by one. */
  Share admitPipe() {
    return admit(pipes, maxPipes, "pipes");
  }

  private Share admit(AtomicInteger open, int most, String what) {
    if (open.incrementAndGet() > most) {
      open.decrementAndGet();
      refusals.incrementAndGet();
      throw Rejection.unavailable("the gateway is overloaded, with %,d %s".formatted(most, what));
    }
    return new Share(open);
  }

  ConnectionDrain connectionDrain() {
    return connectionDrain;
  }

  int calls() {
    return calls.get();
  }

  long bytes() {
    return bytes.get();
  }

  /** What one call holds. A stream may be closed while a lane prepares its next reply. */
  public final class Share {
    private final AtomicInteger open;
    private long held;
    private boolean closed;

    private Share(AtomicInteger open) {
      this.open = open;
    }

    /** The last quarter is reserved for small calls, so that uploads cannot crowd them out. */
    synchronized void take(long more) {
      if (closed) {
        throw Rejection.unavailable("the call has ended");
      }
      long limit = held + more > BULKY_BYTES ? maxBytes / 4 * 3 : maxBytes;
      if (held + more > limit) {
        throw Rejection.tooLarge(
            "this gateway has memory for messages of %d MiB; ask for less, or raise its memory-mib"
                .formatted(limit >> 20));
      }
      if (bytes.addAndGet(more) > limit) {
        bytes.addAndGet(-more);
        refusals.incrementAndGet();
        throw Rejection.unavailable("the gateway is overloaded: its buffers are full");
      }
      held += more;
    }

    /** Holding less never fails, so a reply that was charged beforehand is not refused later. */
    public synchronized void holdInstead(long other) {
      long before = held;
      if (other <= before) {
        bytes.addAndGet(other - before);
        held = other;
        return;
      }
      try {
        take(other - before);
      } catch (Rejection refused) {
        giveBack();
        throw refused;
      }
    }

    synchronized void giveBack() {
      bytes.addAndGet(-held);
      held = 0;
    }

    synchronized void close() {
      closed = true;
      giveBack();
      open.decrementAndGet();
    }
  }
}
