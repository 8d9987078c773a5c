package winnow.server.api.clients;

import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import winnow.platform.net.ConnectionLimit;

/**
 * One connection to the public port, which is cut off if it keeps the gateway waiting.
 *
 * <p>A reply that has been handed to a socket is freed only when the client reads it or the socket
 * closes, so no timeout of the call can free it. A connection is cut off once one transfer has
 * lasted too long, or as soon as it stalls while other calls are refused for want of memory.
 */
public final class ClientConnection extends ChannelDuplexHandler {
  private static final AttributeKey<ClientConnection> KEY = AttributeKey.valueOf("winnow.client");
  private static final int MAX_UNCOUNTED_STREAMS = 4;

  /** A connection is kept for so long, so that an outage causes no storm of handshakes. */
  private static final Duration LEAST_LIFE = Duration.ofSeconds(5);

  /**
   * How long a client may take.
   *
   * @param period a connection that moves under {@code leastBytes} in this time has stalled
   * @param longest for any one request to arrive, or reply to leave
   */
  public record Patience(Duration period, long leastBytes, Duration longest) {
    public static final Patience STANDARD =
        new Patience(Duration.ofSeconds(3), 256 << 10, Duration.ofMinutes(2));
  }

  private final Channel channel;
  private final Patience patience;
  private final LongSupplier refusals;
  private final OtherRequests others;
  private final SequencedSet<Transfer> transfers = new LinkedHashSet<>();
  private final long openedNanos = System.nanoTime();
  private final AtomicBoolean sentAway = new AtomicBoolean();
  private boolean watched;
  private volatile boolean trusted;

  /** Bytes that were read, or offered to the socket. It belongs to the event loop. */
  private long traffic;

  /** Writes end in order, so nothing waits for the socket once this has. It belongs there too. */
  private ChannelFuture lastWrite;

  private ClientConnection(
      Channel channel, Patience patience, LongSupplier refusals, OtherRequests others) {
    this.channel = channel;
    this.patience = patience;
    this.refusals = refusals;
    this.others = others;
    lastWrite = channel.newSucceededFuture();
  }

  /** {@code refusals} counts the calls that the gateway has had no room for. */
  public static void watch(
      ChannelPipeline pipeline, Patience patience, LongSupplier refusals, OtherRequests others) {
    ClientConnection connection =
        new ClientConnection(pipeline.channel(), patience, refusals, others);
    pipeline.channel().attr(KEY).set(connection);
    pipeline.addFirst(connection);
  }

  public static ClientConnection of(ServiceRequestContext context) {
    Channel channel = context.log().ensureAvailable(RequestLogProperty.SESSION).channel();
    return Objects.requireNonNull(channel).attr(KEY).get();
  }

  /** Completes once the request has ended, in whatever way, and the reply's memory is free. */
  public static CompletableFuture<?> whenOver(ServiceRequestContext context) {
    CompletableFuture<?> freed =
        context
            .log()
            .whenComplete()
            .thenCompose(log -> of(context).whenFreed(log.responseCause() != null));
    return CompletableFuture.allOf(context.request().whenComplete(), freed)
        .exceptionally(_ -> null);
  }

  /**
   * A write that is cancelled ends at once. But the socket still has to send the slice that it was
   * last given, and that slice keeps the whole buffer alive. So this waits for the socket.
   */
  CompletableFuture<Void> whenFreed(boolean wasCancelled) {
    if (!wasCancelled) {
      return CompletableFuture.completedFuture(null);
    }
    Transfer leaving = beginTransfer();
    CompletableFuture<Void> freed = new CompletableFuture<>();
    channel.eventLoop().execute(() -> lastWrite.addListener(_ -> freed.complete(null)));
    return freed.thenRun(leaving::end);
  }

  /** A request on its way in, or a reply on its way out. */
  public final class Transfer {
    private final long startNanos = System.nanoTime();

    public void end() {
      synchronized (ClientConnection.this) {
        transfers.remove(this);
      }
    }
  }

  /** From any thread. The caller must end it. */
  public synchronized Transfer beginTransfer() {
    Transfer transfer = new Transfer();
    transfers.add(transfer);
    if (!watched) {
      watched = true;
      channel.eventLoop().execute(this::checkLater);
    }
    return transfer;
  }

  /** The client has shown a token. */
  public void trust() {
    if (!trusted) {
      trusted = true;
      ConnectionLimit.trust(channel);
    }
  }

  /**
   * Asks the client to make its next calls on a new connection, which a load balancer can give to a
   * gateway that is ready. The calls under way go on. From any thread.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // It completes when the client has left.
  public static void sendAway(ServiceRequestContext context) {
    ClientConnection connection = of(context);
    if (System.nanoTime() - connection.openedNanos >= LEAST_LIFE.toNanos()
        && connection.sentAway.compareAndSet(false, true)) {
      context.initiateConnectionShutdown();
    }
  }

  /** Closes the socket itself: HTTP/2 and TLS would first wait for the client. */
  @SuppressWarnings("FutureReturnValueIgnored") // A socket that fails to close is closed already.
  void cutOff() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!trusted && others.isSwamped()) {
      ReferenceCountUtil.release(message);
      cutOff();
      return;
    }
    count(message);
    context.fireChannelRead(message);
    if (!trusted && uncountedStreams() > MAX_UNCOUNTED_STREAMS) {
      cutOff();
    }
  }

  /** The server answers malformed requests by itself, and a client need not take those answers. */
  private synchronized int uncountedStreams() {
    Http2ConnectionHandler http2 = channel.pipeline().get(Http2ConnectionHandler.class);
    return http2 == null ? 0 : http2.connection().numActiveStreams() - transfers.size();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    count(message);
    lastWrite = context.write(message, promise.unvoid());
  }

  private void count(Object message) {
    traffic += message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
  }

  /** The bytes that have passed through the socket, either way. */
  private long moved() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null
        ? traffic
        : traffic - unsent.totalPendingWriteBytes() + unsent.currentProgress();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The check cannot fail.
  private void checkLater() {
    long movedBefore = moved();
    long refusalsBefore = refusals.getAsLong();
    channel
        .eventLoop()
        .schedule(
            () -> check(moved() - movedBefore, refusals.getAsLong() > refusalsBefore),
            patience.period().toNanos(),
            TimeUnit.NANOSECONDS);
  }

  private synchronized void check(long movedBytes, boolean othersRefused) {
    watched = !transfers.isEmpty() && channel.isActive();
    if (!watched) {
      return;
    }
    long waitedNanos = System.nanoTime() - transfers.getFirst().startNanos;
    boolean stalled =
        waitedNanos >= patience.period().toNanos() && movedBytes < patience.leastBytes();
    if ((stalled && othersRefused) || waitedNanos >= patience.longest().toNanos()) {
      cutOff();
    } else {
      checkLater();
    }
  }
}
