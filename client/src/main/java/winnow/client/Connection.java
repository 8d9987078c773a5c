package winnow.client;

import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.v1.ChangesRequest;
import winnow.v1.PipedCall;
import winnow.v1.PipedReply;

/**
 * One connection to a gateway, which opens on first use and again after it is lost or has failed a
 * call. One address may stand for many gateways, so a new connection may reach a better one.
 */
final class Connection {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final long MOST_OPENING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A connection is kept for so long, so that an outage causes no storm of handshakes. */
  private static final long LEAST_LIFE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** gRPC would otherwise always begin with a host name's first address. */
  private static final Map<String, ?> ANY_ADDRESS =
      Map.of(
          "loadBalancingConfig", List.of(Map.of("pick_first", Map.of("shuffleAddressList", true))));

  private final ManagedChannel channel;
  private final TokenSource token;
  private final long attemptMs;
  private final AtomicLong dialledNanos = new AtomicLong(System.nanoTime());
  private volatile @Nullable Pipe pipe;

  /** Since when every {@link #redial} has found it trying to open. */
  private volatile OptionalLong openingSinceNanos = OptionalLong.empty();

  Connection(
      String host, int port, ChannelCredentials credentials, TokenSource token, long attemptMs) {
    this.token = token;
    this.attemptMs = attemptMs;
    channel =
        Grpc.newChannelBuilderForAddress(host, port, credentials)
            .directExecutor()
            .disableRetry()
            .defaultServiceConfig(ANY_ADDRESS)
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .keepAliveTime(10, TimeUnit.SECONDS)
            .keepAliveTimeout(10, TimeUnit.SECONDS)
            .build();
  }

  /** Sends a call on a stream of its own. */
  <Q, R> void send(
      MethodDescriptor<Q, R> method, Q request, long timeoutMs, Gateway.Listener<R> listener) {
    var call = new UnaryAttempt<>(channel, this::headers, method, request, timeoutMs, listener);
    call.start();
    if (timeoutMs > attemptMs && !isOpen()) {
      cancelUnlessOpenInTime(call);
    }
  }

  /** Keepalives begin only once a connection is open, and a frozen gateway never completes one. */
  private void cancelUnlessOpenInTime(UnaryAttempt<?, ?> call) {
    CompletableFuture.delayedExecutor(attemptMs, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (!isOpen()) {
                call.cancel("the connection did not open");
              }
            });
  }

  private boolean isOpen() {
    return channel.getState(false) == ConnectivityState.READY;
  }

  ChangeStream follow(ChangesRequest request) {
    var stream = new ChangeStream(channel);
    stream.start(request, headers());
    return stream;
  }

  boolean canPipe(long timeoutMs) {
    return timeoutMs >= attemptMs && timeoutMs <= Pipe.MAX_TIMEOUT_MS;
  }

  synchronized void pipe(
      PipedCall.Builder call, long timeoutMs, Gateway.Listener<PipedReply> listener) {
    Pipe current = pipe;
    while (current == null || !current.offer(call, timeoutMs, listener)) {
      current = new Pipe(channel, headers(), attemptMs);
      pipe = current;
    }
  }

  /**
   * gRPC would otherwise wait up to two minutes before it tries a refused address again, and for
   * ever for a peer that accepted the connection and then vanished.
   */
  void redial() {
    channel.resetConnectBackoff();
    long now = System.nanoTime();
    long since = openingSinceNanos.orElse(now);
    boolean opening = !isOpen() && channel.getState(false) != ConnectivityState.IDLE;
    boolean stuck = opening && now - since > MOST_OPENING_NANOS;
    openingSinceNanos = opening && !stuck ? OptionalLong.of(since) : OptionalLong.empty();
    if (stuck) {
      channel.enterIdle();
    }
  }

  /**
   * Call as an attempt begins, and run the result if it ends as {@code UNAVAILABLE}. Later calls
   * then get a new connection and a new pipe, while those under way finish on the old ones. An
   * attempt that had to wait for the connection to open says nothing of the gateway.
   */
  Runnable onUnavailable() {
    long dialled = dialledNanos.get();
    return isOpen() ? () -> replace(dialled) : () -> {};
  }

  /** Takes no lock, since a pipe calls its listeners while it holds its own. */
  private void replace(long dialled) {
    long now = System.nanoTime();
    if (now - dialled >= LEAST_LIFE_NANOS && dialledNanos.compareAndSet(dialled, now)) {
      channel.enterIdle();
      channel.getState(true);
      Pipe old = pipe;
      if (old != null) {
        old.retire();
      }
    }
  }

  boolean isClosed() {
    return channel.isShutdown();
  }

  void close() {
    channel.shutdownNow();
  }

  private Metadata headers() {
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + token.current());
    return headers;
  }
}
