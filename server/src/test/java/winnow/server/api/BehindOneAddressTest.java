package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.gateway.Refusal;
import winnow.ledger.feed.ChangePage;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitRequest;
import winnow.v1.IdsRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/** One address stands for two gateways, and the one that a client has reached loses the ledger. */
class BehindOneAddressTest {
  private static final CommitRequest COMMIT =
      CommitRequest.newBuilder()
          .setRequestId("named")
          .addWrites(Write.newBuilder().setId(7))
          .build();

  private final Refusal noLeader = new Refusal(Refusal.Code.UNAVAILABLE, "no leader");

  private final TestGateway doomed = new TestGateway();
  private final TestGateway sound = new TestGateway();
  private final Balancer balancer = new Balancer("127.0.0.1", 0, doomed);

  BehindOneAddressTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    balancer.close();
    doomed.close();
    sound.close();
  }

  @Test
  void everyConnectionOfTheJavaClientLeavesAGatewayThatHasGoneSilent() throws Exception {
    sound.database.changes = List.of(new ChangePage.Change(6, new long[] {7}));
    doomed.database.changesTakeMs = 100;
    try (WinnowClient client = builder("127.0.0.1").connectionsPerGateway(2).connect();
        Subscription feed = client.subscribe(5)) {
      client.commit(COMMIT);
      client.commit(COMMIT);
      feed.next();
      doomed.database.stall();
      balancer.ready = sound;

      Polling.await("the subscription has moved", () -> feed.next().getCommitsCount() > 0);
      Polling.await(
          "the client has moved",
          () -> {
            int before = doomed.database.commits.size();
            client.commit(COMMIT);
            client.commit(COMMIT);
            return doomed.database.commits.size() == before;
          });
      assertThat(sound.database.commits).isNotEmpty();
    }
  }

  @Test
  void theJavaClientLeavesAGatewayThatPassesItsProbesAndRefusesItsCommits() {
    try (WinnowClient client = builder("127.0.0.1").connect()) {
      client.commit(COMMIT);
      doomed.database.commitsAreRefused = true;
      balancer.ready = sound;

      client.commit(COMMIT);

      assertThat(sound.database.commits).isNotEmpty();
    }
  }

  @Test
  void theJavaClientTriesTheOtherAddressesOfAName() throws IOException {
    doomed.database.refusal = noLeader;
    // Each new connection draws an address, so this leaves time for about 40 draws.
    try (var _ = new Balancer("127.0.0.2", balancer.port(), sound);
        WinnowClient client = builder(GatewayNames.BOTH).timeout(Duration.ofMinutes(2)).connect()) {
      client.commit(COMMIT);

      assertThat(sound.database.commits).isNotEmpty();
    }
  }

  @Test
  void anOutageOfAllGatewaysDoesNotCostAConnectionForEachAttempt() {
    doomed.database.refusal = noLeader;
    try (WinnowClient client = builder("127.0.0.1").timeout(Duration.ofSeconds(7)).connect()) {
      long beganNanos = System.nanoTime();
      assertThatThrownBy(() -> client.commit(COMMIT)).hasMessageContaining("no leader");

      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos);
      assertThat((long) balancer.connections()).isLessThanOrEqualTo(2 + seconds / 2);
    }
  }

  @Test
  void aJsonClientThatKeepsItsConnectionIsSentAway() throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest ids =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + balancer.port() + "/v1/ids"))
              .header("Authorization", "Bearer " + TestGateway.APPLICATION)
              .POST(HttpRequest.BodyPublishers.ofString("{\"count\": 1}"))
              .build();
      BooleanSupplier answered =
          () ->
              http.sendAsync(ids, HttpResponse.BodyHandlers.ofString()).join().statusCode() == 200;
      assertThat(answered.getAsBoolean()).isTrue();
      doomed.database.refusal = noLeader;
      balancer.ready = sound;

      Polling.await("the client has moved", answered);
    }
  }

  @Test
  void aStockGrpcClientIsSentAwayAndItsCallUnderWayIsStillAnswered() throws Exception {
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", balancer.port()).usePlaintext().build();
    Metadata token = new Metadata();
    token.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + TestGateway.APPLICATION);
    var stub =
        WinnowGrpc.newFutureStub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(token));
    IdsRequest ids = IdsRequest.newBuilder().setCount(1).build();
    doomed.database.changesTakeMs = 12_000;
    var underWay = stub.changes(ChangesRequest.newBuilder().setAfter(5).build());
    stub.ids(ids).get();
    doomed.database.commitsAreRefused = true;
    balancer.ready = sound;

    Polling.await(
        "the client has moved",
        () -> {
          Futures.getUnchecked(Futures.successfulAsList(List.of(stub.commit(COMMIT))));
          return !sound.database.commits.isEmpty();
        });

    assertThat(underWay.get().getTid()).isEqualTo(5);
    channel.shutdownNow();
  }

  private WinnowClient.Builder builder(String host) {
    return WinnowClient.builder(
        List.of("http://" + host + ":" + balancer.port()), TestGateway.APPLICATION);
  }
}
