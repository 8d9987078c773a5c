package winnow.client;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.PipedCall;
import winnow.v1.PipedReply;
import winnow.v1.WinnowGrpc;

/** One connection to a gateway, which opens on first use and again after it is lost. */
final class Connection {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final long MOST_OPENING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ManagedChannel channel;
  private final String token;
  private final long attemptMs;
  private @Nullable Pipe pipe;

  /** Since when every {@link #redial} has found it trying to open. */
  private volatile OptionalLong openingSinceNanos = OptionalLong.empty();

  Connection(String host, int port, ChannelCredentials credentials, String token, long attemptMs) {
    this.token = token;
    this.attemptMs = attemptMs;
    channel =
        Grpc.newChannelBuilderForAddress(host, port, credentials)
            .directExecutor()
            .disableRetry()
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .keepAliveTime(10, TimeUnit.SECONDS)
            .keepAliveTimeout(10, TimeUnit.SECONDS)
            .build();
  }

  /** Sends a call on a stream of its own. */
  <Q, R> void send(
      MethodDescriptor<Q, R> method, Q request, long timeoutMs, Gateway.Listener<R> listener) {
    ClientCall<Q, R> call =
        channel.newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS));
    call.start(new Alone<>(listener), headers());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    if (timeoutMs > attemptMs && !isOpen()) {
      cancelUnlessOpenInTime(call);
    }
  }

  /** Keepalives begin only once a connection is open, and a frozen gateway never completes one. */
  private void cancelUnlessOpenInTime(ClientCall<?, ?> call) {
    CompletableFuture.delayedExecutor(attemptMs, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (!isOpen()) {
                call.cancel("the connection did not open", null);
              }
            });
  }

  private boolean isOpen() {
    return channel.getState(false) == ConnectivityState.READY;
  }

  BlockingClientCall<?, ChangesReply> follow(ChangesRequest request) {
    return ClientCalls.blockingV2ServerStreamingCall(
        ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers())),
        WinnowGrpc.getFollowChangesMethod(),
        CallOptions.DEFAULT,
        request);
  }

  boolean canPipe(long timeoutMs) {
    return timeoutMs >= attemptMs && timeoutMs <= Pipe.MAX_TIMEOUT_MS;
  }

  synchronized void pipe(
      PipedCall.Builder call, long timeoutMs, Gateway.Listener<PipedReply> listener) {
    while (pipe == null || !pipe.offer(call, timeoutMs, listener)) {
      pipe = new Pipe(channel, headers(), attemptMs);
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

  boolean isClosed() {
    return channel.isShutdown();
  }

  void close() {
    channel.shutdownNow();
  }

  private Metadata headers() {
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + token);
    return headers;
  }

  private static final class Alone<R> extends ClientCall.Listener<R> {
    private final Gateway.Listener<R> listener;
    private @Nullable R reply;

    Alone(Gateway.Listener<R> listener) {
      this.listener = listener;
    }

    @Override
    public void onMessage(R message) {
      reply = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (status.isOk() && reply != null) {
        listener.answered(reply);
      } else {
        listener.failed(
            WinnowException.failureOf(status, trailers),
            status.getCode() == Status.Code.DEADLINE_EXCEEDED);
      }
    }
  }
}
