package winnow.platform.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * Bounds the connections of one listening socket, so that strangers can neither use up the
 * process's file descriptors nor keep others out. A stranger has not yet shown a token or the
 * cluster's secret. Past the bound the oldest stranger is closed, which is the newcomer only if
 * there is no other.
 *
 * <p>It is a handler of the listening channel, and so counts each socket as it is accepted.
 */
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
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

  private final IntSupplier mostOpen;
  private final IntSupplier mostStrangers;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final Set<Channel> closing = new HashSet<>();
  private int open;

  private ConnectionLimit(IntSupplier mostOpen, IntSupplier mostStrangers) {
    OPEN_AT_START.set(SYSTEM.getOpenFileDescriptorCount());
    this.mostOpen = mostOpen;
    this.mostStrangers = mostStrangers;
  }

  /** For a gateway's clients. It leaves a quarter of the descriptors to the node's own needs. */
  public static ConnectionLimit forClients(int most) {
    IntSupplier bound =
        () -> {
          long free = freeDescriptors();
          return Math.clamp(
              free - Math.min(free / 4, MOST_KEPT_FOR_THE_NODE), LEAST_CONNECTIONS, most);
        };
    return new ConnectionLimit(bound, () -> Integer.MAX_VALUE);
  }

  /** For the port that other nodes call. Members are never turned away. */
  static ConnectionLimit forMembers() {
    return new ConnectionLimit(
        () -> Integer.MAX_VALUE,
        () -> Math.clamp(freeDescriptors() / 8, LEAST_CONNECTIONS, MOST_HANDSHAKES));
  }

  /** The limit is read each time, since it can be changed while the process runs. */
  private static long freeDescriptors() {
    long limit = SYSTEM.getMaxFileDescriptorCount();
    return limit < 0 ? Integer.MAX_VALUE : limit - OPEN_AT_START.get() - SPARE_DESCRIPTORS;
  }

  /** The peer has shown who it is, so its connection never makes way for another. */
  public static void trust(Channel connection) {
    Channel listener = connection.parent();
    ConnectionLimit limit =
        listener == null ? null : listener.pipeline().get(ConnectionLimit.class);
    if (limit != null) {
      synchronized (limit) {
        limit.strangers.remove(connection);
      }
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Forgetting a connection cannot fail.
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    synchronized (this) {
      open++;
      strangers.add(connection);
    }
    // This gives the connection its thread, which closing it needs.
    context.fireChannelRead(connection);
    connection.closeFuture().addListener(_ -> forget(context.channel(), connection));
    makeRoom(context.channel(), mostOpen.getAsInt(), mostStrangers.getAsInt());
  }

  private synchronized void makeRoom(Channel listener, int openBound, int strangersBound) {
    while (!strangers.isEmpty()
        && (open - closing.size() > openBound || strangers.size() > strangersBound)) {
      Channel oldest = strangers.removeFirst();
      closing.add(oldest);
      // Closes the socket itself: HTTP/2 and TLS would first wait for the peer.
      oldest.eventLoop().execute(() -> oldest.unsafe().close(oldest.newPromise()));
    }
    if (closing.size() >= MOST_CLOSING) {
      listener.config().setAutoRead(false);
    }
  }

  private synchronized void forget(Channel listener, Channel connection) {
    open--;
    strangers.remove(connection);
    if (closing.remove(connection) && closing.isEmpty()) {
      listener.config().setAutoRead(true);
    }
  }
}
