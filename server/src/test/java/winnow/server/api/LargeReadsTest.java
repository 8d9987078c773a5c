package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.server.local.ClusterFile;
import winnow.server.local.LocalCluster;
import winnow.server.node.Share;
import winnow.v1.ReadRequest;

/** Real nodes with the least memory. One that runs out of heap stops, and nothing restarts it. */
class LargeReadsTest {
  private static final ByteString MEBIBYTE = ByteString.copyFrom(new byte[1 << 20]);

  @Test
  void everyNodeOutlivesReadsThatAreLargerThanItsHeap(@TempDir Path dir) {
    var options = new LocalCluster.Options().port(0).ledgers(1).stores(1).collectors(1).gateways(1);
    LocalCluster cluster = LocalCluster.up(dir, options.memoryMib(Share.LEAST_MEMORY_MIB));
    ClusterFile file = cluster.file();
    try (WinnowClient client = WinnowClient.connect(file.gateways(), file.token())) {
      long id = client.transact(edit -> edit.create(List.of(), MEBIBYTE)).value();

      assertThatThrownBy(() -> client.read(times(128, id)))
          .hasMessageStartingWith("TOO_LARGE")
          .hasMessageContaining("memory-mib");
      assertThat(client.read(times(32, id)).getObjectsList())
          .hasSize(32)
          .allMatch(object -> object.getData().equals(MEBIBYTE));
      List<CompletableFuture<Integer>> flood =
          Stream.generate(
                  () -> client.readAsync(times(4, id)).thenApply(it -> it.getObjectsCount()))
              .limit(64)
              .toList();

      assertThat(flood).allMatch(read -> read.join() == 4);
      assertThat(file.nodes()).allMatch(node -> cluster.process(node.name()).isPresent());
    } finally {
      cluster.down();
    }
  }

  private static ReadRequest times(int count, long id) {
    return ReadRequest.newBuilder().addAllIds(Collections.nCopies(count, id)).build();
  }
}
