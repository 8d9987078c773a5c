package winnow.testkit.chaos.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.Failure;
import winnow.v1.OperatorGrpc;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.WinnowGrpc;

/** The public gRPC API, with each attempt recorded. */
public final class Wire implements Caller, AutoCloseable {
  /** With the latest repeat of a commit, still inside the 10 minutes for which it is recognised. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration FIRST_DEADLINE = Duration.ofSeconds(2);
  private static final Metadata.Key<Failure> FAILURE =
      Metadata.Key.of(
          "winnow-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  private final Recorder recorder;
  private final List<ManagedChannel> gateways;
  private final AtomicLongArray shunnedUntil;
  private final AtomicInteger turn = new AtomicInteger();

  public Wire(TestCluster.Access access, Recorder recorder) {
    this.recorder = recorder;
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + access.token());
    ClientInterceptor token = MetadataUtils.newAttachHeadersInterceptor(headers);
    gateways =
        access.gateways().stream()
            .map(URI::create)
            .map(url -> connect(url, access.authority(), token))
            .toList();
    shunnedUntil = new AtomicLongArray(gateways.size());
  }

  /** Empty if the cluster does not answer at once. */
  public Optional<StatusReply> status() {
    Message reply =
        attempt(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance(), FIRST_DEADLINE);
    return reply instanceof StatusReply status ? Optional.of(status) : Optional.empty();
  }

  Optional<AuditReply> audit() {
    Message reply =
        attempt(
            OperatorGrpc.getAuditMethod(),
            AuditRequest.getDefaultInstance(),
            Duration.ofMinutes(1));
    return reply instanceof AuditReply audit ? Optional.of(audit) : Optional.empty();
  }

  /** Repeats the request, through one gateway after another, until it has a reply or a refusal. */
  @Override
  public <Q extends Message> Message call(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    long start = System.nanoTime();
    for (int failures = 0; ; failures++) {
      Duration deadline = FIRST_DEADLINE.plus(Time.since(start));
      Message reply =
          attempt(
              method,
              request,
              deadline.compareTo(Duration.ofSeconds(15)) < 0 ? deadline : Duration.ofSeconds(15));
      if (!isOpen(reply) || Time.since(start).compareTo(PATIENCE) > 0) {
        return reply;
      }
      Time.sleep(Duration.ofMillis(Math.min(50L * failures, 500)));
    }
  }

  <Q extends Message> Message attempt(
      MethodDescriptor<Q, ? extends Message> method, Q request, Duration deadline) {
    return attemptAs(request, method, request, deadline);
  }

  /** Records the call as {@code meaning}, a request that must have the same effect and answer. */
  <Q extends Message> Message attemptAs(
      Message meaning,
      MethodDescriptor<Q, ? extends Message> method,
      Q request,
      Duration deadline) {
    int gateway = pick();
    var call =
        gateways.get(gateway).newCall(method, CallOptions.DEFAULT.withDeadlineAfter(deadline));
    long sent = recorder.now();
    Message reply;
    try {
      reply =
          Objects.requireNonNull(
              Uninterruptibles.getUninterruptibly(ClientCalls.futureUnaryCall(call, request)));
    } catch (ExecutionException e) {
      reply = failure(gateway, (StatusRuntimeException) Objects.requireNonNull(e.getCause()));
    }
    recorder.call(gateway, sent, meaning, reply);
    return reply;
  }

  @Override
  public void close() {
    gateways.forEach(ManagedChannel::shutdownNow);
  }

  private static boolean isOpen(Message reply) {
    return reply instanceof Failure failure && failure.getError() == Failure.Error.UNAVAILABLE;
  }

  private Failure failure(int gateway, StatusRuntimeException thrown) {
    Metadata trailers = thrown.getTrailers();
    Failure given = trailers == null ? null : trailers.get(FAILURE);
    Failure failure =
        given != null
            ? given
            : Failure.newBuilder()
                .setError(Failure.Error.UNAVAILABLE)
                .setMessage(thrown.getStatus().getCode().name())
                .build();
    if (isOpen(failure) && shunnedUntil.get(gateway) < recorder.now()) {
      shunnedUntil.set(gateway, recorder.now() + Entry.SECOND);
      gateways.get(gateway).resetConnectBackoff();
    }
    return failure;
  }

  /** The next gateway that has not failed in the last second, if there is one. */
  private int pick() {
    int first = Math.floorMod(turn.getAndIncrement(), gateways.size());
    for (int i = 0; i < gateways.size(); i++) {
      int gateway = (first + i) % gateways.size();
      if (shunnedUntil.get(gateway) <= recorder.now()) {
        return gateway;
      }
    }
    return first;
  }

  private static ManagedChannel connect(
      URI url, @Nullable Path authority, ClientInterceptor token) {
    return Grpc.newChannelBuilderForAddress(
            url.getHost(), url.getPort(), credentials(url, authority))
        .intercept(token)
        .directExecutor()
        .disableRetry()
        .proxyDetector(_ -> null)
        .maxInboundMessageSize(1 << 26)
        .build();
  }

  private static ChannelCredentials credentials(URI url, @Nullable Path authority) {
    if (url.getScheme().equals("http")) {
      return InsecureChannelCredentials.create();
    }
    try {
      var tls = TlsChannelCredentials.newBuilder();
      return (authority == null ? tls : tls.trustManager(authority.toFile())).build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + authority + ": " + e, e);
    }
  }
}
