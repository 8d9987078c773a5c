package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

class ClientFailoverTest {
  /** It has its id, so the client sends it without first reading a date. */
  private static final CommitRequest COMMIT =
      CommitRequest.newBuilder()
          .setRequestId("named")
          .addWrites(Write.newBuilder().setId(7))
          .build();

  private final TestGateway first = new TestGateway();
  private final TestGateway second = new TestGateway();

  @AfterEach
  void stop() {
    first.close();
    second.close();
  }

  @Test
  void aCommitThatGetsNoAnswerGoesToAnotherGatewayWithTheSameRequestId() {
    // Reads must pass, or one for a date could put this gateway in doubt before any commit came.
    first.database.stallBodies();
    var write = Write.newBuilder().setId(7).setData(ByteString.copyFromUtf8("body"));
    try (WinnowClient client = connect(first.url(), second.url())) {
      while (first.database.commits.isEmpty()) {
        client.commit(CommitRequest.newBuilder().addWrites(write).build());
      }
      assertThat(second.database.commits)
          .extracting(Api.Transaction::requestId)
          .contains(first.database.commits.getFirst().requestId());
    }
  }

  @Test
  void aSilentGatewayIsAvoidedUntilItAnswersAgain() {
    first.database.stall();
    try (WinnowClient client = connect(first.url(), second.url())) {
      IntStream.range(0, 50).forEach(_ -> client.commit(COMMIT));
      assertThat(first.database.commits).hasSizeLessThan(5);

      first.database.release();
      while (first.database.commits.size() < 10) {
        client.commit(COMMIT);
      }
    }
  }

  @Test
  void aGatewayThatReachesNoStoreIsAvoidedThoughItReachesTheLedger() throws Exception {
    first.database.storesAreDown = true;
    try (WinnowClient client =
        WinnowClient.builder(List.of(first.url(), second.url()), TestGateway.APPLICATION)
            .attemptTimeout(Duration.ofSeconds(50))
            .connect()) {
      while (first.database.histories.isEmpty()) {
        client.read(7);
      }
      Polling.await("two probes", () -> first.database.histories.size() > 2);

      IntStream.range(0, 20).forEach(_ -> client.commit(COMMIT));

      assertThat(first.database.commits).isEmpty();
    }
  }

  @Test
  void aGatewayThatAcceptsConnectionsButNeverSpeaksIsPassedOver() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
        WinnowClient client = connect("http://127.0.0.1:" + frozen.getLocalPort(), second.url())) {
      assertThat(client.commit(COMMIT)).isLessThan(client.commit(COMMIT));
    }
  }

  @Test
  void aCallFindsTheOneGatewayAmongManyThatNeverSpeak() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 500, InetAddress.getLoopbackAddress())) {
      String[] urls = new String[20];
      Arrays.fill(urls, "http://127.0.0.1:" + frozen.getLocalPort());
      urls[0] = second.url();
      // An edit of the root begins at the second URL.
      var edit = CommitRequest.newBuilder().addEdits(Edit.newBuilder().setId(0).addDrop(8));
      try (WinnowClient client = connect(urls)) {
        assertThat(client.commit(edit.build())).isPositive();
      }
    }
  }

  @Test
  void aCallThatMayWaitLongIsNotLeftWithAGatewayThatNeverSpeaks() throws IOException {
    ChangesRequest poll = ChangesRequest.newBuilder().setAfter(5).setWaitMs(60_000).build();
    try (ServerSocket frozen = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
        WinnowClient client = connect("http://127.0.0.1:" + frozen.getLocalPort(), second.url())) {
      // The two calls begin at different gateways.
      var both =
          CompletableFuture.supplyAsync(() -> List.of(client.changes(poll), client.changes(poll)));

      assertThat(both).succeedsWithin(Duration.ofSeconds(50));
    }
  }

  @Test
  void moreLongCallsThanOneConnectionCarriesLeaveRoomForOtherCalls() throws Exception {
    first.database.stall();
    try (WinnowClient client =
        WinnowClient.builder(List.of(first.url()), TestGateway.APPLICATION).connect()) {
      var poll = ChangesRequest.newBuilder().setAfter(5).setWaitMs(60_000).build();
      int each = 1_100;
      for (int i = 0; i < each; i++) {
        Thread.startVirtualThread(new FutureTask<>(() -> client.changes(poll)));
        Thread.startVirtualThread(new FutureTask<>(client.subscribe(5)::next));
      }
      assertThat(first.database.stalledCalls.tryAcquire(2 * each, 50, TimeUnit.SECONDS)).isTrue();

      var commit = client.commitAsync(COMMIT);

      Polling.await("the commit arrives", () -> !first.database.commits.isEmpty());
      first.database.release();
      assertThat(commit.join().getTid()).isPositive();
    }
  }

  @Test
  void aSilentGatewayIsStillAvoidedWhileTheOtherRefusesSomeCalls() throws Exception {
    first.database.stall();
    try (WinnowClient client = connect(first.url(), second.url())) {
      while (first.database.commits.isEmpty()) {
        client.commit(COMMIT);
      }
      int sentToTheSilent = first.database.commits.size();
      Polling.await(
          "a second probe",
          () -> first.database.stalledCalls.availablePermits() >= sentToTheSilent + 2);
      int sentToTheOther = second.database.commits.size();
      second.database.commitsAreRefused = true;

      var _ = client.commitAsync(COMMIT);
      Polling.await("five attempts", () -> second.database.commits.size() >= sentToTheOther + 5);

      assertThat(first.database.commits).hasSize(sentToTheSilent);
    }
  }

  @Test
  void aSubscriptionWaitsLongerAfterAReplyThatDidNotArriveInTime() {
    first.database.changesTakeMs = 4_000;
    try (WinnowClient client = first.client();
        Subscription feed = client.subscribe(5)) {
      assertThat(feed.next().getTid()).isEqualTo(5);
    }
  }

  @Test
  void aGatewayThatIsDeadIsNotPreferredToOneThatIsSlow() throws Exception {
    second.database.stall();
    try (WinnowClient client = connect(first.url(), second.url())) {
      first.server.close();
      var _ = client.commitAsync(COMMIT);

      Polling.await("the slow one is tried again", () -> second.database.commits.size() > 1);
    }
  }

  @Test
  void callsThatAreGivenUpDoNotCloseTheConnectionUnderTheRest() throws Exception {
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", first.server.port()).usePlaintext().build();
    Metadata token = new Metadata();
    token.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + TestGateway.APPLICATION);
    var stub =
        WinnowGrpc.newFutureStub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(token));
    first.database.stall();
    var calls = IntStream.range(0, 1_000).mapToObj(_ -> stub.commit(COMMIT)).toList();
    first.database.stalledCalls.acquire(calls.size());

    calls.stream().skip(1).forEach(call -> call.cancel(true));
    var later = stub.commit(COMMIT);
    Polling.await(
        "the later call ends or arrives",
        () -> later.isDone() || first.database.stalledCalls.availablePermits() > 0);
    first.database.release();

    assertThat(calls.getFirst().get().getTid()).isPositive();
    channel.shutdownNow();
  }

  @Test
  void theOnlyGatewayMayRestart() {
    int port = first.server.port();
    try (WinnowClient client = first.client()) {
      client.commit(COMMIT);
      first.server.close();
      var waiting = client.commitAsync(COMMIT);

      try (TestGateway restarted = new TestGateway(port, Budget.forThisHeap())) {
        waiting.join();
        assertThat(restarted.database.commits).isNotEmpty();
      }
    }
  }

  @Test
  void aLongPollThatHasWaitedPastTheTimeoutStillMovesToAnotherGateway() throws Exception {
    first.database.stall();
    second.database.stall();
    try (WinnowClient client =
        WinnowClient.builder(List.of(first.url(), second.url()), TestGateway.APPLICATION)
            .timeout(Duration.ofSeconds(2))
            .connect()) {
      ChangesRequest request = ChangesRequest.newBuilder().setAfter(5).setWaitMs(60_000).build();
      var poll = CompletableFuture.supplyAsync(() -> client.changes(request));
      Polling.await("the poll waits", () -> isWaitedOn(first) || isWaitedOn(second));
      Thread.sleep(2_100);
      (isWaitedOn(first) ? first : second).database.refusal =
          new Refusal(Refusal.Code.UNAVAILABLE, "no leader");
      first.database.release();
      second.database.release();

      assertThat(poll.join().getTid()).isEqualTo(5);
    }
  }

  private static boolean isWaitedOn(TestGateway gateway) {
    return gateway.database.stalledCalls.availablePermits() > 0;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5 << 20})
  void anUploadIsKeptInUseWhileACommitOfItsChunksGetsNoAnswer(int bytes) throws Exception {
    first.database.stallBodies();
    try (WinnowClient client = first.client()) {
      var upload =
          new FutureTask<>(
              () -> client.attachments().write(new ByteArrayInputStream(new byte[bytes])));
      Thread.startVirtualThread(upload);
      List<Api.Transaction> commits = first.database.commits;
      Polling.await(
          "a commit without chunks arrives",
          () -> commits.stream().anyMatch(commit -> commit.writes().size() == 1));
      first.database.releaseBodies();

      long manifest = upload.get(1, TimeUnit.MINUTES);
      List<Long> manifests =
          commits.stream()
              .filter(commit -> commit.writes().size() > 1)
              .map(commit -> commit.writes().getLast().id())
              .toList();
      assertThat(commits)
          .filteredOn(commit -> commit.writes().size() == 1)
          .map(commit -> commit.writes().getFirst().refs()[0])
          .startsWith(manifests.getFirst())
          .isSubsetOf(manifests.getFirst(), manifest);
      assertThat(commits)
          .map(commit -> commit.writes().getLast())
          .filteredOn(put -> put.id() == manifest)
          .as("the versions of the id that is returned")
          .isNotEmpty()
          .allMatch(put -> put.body().length > 0);
    }
  }

  @Test
  void aVerdictIsNotRepeatedAndKeepsItsIds() {
    first.database.refusal =
        new Refusal(Refusal.Code.DANGLING_REFERENCE, "gône", LongStream.range(0, 5_000).toArray());
    try (WinnowClient client = first.client()) {
      assertThatThrownBy(() -> client.commit(COMMIT))
          .isInstanceOfSatisfying(
              WinnowException.class,
              failed -> {
                assertThat(failed.error()).isEqualTo(Failure.Error.DANGLING_REFERENCE);
                assertThat(failed.ids()).hasSize(256).startsWith(0L, 1L);
              })
          .hasMessageContaining("gône");
    }
    assertThat(first.database.commits).hasSize(1);
  }

  @Test
  void givingUpNamesTheGatewayAndTheCause() {
    first.database.refusal = new Refusal(Refusal.Code.UNAVAILABLE, "no leader");
    try (WinnowClient client =
        WinnowClient.builder(List.of(first.url()), TestGateway.OPERATOR)
            .timeout(Duration.ofSeconds(3))
            .connect()) {
      assertThatThrownBy(client::status).hasMessageContainingAll(first.url(), "no leader");
    }
  }

  @Test
  void prefetchedIdsAreNeverHandedOutTwice() {
    try (WinnowClient client = first.client()) {
      var ids = IntStream.range(0, 20_000).parallel().mapToObj(_ -> client.newIdAsync()).toList();

      assertThat(ids.stream().map(CompletableFuture::join).distinct().count()).isEqualTo(20_000);
    }
  }

  private static WinnowClient connect(String... urls) {
    return WinnowClient.builder(List.of(urls), TestGateway.APPLICATION)
        .attemptTimeout(Duration.ofMillis(500))
        .connect();
  }

  @Test
  void aGatewayMayHaveAnIpv6Address() {
    // It names the IPv4 loopback, so the test also runs on a machine without IPv6.
    try (TestGateway gateway = new TestGateway();
        WinnowClient client =
            WinnowClient.connect(
                List.of("http://[::ffff:127.0.0.1]:" + gateway.server.port()),
                TestGateway.OPERATOR)) {
      assertThat(client.allocate(1)).isPositive();
    }
  }
}
