package winnow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.util.internal.PlatformDependent;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

class LargeMessagesTest {
  private static final int MIB = 1 << 20;
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong uploaded = new AtomicLong();
  private volatile boolean oneOfThreeIsFrozen;
  private Server gateway = serve(64 << 10);

  LargeMessagesTest() throws IOException {}

  @AfterEach
  void stop() {
    gateway.shutdownNow();
    threads.shutdownNow();
  }

  @Test
  void aClosedSubscriptionFreesThePageThatItDidNotTake() throws InterruptedException {
    int rounds = 100;
    try (WinnowClient client = connect(gateway.getPort())) {
      long before = directBytes();
      for (int round = 0; round < rounds; round++) {
        try (Subscription feed = client.subscribe(1)) {
          assertThat(feed.next().getHistory()).hasSize(MIB);
          Thread.sleep(30); // The subscriber works, and the next page arrives.
        }
      }

      assertThat((directBytes() - before) / MIB).isLessThan(rounds / 2);
    }
  }

  @Test
  void aRequestThatTakesLongToSendIsSentOnce() throws IOException {
    try (ServerSocket link = slowLink(Long.MAX_VALUE);
        WinnowClient client = connect(link.getLocalPort())) {
      assertThat(client.commit(largeCommit())).isEqualTo(7);

      assertThat(uploaded.get()).isLessThan(5L * MIB);
    }
  }

  @Test
  void aGatewayThatFreezesDuringAnUploadIsLeft() throws IOException {
    try (ServerSocket link = slowLink(MIB);
        WinnowClient client = connect(link.getLocalPort(), gateway.getPort())) {
      // The gateways take turns.
      while (uploaded.get() < MIB) {
        assertThat(client.commit(largeCommit())).isEqualTo(7);
      }
    }
  }

  @Test
  void anUploadThatIsStuckBehindAProxyIsSentAgainThoughOtherGatewaysAnswer() {
    oneOfThreeIsFrozen = true;
    try (WinnowClient client = connect(gateway.getPort())) {
      assertThat(client.commit(largeCommit())).isEqualTo(7);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/java-took-its-upload-for-silence.md",
      withExceptions = AssertionError.class)
  void aRequestThatWaitsInASlowLinksBuffersIsSentOnce() throws IOException {
    gateway.shutdownNow();
    gateway = serve(8 * MIB);
    try (ServerSocket link = slowLink(Long.MAX_VALUE);
        WinnowClient client =
            WinnowClient.builder(List.of("http://127.0.0.1:" + link.getLocalPort()), "token")
                .attemptTimeout(Duration.ofMillis(500))
                .connect()) {
      client.commit(commitOf(MIB));

      assertThat(uploaded.get()).isLessThan(MIB + MIB / 16);
    }
  }

  private Server serve(int window) throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress(HERE, 0))
        .flowControlWindow(window)
        .maxInboundMessageSize(32 * MIB)
        .addService(new Answers())
        .intercept(new Stalls())
        .build()
        .start();
  }

  private static WinnowClient connect(int... ports) {
    List<String> urls = Arrays.stream(ports).mapToObj(port -> "http://127.0.0.1:" + port).toList();
    return WinnowClient.connect(urls, "token");
  }

  private static CommitRequest largeCommit() {
    return commitOf(4 * MIB);
  }

  private static CommitRequest commitOf(int bytes) {
    return CommitRequest.newBuilder()
        .setRequestId("after/1/large")
        .addWrites(Write.newBuilder().setId(1).setData(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  private static long directBytes() {
    long counted =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
    return Math.max(counted, PlatformDependent.usedDirectMemory());
  }

  /** Carries under 500 kB a second to the gateway, and nothing after so many bytes. */
  private ServerSocket slowLink(long freezesAfter) throws IOException {
    ServerSocket link = new ServerSocket(0, 0, HERE);
    var unused =
        threads.submit(
            () -> {
              while (!link.isClosed()) {
                Socket near = link.accept();
                var unusedToo = threads.submit(() -> carry(near, freezesAfter));
              }
              return true;
            });
    return link;
  }

  private boolean carry(Socket near, long freezesAfter) throws IOException, InterruptedException {
    try (near;
        Socket far = new Socket(HERE, gateway.getPort())) {
      var unused = threads.submit(() -> far.getInputStream().transferTo(near.getOutputStream()));
      InputStream requests = near.getInputStream();
      byte[] piece = new byte[16 << 10];
      for (int length = requests.read(piece); length > 0; length = requests.read(piece)) {
        if (uploaded.getAndAdd(length) < freezesAfter) {
          far.getOutputStream().write(piece, 0, length);
        }
        Thread.sleep(length / 500);
      }
      return true;
    }
  }

  /** Never reads the first commit, nor every third of the other calls. */
  private final class Stalls implements ServerInterceptor {
    private final AtomicInteger commits = new AtomicInteger();
    private final AtomicInteger others = new AtomicInteger();

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      boolean stalls =
          call.getMethodDescriptor().equals(WinnowGrpc.getCommitMethod())
              ? commits.incrementAndGet() == 1
              : others.incrementAndGet() % 3 == 0;
      return oneOfThreeIsFrozen && stalls
          ? new ServerCall.Listener<>() {}
          : next.startCall(call, headers);
    }
  }

  private static final class Answers extends WinnowGrpc.WinnowImplBase {
    private static final ChangesReply PAGE =
        ChangesReply.newBuilder().setTid(2).setHistory("h".repeat(MIB)).build();

    @Override
    public void followChanges(ChangesRequest request, StreamObserver<ChangesReply> replies) {
      replies.onNext(PAGE);
      replies.onNext(PAGE);
    }

    @Override
    public void versions(ReadRequest request, StreamObserver<ReadReply> reply) {
      reply.onNext(ReadReply.getDefaultInstance());
      reply.onCompleted();
    }

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitReply> reply) {
      reply.onNext(CommitReply.newBuilder().setTid(7).build());
      reply.onCompleted();
    }
  }
}
