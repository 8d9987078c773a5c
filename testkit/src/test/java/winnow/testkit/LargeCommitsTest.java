package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.Write;

/** A node that runs out of heap stops, and nothing here starts it again. */
class LargeCommitsTest {
  private static final int MIB = 1 << 20;
  private static final int COMMITS = 48;

  @Test
  void nodesWithTheLeastMemoryTakeOrRefuseEveryLegalCommit(@TempDir Path folder) {
    var options =
        TestCluster.smallest()
            .memoryMib(256)
            // This variable outranks the command line. The gateway holds little back.
            .wrappers(
                name ->
                    name.startsWith("gateway")
                        ? List.of("env", "_JAVA_OPTIONS=-Xmx2g")
                        : List.of());
    try (TestCluster cluster = TestCluster.throwaway(folder, options)) {
      cluster.awaitHealthy();
      WinnowClient client = cluster.client();
      long first = client.allocate(COMMITS + 1);
      ByteString body = ByteString.copyFrom(new byte[4 * MIB]);

      // Together they are more than any heap behind the gateway. The client repeats those refused.
      CompletableFuture.allOf(
              LongStream.range(first, first + COMMITS)
                  .mapToObj(id -> client.commitAsync(creating(id, body)))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
      CommitRequest largest = creating(first + COMMITS, ByteString.copyFrom(new byte[32 * MIB]));

      assertThatExceptionOfType(WinnowException.class)
          .isThrownBy(() -> client.commit(largest))
          .matches(refusal -> refusal.error() == Failure.Error.TOO_LARGE)
          .withMessageContaining("memory-mib");
      for (long id = first; id < first + COMMITS; id++) {
        assertThat(client.read(id).getData().size()).isEqualTo(body.size());
      }
      assertThat(cluster.nodes())
          .allMatch(node -> cluster.local().process(node.name()).isPresent());
    }
  }

  @Test
  void aSmallGatewayNeverSaysThatNothingWasStoredOfACommitThatWas(@TempDir Path folder) {
    var options =
        TestCluster.smallest()
            .memoryMib(1024)
            .gateways(2)
            .wrappers(
                name ->
                    name.equals("gateway-2")
                        ? List.of("env", "_JAVA_OPTIONS=-Xms64m -Xmx200m")
                        : List.of());
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        WinnowClient large = only(cluster, 0, Duration.ofMinutes(3));
        WinnowClient small = only(cluster, 1, Duration.ofSeconds(6))) {
      cluster.awaitHealthy();
      CommitRequest commit = creating(large.newId(), ByteString.copyFrom(new byte[10 * MIB]));

      // The first copy of the request could be on its way through the other gateway.
      assertThatExceptionOfType(WinnowException.class)
          .isThrownBy(() -> small.commit(commit))
          .matches(refusal -> refusal.error() == Failure.Error.UNAVAILABLE)
          .withMessageContaining("gateway-1 has enough");
      large.commit(commit);
      assertThatExceptionOfType(WinnowException.class)
          .isThrownBy(() -> small.commit(commit))
          .matches(refusal -> refusal.error() == Failure.Error.UNAVAILABLE)
          .withMessageContaining("has committed");
    }
  }

  @Test
  void aCommitThatWasTooLargeIsNotStoredOnceTheGatewayHasMoreMemory(@TempDir Path folder)
      throws IOException {
    Path heap = Files.writeString(folder.resolve("heap"), "-Xms64m -Xmx200m");
    var options =
        TestCluster.smallest()
            .memoryMib(1024)
            .wrappers(
                name ->
                    name.startsWith("gateway")
                        ? List.of("env", "_JAVA_OPTIONS=-XX:VMOptionsFile=" + heap)
                        : List.of());
    try (TestCluster cluster = TestCluster.throwaway(folder, options)) {
      cluster.awaitHealthy();
      WinnowClient client = cluster.client();
      long id = client.newId();
      CommitRequest.Builder commit =
          creating(id, ByteString.copyFrom(new byte[10 * MIB])).toBuilder();
      commit.getWritesBuilder(0).addRefs(id);
      commit.addChecksBuilder().setId(client.newId());
      commit.setMetadata(ByteString.copyFromUtf8("why")).addEditsBuilder().addAdd(id).addDrop(7);
      assertTooLarge(client, commit.build());

      Files.writeString(heap, "-Xmx700m");
      cluster.local().kill("gateway-1");
      cluster.local().start("gateway-1");
      cluster.awaitHealthy();

      // Nothing tells this from an attempt that a proxy has held.
      assertTooLarge(client, commit.build());
      assertThat(client.commit(commit.setRequestId("another").build())).isPositive();
    }
  }

  private static void assertTooLarge(WinnowClient client, CommitRequest commit) {
    assertThatExceptionOfType(WinnowException.class)
        .isThrownBy(() -> client.commit(commit))
        .matches(refusal -> refusal.error() == Failure.Error.TOO_LARGE);
  }

  private static WinnowClient only(TestCluster cluster, int gateway, Duration timeout) {
    TestCluster.Access access = cluster.access();
    return WinnowClient.builder(List.of(access.gateways().get(gateway)), access.token())
        .timeout(timeout)
        .connect();
  }

  private static CommitRequest creating(long id, ByteString body) {
    return CommitRequest.newBuilder()
        .setRequestId("object " + id)
        .addWrites(Write.newBuilder().setId(id).setData(body))
        .build();
  }
}
