package winnow.platform.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of one listening socket, so that strangers can neither use up the
 * process's file descriptors nor keep others out. A stranger has not yet shown a token, a
 * certificate or the cluster's secret. Past the bound the oldest stranger of the host with the most
 * is closed, which is the newcomer only if there is no other. Thread-safe.
 *
 * <p>Every port needs one. It knows no socket's type, since Ratis brings a Netty of its own.
 */
public final class AcceptedSockets<S> {
  /** The listening socket. Neither method may block. */
  public interface Port<S> {
    /** Begins to close the socket itself: HTTP/2 and TLS would first wait for the peer. */
    void drop(S socket);

    void setAccepting(boolean accepting);

    @Nullable SocketAddress peerOf(S socket);
  }

  /** Other threads do the closing. Accepting pauses while they are this far behind. */
  private static final int MOST_CLOSING = 8;

  /**
   * For files that are opened later, and for sockets that are accepted before others have closed.
   */
  private static final int SPARE_DESCRIPTORS = 128;

  private static final int LEAST_CONNECTIONS = 8;
  private static final int MOST_KEPT_FOR_THE_NODE = 4_096;
  private static final int MOST_HANDSHAKES = 1_024;

  private static final UnixOperatingSystemMXBean SYSTEM =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  /** The jars and the threads' selectors, as they were when the process last began to listen. */
  private static final AtomicLong OPEN_AT_START = new AtomicLong();

  private final Port<S> port;
  private final IntSupplier mostOpen;
  private final IntSupplier mostStrangers;
  private final Strangers<S> strangers = new Strangers<>();
  private final Set<S> closing = new HashSet<>();
  private int open;

  private AcceptedSockets(Port<S> port, IntSupplier mostOpen, IntSupplier mostStrangers) {
    OPEN_AT_START.set(SYSTEM.getOpenFileDescriptorCount());
    this.port = port;
    this.mostOpen = mostOpen;
    this.mostStrangers = mostStrangers;
  }

  /** For a gateway's clients. It leaves a quarter of the descriptors to the node's own needs. */
  static <S> AcceptedSockets<S> ofClients(Port<S> port, int most, int mostStrangers) {
    IntSupplier bound =
        () -> {
          long free = freeDescriptors();
          return Math.clamp(
              free - Math.min(free / 4, MOST_KEPT_FOR_THE_NODE), LEAST_CONNECTIONS, most);
        };
    return new AcceptedSockets<>(port, bound, () -> mostStrangers);
  }

  /** For a port that other nodes call. Members are never turned away. */
  public static <S> AcceptedSockets<S> ofMembers(Port<S> port) {
    return new AcceptedSockets<>(
        port,
        () -> Integer.MAX_VALUE,
        () -> Math.clamp(freeDescriptors() / 8, LEAST_CONNECTIONS, MOST_HANDSHAKES));
  }

  /** The limit is read each time, since it can be changed while the process runs. */
  private static long freeDescriptors() {
    long limit = SYSTEM.getMaxFileDescriptorCount();
    return limit < 0 ? Integer.MAX_VALUE : limit - OPEN_AT_START.get() - SPARE_DESCRIPTORS;
  }

  /**
   * Call on the accepting thread, so that a burst cannot run ahead of the count.
   *
   * @param handOver gives the socket its thread, which dropping it needs, and sees to it that
   *     {@link #closed} is called
   */
  public void accept(S socket, Runnable handOver) {
    String host = port.peerOf(socket) instanceof InetSocketAddress peer ? peer.getHostString() : "";
    synchronized (this) {
      open++;
      strangers.add(socket, host);
    }
    handOver.run();
    makeRoom(mostOpen.getAsInt(), mostStrangers.getAsInt());
  }

  /** The peer has shown who it is, so its connection never makes way for another. */
  public synchronized void trust(S socket) {
    strangers.remove(socket);
  }

  public synchronized void closed(S socket) {
    open--;
    strangers.remove(socket);
    if (closing.remove(socket) && closing.isEmpty()) {
      port.setAccepting(true);
    }
  }

  private synchronized void makeRoom(int openBound, int strangersBound) {
    while (strangers.size() > 0
        && (open - closing.size() > openBound || strangers.size() > strangersBound)) {
      S oldest = strangers.removeOne();
      closing.add(oldest);
      port.drop(oldest);
    }
    if (closing.size() >= MOST_CLOSING) {
      port.setAccepting(false);
    }
  }
}
