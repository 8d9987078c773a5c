package winnow.testkit.flood;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.v1.CommitRequest;
import winnow.v1.OperatorGrpc;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/**
 * Sends every public call, as large as nodes of 256 MiB allow, from hundreds of callers that give
 * up and repeat it. A flood goes on until small commits have been made beside it, so one that stops
 * them never ends. A node that runs out of memory stops, and nothing here starts it again.
 */
class EveryCallTest {
  private static final int CALLERS = 200;
  private static final int SMALL_COMMITS = 5;

  private final Map<String, ProcessHandle> nodes = new TreeMap<>();

  @Test
  void noFloodOfOneCallKillsANodeOrStopsSmallCommits(@TempDir Path folder) {
    var options = TestCluster.smallest().partitions(4).memoryMib(256).grace(Duration.ofHours(1));
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        Callers callers = new Callers(cluster.access())) {
      cluster.awaitHealthy();
      cluster
          .nodes()
          .forEach(it -> nodes.put(it.name(), cluster.local().process(it.name()).orElseThrow()));
      WinnowClient client = cluster.client();
      LargeContents contents = new LargeContents(client);
      List<Flood<?>> floods = new Floods(client, contents).all();
      assertThat(floods.stream().map(it -> it.method().getFullMethodName()).collect(toSet()))
          .as("the calls that have a flood")
          .containsExactlyInAnyOrderElementsOf(publicCalls());

      for (Flood<?> flood : floods) {
        long began = System.nanoTime();
        Callers.Running running = callers.start(flood, CALLERS);
        await(flood, running.hasRepeated());
        for (int i = 0; i < SMALL_COMMITS; i++) {
          await(flood, client.commitAsync(smallCommit(client, contents.bystander)));
        }
        await(flood, running.stop());

        // This also shows that the flood's requests were not turned away unread.
        assertThat(await(flood, callers.insist(flood)).getCode())
            .as("the answer to %s", flood)
            .isIn(flood.outcomes());
        System.out.printf("%s: %d ms, %s%n", flood, Time.since(began).toMillis(), running);
      }
      assertAlive("all the floods");
    }
  }

  private static List<String> publicCalls() {
    return Stream.of(WinnowGrpc.getServiceDescriptor(), OperatorGrpc.getServiceDescriptor())
        .flatMap(service -> service.getMethods().stream())
        .map(MethodDescriptor::getFullMethodName)
        .toList();
  }

  private static CommitRequest smallCommit(WinnowClient client, long id) {
    return CommitRequest.newBuilder()
        .setRequestId(client.newDatedRequestId())
        .addWrites(Write.newBuilder().setId(id).setVersion(client.read(id).getVersion()))
        .build();
  }

  private <T> T await(Flood<?> flood, CompletableFuture<T> outcome) {
    Time.await(
        Time.PROMISE,
        () -> "there is no answer beside " + flood,
        () -> {
          assertAlive(flood);
          return outcome.isDone();
        });
    return outcome.join();
  }

  private void assertAlive(Object flood) {
    assertThat(nodes)
        .as("the nodes beside %s", flood)
        .allSatisfy(
            (name, process) -> assertThat(process.isAlive()).as("%s is alive", name).isTrue());
  }
}
