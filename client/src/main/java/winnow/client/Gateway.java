package winnow.client;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;

/**
 * The connections to one gateway. After it fails a call it is suspect, until it answers a probe: so
 * a frozen gateway delays the calls that were already on their way, and no later ones.
 */
final class Gateway {
  /** How one attempt ended. */
  interface Listener<R> {
    void answered(R reply);

    void failed(Failure failure, boolean timedOut);
  }

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Executor AFTER_PROBE_PAUSE =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Runnable::run);
  private static final long PROBE_TIMEOUT_MS = 2_000;

  private final URI url;
  private final String authorization;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicBoolean suspect = new AtomicBoolean();

  Gateway(URI url, WinnowClient.Builder settings) {
    this.url = url;
    this.authorization = "Bearer " + settings.token;
    boolean secure = url.getScheme().equals("https");
    ChannelCredentials credentials =
        secure ? tls(settings.trustedCertificates) : InsecureChannelCredentials.create();
    int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
    for (int i = 0; i < settings.connectionsPerGateway; i++) {
      ManagedChannelBuilder<?> channel =
          Grpc.newChannelBuilder("dns:///" + url.getHost() + ":" + port, credentials)
              .disableRetry()
              .maxInboundMessageSize(Integer.MAX_VALUE)
              .keepAliveTime(10, TimeUnit.SECONDS)
              .keepAliveTimeout(10, TimeUnit.SECONDS);
      if (settings.directCallbacks) {
        channel.directExecutor();
      }
      channels.add(channel.build());
    }
  }

  URI url() {
    return url;
  }

  boolean isSuspect() {
    return suspect.get();
  }

  <Q, R> void send(MethodDescriptor<Q, R> method, Q request, long timeoutMs, Listener<R> listener) {
    ManagedChannel channel = channels.get(Math.floorMod(turn.getAndIncrement(), channels.size()));
    ClientCall<Q, R> call =
        channel.newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS));
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, authorization);
    call.start(new Attempt<>(listener), headers);
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }

  void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  /** An empty read shows that the gateway runs and reaches the ledger, and costs it little. */
  private void probe() {
    if (channels.get(0).isShutdown()) {
      return;
    }
    // gRPC would otherwise wait up to two minutes before it tries a refused address again.
    channels.forEach(ManagedChannel::resetConnectBackoff);
    send(
        WinnowGrpc.getReadMethod(),
        ReadRequest.getDefaultInstance(),
        PROBE_TIMEOUT_MS,
        new Listener<>() {
          @Override
          public void answered(ReadReply reply) {
            suspect.set(false);
          }

          @Override
          public void failed(Failure failure, boolean timedOut) {
            if (failure.getError() == Failure.Error.UNAVAILABLE) {
              AFTER_PROBE_PAUSE.execute(Gateway.this::probe);
            } else {
              suspect.set(false);
            }
          }
        });
  }

  private static ChannelCredentials tls(@Nullable Path trusted) {
    TlsChannelCredentials.Builder tls = TlsChannelCredentials.newBuilder();
    try {
      return (trusted == null ? tls : tls.trustManager(trusted.toFile())).build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the certificates in " + trusted, e);
    }
  }

  private final class Attempt<R> extends ClientCall.Listener<R> {
    private final Listener<R> listener;
    private @Nullable R reply;

    Attempt(Listener<R> listener) {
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
        return;
      }
      Failure failure = WinnowException.failureOf(status, trailers);
      if (failure.getError() == Failure.Error.UNAVAILABLE && suspect.compareAndSet(false, true)) {
        AFTER_PROBE_PAUSE.execute(Gateway.this::probe);
      }
      listener.failed(failure, status.getCode() == Status.Code.DEADLINE_EXCEEDED);
    }
  }
}
