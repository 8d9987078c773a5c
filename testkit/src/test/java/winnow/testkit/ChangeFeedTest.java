package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.ObjectCache;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/** The change feed, the read of versions and the client's cache, on real processes. */
class ChangeFeedTest {
  private static TestCluster cluster;
  private static WinnowClient client;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster =
        TestCluster.throwaway(
            folder, new LocalCluster.Options().port(0).grace(Duration.ofMinutes(10)));
    client = cluster.client();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void jsonPagesThroughTheFeedAndWaitsForNews() {
    long start = client.status().getTid();
    long first = rewriteRoot("a");
    long second = rewriteRoot("b");

    assertThat(post("changes", "{'after':'%d','limit':1}", start))
        .isEqualTo(
            json(
                "{'tid':'%d','commits':[{'tid':'%<d','written':['0']}],'history':'"
                    + client.status().getHistory()
                    + "'}",
                first));
    assertThat(post("changes", "{'after':'%d','waitMs':50}", second))
        .contains(json("'tid':'%d'", second))
        .doesNotContain("written");
    var waiting =
        CompletableFuture.supplyAsync(
            () -> post("changes", "{'after':'%d','waitMs':60000}", second));
    assertThat(json("'tid':'%d'", rewriteRoot("c"))).isSubstringOf(waiting.join());
  }

  @Test
  void whatIsPastALimitIsRefusedByName() {
    assertThat(post("changes", "{'after':'%d'}", Long.MAX_VALUE)).contains("INVALID", "future");
    assertThat(post("changes", "{'limit':%d}", 100_001)).contains("TOO_LARGE", "100000");
    assertThat(post("changes", "{'waitMs':%d}", 60_001)).contains("TOO_LARGE", "60000");
    assertThat(post("follow-changes", "{'after':'%d'}", 0)).contains("there is no call");
    try (Subscription future = client.subscribe(Long.MAX_VALUE)) {
      assertThatThrownBy(future::next).hasMessageContaining("INVALID");
    }
  }

  @Test
  void versionsLeavesOutTheContents() {
    long tid = rewriteRoot("body");
    assertThat(client.versions(ReadRequest.newBuilder().addIds(0).build()).getObjectsList())
        .containsExactly(
            StoredObject.newBuilder().setState(StoredObject.State.PRESENT).setVersion(tid).build());
  }

  @Test
  void aSubscriptionMissesNothingWhenEveryNodeIsKilled() {
    List<Long> committed = new ArrayList<>();
    List<Long> seen = new ArrayList<>();
    long start = client.status().getTid();
    try (Subscription subscription = client.subscribe(start)) {
      for (int round = 0; round < 2; round++) {
        IntStream.range(0, 50).forEach(i -> committed.add(rewriteRoot("v" + i)));
        while (seen.size() < committed.size() - 10) {
          subscription.next().getCommitsList().forEach(commit -> seen.add(commit.getTid()));
        }
        cluster.nodes().forEach(node -> cluster.local().kill(node.name()));
        cluster.local().up();
      }
      while (seen.size() < committed.size()) {
        subscription.next().getCommitsList().forEach(commit -> seen.add(commit.getTid()));
      }
    }
    assertThat(seen).isEqualTo(committed);
    assertThat(client.changes(ChangesRequest.newBuilder().setAfter(start).build()).getCommitsList())
        .extracting(ChangesReply.Commit::getTid)
        .isEqualTo(committed);
  }

  @Test
  void theCacheShowsOneSnapshotWhileOthersWrite() {
    List<Long> pair =
        client
            .transact(
                work -> List.of(work.create(List.of(), text("")), work.create(List.of(), text(""))))
            .value();
    try (ObjectCache cache = client.cache(1 << 20)) {
      StoredObject root = cache.read(0);
      var writer =
          Parallel.start(
              () -> {
                for (int i = 1; i <= 300; i++) {
                  ByteString body = text("" + i);
                  client.update(work -> pair.forEach(id -> work.write(id, List.of(), body)));
                }
              });
      // Reading one of the two alone leaves the cache with halves from different moments.
      while (!cache.read(pair.getFirst()).getData().equals(text("300"))) {
        List<StoredObject> both = cache.read(pair).getObjectsList();
        assertThat(both.getFirst().getVersion()).isEqualTo(both.getLast().getVersion());
      }
      Parallel.join(writer);

      assertThat(cache.read(0)).isSameAs(root);
      long tid = rewriteRoot("new");
      cache.sync();
      assertThat(cache.read(0).getVersion()).isEqualTo(tid);
    }
  }

  private static long rewriteRoot(String body) {
    return client.update(work -> work.write(0, List.of(), text(body)));
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }

  @SuppressWarnings("AnnotateFormatMethod") // Quotes are swapped before it formats.
  private static String json(String format, long number) {
    return format.replace('\'', '"').formatted(number);
  }

  private static String post(String call, String format, long number) {
    URI url = URI.create(cluster.access().gateways().getFirst() + "/v1/" + call);
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Authorization", "Bearer " + cluster.access().token())
            .POST(HttpRequest.BodyPublishers.ofString(json(format, number)))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
