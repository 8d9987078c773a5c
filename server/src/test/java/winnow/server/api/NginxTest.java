package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.gateway.Refusal;
import winnow.v1.AuditReply;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.Write;

/** Clients behind a real nginx: with the manual's settings, and with ones that are too tight. */
class NginxTest {

  @TempDir Path folder;
  private final TestGateway first = new TestGateway();
  private final TestGateway second = new TestGateway();
  private Nginx nginx;

  @AfterEach
  void stop() {
    first.close();
    second.close();
    nginx.close();
  }

  @Test
  void largeCommitsStreamsAndLongFailuresPass() throws Exception {
    try (WinnowClient client = behind(UnaryOperator.identity());
        Subscription feed = client.subscribe(5)) {
      first.database.changesTakeMs = second.database.changesTakeMs = 100;
      assertThat(feed.next().getTid()).isEqualTo(5);
      assertThat(client.commit(commitOf(16 << 20))).isPositive();
      IntStream.range(0, 100).forEach(_ -> client.commit(commitOf(50_000)));

      first.database.refusal =
          second.database.refusal =
              new Refusal(
                  Refusal.Code.CONFLICT, "é".repeat(500), LongStream.range(0, 5_000).toArray());
      assertThatThrownBy(() -> client.commit(commitOf(100_000)))
          .isInstanceOfSatisfying(
              WinnowException.class, failed -> assertThat(failed.ids()).hasSize(256));
    }
  }

  @Test
  void aLargeJsonCommitPasses() throws Exception {
    nginx = new Nginx(folder, first, second, UnaryOperator.identity());
    String commit = "{'requestId': 'a', 'writes': [{'id': '7', 'data': '%s'}]}".replace('\'', '"');
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(nginx.jsonUrl + "/v1/commit"))
            .header("Authorization", "Bearer " + TestGateway.APPLICATION)
            .POST(HttpRequest.BodyPublishers.ofString(commit.formatted("A".repeat(20 << 20))))
            .build();

    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body()).contains("tid");
    }
  }

  @Test
  void aPipeLeavesAGatewayThatHasLostTheLedger() throws Exception {
    try (WinnowClient client = behind(UnaryOperator.identity())) {
      client.commit(commitOf(1));
      TestGateway doomed = first.database.commits.isEmpty() ? second : first;
      doomed.database.refusal = new Refusal(Refusal.Code.UNAVAILABLE, "no leader");

      // Each new pipe draws a gateway, and this leaves time for dozens of draws.
      long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      for (int clean = 0; clean < 50; ) {
        assertThat(deadline - System.nanoTime()).isPositive();
        int before = doomed.database.commits.size();
        client.commit(commitOf(1));
        clean = doomed.database.commits.size() == before ? clean + 1 : 0;
      }
    }
  }

  @Test
  void aBodyPastTheProxysLimitIsTooLargeAndSmallerOnesGoOn() throws Exception {
    try (WinnowClient client = behind(it -> it.replace("body_size 0", "body_size 1m"))) {
      assertThatThrownBy(() -> client.commit(commitOf(2 << 20)))
          .isInstanceOfSatisfying(
              WinnowException.class,
              failed -> assertThat(failed.error()).isEqualTo(Failure.Error.TOO_LARGE))
          .hasMessageContainingAll("proxy", "413");
      assertThat(first.database.commits).isEmpty();
      assertThat(second.database.commits).isEmpty();

      // Together they pass the limit, which breaks their pipe.
      IntStream.range(0, 100).forEach(_ -> client.commit(commitOf(50_000)));
    }
  }

  @Test
  void aProxysRefusalOfARepeatLeavesTheOutcomeOpen() throws Exception {
    nginx = new Nginx(folder, first, second, it -> it.replace("body_size 0", "body_size 1m"));
    first.database.commitsAreRefused = true;
    try (WinnowClient client =
        WinnowClient.connect(List.of(first.url(), nginx.grpcUrl), TestGateway.APPLICATION)) {
      // Calls take the two addresses in turn.
      while (first.database.commits.isEmpty()) {
        assertThatThrownBy(() -> client.commit(commitOf(2 << 20)))
            .isInstanceOfSatisfying(
                WinnowException.class,
                failed ->
                    assertThat(failed.error())
                        .isEqualTo(
                            first.database.commits.isEmpty()
                                ? Failure.Error.TOO_LARGE
                                : Failure.Error.UNAVAILABLE))
            .hasMessageContaining("413");
      }
    }
  }

  @Test
  void anAuditAndAWaitForChangesOutlastTheProxysTimeout() throws Exception {
    for (TestGateway gateway : List.of(first, second)) {
      gateway.database.auditsTakeMs = 12_000;
      gateway.database.waitsForChanges = true;
    }
    try (WinnowClient client = behind(it -> it.replace("read_timeout 130s", "read_timeout 10s"))) {
      List<AuditReply.Progress> shown = new ArrayList<>();

      assertThat(client.operator().audit("nightly", shown::add).getReachable()).isEqualTo(1);

      assertThat(shown).isNotEmpty().allMatch(progress -> progress.getMarked() == 1);
      assertThat(
              Sets.union(
                  first.database.auditsBeganMs.keySet(), second.database.auditsBeganMs.keySet()))
          .hasSize(1);
      var poll = ChangesRequest.newBuilder().setAfter(5).setWaitMs(12_000).build();
      assertThat(client.changes(poll).getTid()).isEqualTo(5);
    }
  }

  private WinnowClient behind(UnaryOperator<String> edit) throws Exception {
    nginx = new Nginx(folder, first, second, edit);
    return WinnowClient.connect(List.of(nginx.grpcUrl), TestGateway.OPERATOR);
  }

  private static CommitRequest commitOf(int bytes) {
    return CommitRequest.newBuilder()
        .addWrites(Write.newBuilder().setId(7).setData(ByteString.copyFrom(new byte[bytes])))
        .build();
  }
}
