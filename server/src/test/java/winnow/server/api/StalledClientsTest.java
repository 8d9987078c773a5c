package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.client.WinnowClient;
import winnow.ledger.feed.ChangePage;
import winnow.platform.security.Secret;
import winnow.server.api.clients.ClientConnection.Patience;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitRequest;
import winnow.v1.PipedCall;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/** Clients that do not finish their requests, or do not take their replies. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledClientsTest {
  private static final int MIB = 1 << 20;
  private static final Duration SOON = Duration.ofMillis(200);
  private static final Duration NEVER = Duration.ofDays(1);
  private static final ReadRequest READ = ReadRequest.newBuilder().addIds(7).build();
  private static final ChangesRequest CHANGES = ChangesRequest.getDefaultInstance();

  private final List<AutoCloseable> opened = new ArrayList<>();
  private Budget budget;
  private TestGateway gateway;

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "grpc", "pipe"})
  void aClientThatStopsReadingIsCutOffOnceOthersNeedItsMemory(String transport) throws Exception {
    start(new Patience(SOON, 1_000, NEVER));
    WinnowClient client = store(transport.equals("pipe") ? MIB - 100 : 8 * MIB);
    askWithoutReading(transport);
    Polling.await("the replies fill the budget", () -> budget.bytes() >= 30 * MIB);

    assertThat(client.commit(commit(20 * MIB))).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Read", "FollowChanges"})
  void aCancelledReplyStaysChargedUntilItsConnectionIsCutOff(String method) throws Exception {
    start(new Patience(SOON, 1_000, NEVER));
    WinnowClient client = store(30 * MIB);
    gateway.database.changes = List.of(largeChange(30 * MIB));
    var stalled = new BareGrpcClient(send(""));
    int call = stalled.call(method, method.equals("Read") ? READ : CHANGES);
    stalled.awaitFirstData();

    stalled.cancel(call);
    stalled.call("Commit", commit(1));
    Polling.await("the cancel was read", () -> gateway.database.commits.size() == 2);
    gateway.get("/v1/status");

    assertThat(budget.bytes()).isGreaterThan(29 * MIB);
    assertThat(client.commit(commit(20 * MIB))).isPositive();
    Polling.await("the reply is dropped", () -> budget.bytes() == 0);
  }

  @Test
  void aPieceOfAStreamIsChargedUntilItHasLeft() throws Exception {
    start(new Patience(NEVER, 0, NEVER));
    gateway.database.changes = List.of(largeChange(20 * MIB));
    var stalled = new BareGrpcClient(send(""));
    stalled.call("FollowChanges", CHANGES);
    stalled.awaitFirstData();
    gateway.get("/v1/status");

    assertThat(gateway.database.histories).as("pages that were read").hasSize(1);
    assertThat(budget.bytes()).isGreaterThan(19 * MIB);
  }

  @Test
  void aSubscriberThatFindsNoRoomCostsNoEncoding() throws Exception {
    start(new Patience(NEVER, 0, NEVER));
    gateway.database.changes = List.of(largeChange(30 * MIB));
    var stalled = new BareGrpcClient(send(""));
    stalled.call("FollowChanges", CHANGES);
    stalled.awaitFirstData();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();

    ManagedChannel channel = channel();
    for (int after = 1; after <= 20; after++) {
      var closed = new CompletableFuture<Status>();
      var call = open(channel, WinnowGrpc.getFollowChangesMethod(), closed);
      call.sendMessage(ChangesRequest.newBuilder().setAfter(after).build());
      call.halfClose();
      assertThat(closed.get().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    assertThat(threads.getTotalThreadAllocatedBytes() - before)
        .as("bytes allocated, where 20 frames have 600 MiB")
        .isLessThan(300 * MIB);
  }

  /** Each id takes eight bytes, in memory and in a reply. */
  private static ChangePage.Change largeChange(int bytes) {
    return new ChangePage.Change(
        100, LongStream.range(0, bytes / 8).map(it -> it + (1L << 50)).toArray());
  }

  @Test
  void aReplyThatIsNeverTakenIsDroppedInTheEnd() throws Exception {
    start(new Patience(SOON, 0, Duration.ofSeconds(2)));
    store(30 * MIB);
    Polling.await("the commit has ended", () -> budget.calls() == 0);
    send(request("POST /v1/read", TestGateway.APPLICATION, 12) + "{\"ids\": [7]}");

    Polling.await("the reply is held", () -> budget.bytes() >= 29 * MIB);
    Polling.await("the reply is dropped", () -> budget.bytes() == 0);
  }

  @Test
  void aStalledUploadIsCutOffOnceOthersNeedItsMemory() throws Exception {
    start(new Patience(SOON, 1_000, NEVER));
    WinnowClient client = store(0);
    send(request("POST /v1/commit", TestGateway.APPLICATION, 41 * MIB))
        .getOutputStream()
        .write(new byte[40 * MIB]);
    Polling.await("the upload is held", () -> budget.bytes() >= 40 * MIB);

    assertThat(client.commit(commit(20 * MIB))).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"POST /healthz", "POST /readyz", "POST /metrics", "GET /", "GET /page/api.js"})
  void aBodyThatNobodyNeedsIsNotKept(String route) throws Exception {
    start(Patience.STANDARD);
    Socket socket = send(request(route, "none", 200 * MIB));
    long before = directBytes();
    byte[] part = new byte[MIB];
    for (int i = 0; i < 199; i++) {
      socket.getOutputStream().write(part);
    }

    assertThat(directBytes() - before).isLessThan(50 * MIB);
  }

  @Test
  void unfinishedRequestsWithoutATokenAreBoundedAndProbesStillPass() throws Exception {
    start(Patience.STANDARD);
    Socket oldest = send(request("POST /healthz", "none", 1));
    oldest.setSoTimeout(20_000);
    assertThat(oldest.getInputStream().read()).isPositive();
    for (int i = 0; i < Budget.maxOtherRequests(); i++) {
      send(request(i % 2 == 0 ? "POST /v1/read" : "POST /healthz", "none", 1));
    }

    assertThat(oldest.getInputStream().readAllBytes()).asString().contains("alive");
    assertThat(gateway.send("GET", "/healthz", null, "").status()).isEqualTo(200);
  }

  @Test
  void idleConnectionsWithoutATokenMakeWayForApplications() throws Exception {
    budget = new Budget(4_000, 64 * MIB, Patience.STANDARD, 20);
    gateway = new TestGateway(0, budget);
    opened.add(gateway);
    String status = request("GET /v1/status", TestGateway.APPLICATION, 0);
    Socket application = send(status);
    assertThat(application.getInputStream().read()).isPositive();
    Socket oldest = send("");
    for (int i = 0; i < 100; i++) {
      send("");
    }

    assertThat(gateway.get("/v1/status").status()).isEqualTo(200);
    assertThat(oldest.getInputStream().read()).isEqualTo(-1);
    String last = "GET /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n";
    application.getOutputStream().write(last.getBytes(StandardCharsets.UTF_8));
    assertThat(application.getInputStream().readAllBytes()).asString().contains("alive");
  }

  @Test
  void aFloodClosesNoConnectionOfAnotherHost() throws Exception {
    assertThat(answerAfterAFloodFrom("127.0.0.2")).contains("alive");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/handshakes-used-up-a-gateway.md",
      withExceptions = {AssertionError.class, SocketException.class})
  void aFloodClosesNoConnectionOfItsOwnHost() throws Exception {
    assertThat(answerAfterAFloodFrom("127.0.0.1")).contains("alive");
  }

  private String answerAfterAFloodFrom(String host) throws Exception {
    budget = new Budget(4_000, 64 * MIB, Patience.STANDARD, 20);
    gateway = new TestGateway(0, budget);
    opened.add(gateway);
    Socket slow = send("");

    List<Socket> flood = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      flood.add(new Socket("127.0.0.1", gateway.server.port(), InetAddress.ofLiteral(host), 0));
    }
    opened.addAll(flood);

    // Each connection is closed by its own thread, so one alone does not show that the rest are.
    for (Socket surplus : flood.subList(0, 80)) {
      assertThat(surplus.getInputStream().read()).isEqualTo(-1);
    }
    String last = "GET /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n";
    slow.getOutputStream().write(last.getBytes(StandardCharsets.UTF_8));
    return new String(slow.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Test
  void underTlsOnlyAQuarterOfTheConnectionsMayLackAToken(@TempDir Path folder) throws Exception {
    budget = new Budget(4_000, 64 * MIB, Patience.STANDARD, 40);
    gateway =
        new TestGateway(0, budget, new ApiServer.Tls(Secret.create(folder).identity().keys()));
    opened.add(gateway);
    SSLContext trusting = SSLContext.getInstance("TLS");
    trusting.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);

    List<SSLSocket> strangers = new ArrayList<>();
    for (int i = 0; i < 11; i++) {
      strangers.add(
          (SSLSocket) trusting.getSocketFactory().createSocket("127.0.0.1", gateway.server.port()));
      opened.add(strangers.getLast());
      strangers.getLast().startHandshake();
    }

    strangers.getFirst().setSoTimeout(60_000);
    assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void oneConnectionOpensOnlySoManyStreams() throws Exception {
    start(Patience.STANDARD);
    ManagedChannel channel = channel();
    for (int i = 0; i < 2_000; i++) {
      open(channel, WinnowGrpc.getReadMethod());
    }
    Polling.await("the streams are open", () -> budget.calls() >= 1_024);
    gateway.get("/v1/status");

    Polling.await("no more are", () -> budget.calls() == 1_024);
  }

  private void start(Patience patience) {
    budget = new Budget(4_000, 64 * MIB, patience);
    gateway = new TestGateway(0, budget);
    opened.add(gateway);
  }

  private WinnowClient store(int bytes) {
    WinnowClient client = gateway.client();
    opened.add(client);
    client.commit(commit(bytes));
    return client;
  }

  private void askWithoutReading(String transport) throws IOException {
    ManagedChannel channel = channel();
    switch (transport) {
      case "json" ->
          send(
              (request("POST /v1/read", TestGateway.APPLICATION, 12) + "{\"ids\": [7]}")
                  .repeat(40));
      case "grpc" -> {
        for (int i = 0; i < 40; i++) {
          var call = open(channel, WinnowGrpc.getReadMethod());
          call.sendMessage(READ);
          call.halfClose();
        }
      }
      default -> {
        var pipe = open(channel, WinnowGrpc.getPipeMethod());
        for (int i = 0; i < 100; i++) {
          pipe.sendMessage(PipedCall.newBuilder().setNumber(i).setRead(READ).build());
        }
      }
    }
  }

  private ManagedChannel channel() {
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", gateway.server.port()).usePlaintext().build();
    opened.add(channel::shutdownNow);
    return channel;
  }

  /** It asks for no reply, so HTTP/2's flow control holds them back. */
  private <Q, R> ClientCall<Q, R> open(ManagedChannel channel, MethodDescriptor<Q, R> method) {
    return open(channel, method, new CompletableFuture<>());
  }

  private <Q, R> ClientCall<Q, R> open(
      ManagedChannel channel, MethodDescriptor<Q, R> method, CompletableFuture<Status> closed) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + TestGateway.APPLICATION);
    ClientCall<Q, R> call =
        channel.newCall(
            method.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build(),
            CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            closed.complete(status);
          }
        },
        headers);
    // gRPC never frees the replies of an ended call that nobody has asked for.
    opened.add(() -> call.request(Integer.MAX_VALUE));
    return call;
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.server.port());
    opened.add(socket);
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String request(String route, String token, int bodyBytes) {
    return "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
        .formatted(route, token, bodyBytes);
  }

  private static CommitRequest commit(int bytes) {
    return CommitRequest.newBuilder()
        .addWrites(Write.newBuilder().setId(7).setData(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  private static long directBytes() {
    return ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric().usedDirectMemory();
  }
}
