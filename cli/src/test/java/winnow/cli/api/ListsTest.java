package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import winnow.cli.SharedCluster;
import winnow.client.Transaction;
import winnow.client.WinnowClient;
import winnow.v1.CommitRequest;
import winnow.v1.ListCommitsReply;
import winnow.v1.ListCommitsRequest;
import winnow.v1.ListVersionsReply.Version;
import winnow.v1.ListVersionsRequest;

/** Metadata, and the lists of commits and versions, through the Java client and JSON. */
@ExtendWith(SharedCluster.Resolver.class)
class ListsTest {
  private final SharedCluster cluster;
  private final WinnowClient client;

  ListsTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client;
  }

  @Test
  void metadataOfACommitAndOfAPreparedTransactionComesBackInBothLists() {
    ByteString ann = ByteString.copyFromUtf8("ann");
    ByteString bob = ByteString.copyFromUtf8("bob");
    long id = cluster.publish();
    long created = client.read(id).getVersion();
    long first = client.update(it -> sign(it, id, ann));
    long second;
    try (var prepared = client.prepare(Duration.ofMinutes(5), it -> sign(it, id, bob))) {
      second = prepared.finish();
    }

    assertThat(
            client
                .listVersions(ListVersionsRequest.newBuilder().setId(id).build())
                .getVersionsList())
        .extracting(
            Version::getVersion, Version::getReplacedAt, Version::getSize, Version::getMetadata)
        .containsExactly(
            tuple(second, 0L, 3, bob),
            tuple(first, second, 3, ann),
            tuple(created, first, 0, ByteString.EMPTY));
    var newest = ListCommitsRequest.newBuilder().setBefore(second + 1).setLimit(1).build();
    assertThat(client.listCommits(newest).getCommitsList())
        .containsExactly(
            ListCommitsReply.Commit.newBuilder()
                .setTid(second)
                .setWrites(1)
                .setMetadata(bob)
                .build());
    assertThat(cluster.post("list-commits", "{\"before\":\"%d\",\"limit\":1}".formatted(first + 1)))
        .contains("[{\"tid\":\"%d\",\"writes\":1,\"metadata\":\"YW5u\"}]".formatted(first));
    assertThat(cluster.post("list-versions", "{\"id\":\"%d\"}".formatted(client.newId())))
        .contains("ABSENT");
  }

  @Test
  void badRequestsAreRefused() {
    CommitRequest.Builder commit = CommitRequest.newBuilder().setRequestId(client.newRequestId());
    commit.addWritesBuilder().setId(client.newId());
    client.commit(commit.setMetadata(ByteString.copyFrom(new byte[65_536])).build());

    CommitRequest other = commit.clearMetadata().build();
    assertThatThrownBy(() -> client.commit(other)).hasMessageContaining("other content");
    CommitRequest large = commit.setMetadata(ByteString.copyFrom(new byte[65_537])).build();
    assertThatThrownBy(() -> client.commit(large)).hasMessageContaining("TOO_LARGE");
    assertThat(cluster.post("list-commits", "{\"limit\":1001}")).contains("TOO_LARGE");
    assertThat(cluster.post("list-versions", "{\"history\":\"1-1\"}")).contains("SNAPSHOT_TOO_OLD");
  }

  private static boolean sign(Transaction transaction, long id, ByteString name) {
    transaction.write(id, List.of(), name);
    transaction.setMetadata(name);
    return true;
  }
}
