package winnow.server.api.clients;

import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;

/**
 * Sends a gateway's clients elsewhere before it stops, without failing a call. New connections are
 * refused, and each old one is closed after the next call that it brings. Thread-safe.
 */
public final class ConnectionDrain {
  /** Long enough for a busy connection to bring its next call. */
  private static final Duration QUIET = Duration.ofMillis(200);

  private static final Duration POLL = Duration.ofMillis(5);

  private final List<Channel> listeners = new CopyOnWriteArrayList<>();
  private volatile boolean begun;
  private volatile long lastCallNanos;

  void listensOn(Channel listener) {
    listeners.add(listener);
  }

  /** Call as a request arrives. Returns whether the gateway is leaving. */
  @SuppressWarnings("FutureReturnValueIgnored") // It completes when the client has left.
  public boolean sendsAway(ServiceRequestContext context) {
    if (!begun) {
      return false;
    }
    lastCallNanos = System.nanoTime();
    context.initiateConnectionShutdown();
    return true;
  }

  /** Blocks until calls have stopped coming and none is open, or the patience has run out. */
  public void leave(IntSupplier openCalls, Duration patience) {
    long start = System.nanoTime();
    lastCallNanos = start;
    begun = true;
    listeners.forEach(listener -> listener.close().awaitUninterruptibly(patience.toMillis()));
    while (System.nanoTime() - start < patience.toNanos()
        && (openCalls.getAsInt() > 0 || System.nanoTime() - lastCallNanos < QUIET.toNanos())) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
