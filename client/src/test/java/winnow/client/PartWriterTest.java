package winnow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import winnow.v1.Done;
import winnow.v1.Edit;
import winnow.v1.KeepRequest;
import winnow.v1.PrepareRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

class PartWriterTest {
  private final Set<Long> kept = ConcurrentHashMap.newKeySet();
  private final Server gateway =
      NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .addService(new FullDisk())
          .build()
          .start();

  PartWriterTest() throws IOException {}

  @AfterEach
  void stop() {
    gateway.shutdownNow();
  }

  @Test
  void aRefusedPartKeepsWhatTheOthersLink() {
    PrepareRequest.Builder whole = PrepareRequest.newBuilder().setRequestId("large");
    LongStream.range(100, 100_100).forEach(id -> whole.addWrites(Write.newBuilder().setId(id)));
    whole.addWrites(Write.newBuilder().setId(1).setVersion(5).addAllRefs(List.of(7L, 100L)));
    whole.addEdits(Edit.newBuilder().setId(2).addAdd(8));

    try (WinnowClient client =
        WinnowClient.builder(List.of("http://127.0.0.1:" + gateway.getPort()), "token")
            .timeout(Duration.ofSeconds(3))
            .connect()) {
      assertThatThrownBy(() -> PartWriter.prepare(client, whole.build()))
          .hasMessageContaining("UNAVAILABLE");
    }
    assertThat(kept).containsExactlyInAnyOrder(7L, 8L);
  }

  private final class FullDisk extends WinnowGrpc.WinnowImplBase {
    @Override
    public void stage(StageRequest request, StreamObserver<StageReply> replies) {
      replies.onError(Status.UNAVAILABLE.withDescription("the disk is full").asException());
    }

    @Override
    public void keep(KeepRequest request, StreamObserver<Done> replies) {
      kept.addAll(request.getIdsList());
      replies.onNext(Done.getDefaultInstance());
      replies.onCompleted();
    }
  }
}
