package winnow.testkit.chaos.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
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
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import winnow.testkit.TestCluster;
import winnow.v1.Failure;

/** Stock gRPC, with its own retries off. */
final class GrpcGateway implements Gateway {
  private static final Metadata.Key<Failure> FAILURE =
      Metadata.Key.of(
          "winnow-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  private final ManagedChannel channel;

  GrpcGateway(URI url, TestCluster.Access access) {
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + access.token());
    channel =
        Grpc.newChannelBuilderForAddress(
                url.getHost(), url.getPort(), credentials(url, access.authority()))
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .directExecutor()
            .disableRetry()
            .proxyDetector(_ -> null)
            .maxInboundMessageSize(1 << 28)
            .build();
  }

  @Override
  public <Q extends Message> Message send(
      MethodDescriptor<Q, ? extends Message> method, Q request, Duration deadline) {
    var call = channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(deadline));
    try {
      return Objects.requireNonNull(
          Uninterruptibles.getUninterruptibly(ClientCalls.futureUnaryCall(call, request)));
    } catch (ExecutionException e) {
      var thrown = (StatusRuntimeException) Objects.requireNonNull(e.getCause());
      Metadata trailers = thrown.getTrailers();
      Failure given = trailers == null ? null : trailers.get(FAILURE);
      return given != null ? given : Gateway.noAnswer(thrown.getStatus().getCode().name());
    }
  }

  @Override
  public void redial() {
    channel.resetConnectBackoff();
  }

  @Override
  public void close() {
    channel.shutdownNow();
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
