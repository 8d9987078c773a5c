package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.model.message.Api;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.PrepareRequest;

/** Edits need a date from cluster version 5, but one that was taken before keeps its outcome. */
class UndatedEditsInAnUpgradeTest {
  private static final Edit EDIT = Edit.newBuilder().setId(0).addAdd(0).build();

  @TempDir Path dir;

  @Test
  void onlyANewRequestAfterTheUpgradeIsRefused() throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve("0.3.0.zip"), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      cluster.awaitHealthy();
      WinnowClient client = cluster.client();
      long stored = commit(client, "stored");
      prepare(client, "voted");
      assertThat(commit(client, "stored")).isEqualTo(stored);

      client.operator().forgetBackups();
      client.operator().finalizeUpgrade(5);
      SharedCluster.await(
          "the gateway asks for a date",
          () ->
              String.valueOf(catchThrowable(() -> commit(client, UUID.randomUUID().toString())))
                  .contains("needs \"after\""));

      assertThat(commit(client, "stored")).isEqualTo(stored);
      prepare(client, "voted");
      long finished = client.finish("voted");
      assertThatThrownBy(() -> commit(client, "new"))
          .hasMessageContainingAll("INVALID", "needs \"after\"");
      assertThatThrownBy(() -> prepare(client, "new vote"))
          .hasMessageContainingAll("INVALID", "needs \"after\"");
      assertThat(client.read(0).getVersion()).isEqualTo(finished);
    } finally {
      local.down();
    }
  }

  private static long commit(WinnowClient client, String id) {
    return client.commit(CommitRequest.newBuilder().setRequestId(id).addEdits(EDIT).build());
  }

  private static void prepare(WinnowClient client, String id) {
    client.prepare(
        PrepareRequest.newBuilder()
            .setRequestId(id)
            .setLeaseMs(Api.MAX_LEASE_MS)
            .addEdits(EDIT)
            .build());
  }
}
