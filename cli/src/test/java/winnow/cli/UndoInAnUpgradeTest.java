package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.v1.UndoRequest;

/** Below cluster version 5, the ledger does not note what the save of a wide list dropped. */
class UndoInAnUpgradeTest {
  @TempDir Path dir;

  @Test
  void aWideSaveIsNotTakenForADelete() throws IOException {
    // The bodies of the later fixtures hold ids, which bars an undo of links.
    Fixture.unpack(Fixture.FOLDER.resolve("0.2.0.zip"), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();
      cluster.awaitHealthy();
      client.operator().finalizeUpgrade(4);
      new Mistake(client).assertUndone(false);
      new Mistake(client).deletedAgain().assertRefused("deleted or moved");

      Mistake harmless = new Mistake(client);
      Mistake deleted = new Mistake(client).deletedAgain();
      Mistake buried = new Mistake(client);
      for (int i = 0; i < 200; i++) {
        buried.save(List.of());
      }
      client.operator().finalizeUpgrade(5);
      SharedCluster.await(
          "every node has heard of it",
          () ->
              cluster.nodes().stream()
                  .allMatch(
                      node ->
                          contentOf(node.folder().resolve("version.json").toFile()).contains("5")));

      harmless.assertUndone(false);
      deleted.assertRefused("deleted or moved");
      buried.assertRefused("is not known");
      buried.assertUndone(true);
    } finally {
      local.down();
    }
  }

  /** A document is dropped from a folder, whose wide list is then replaced. */
  private static final class Mistake {
    private static final int WIDE = 12_000;

    private final WinnowClient client;
    private final long folder;
    private final long document;
    private final long tid;

    Mistake(WinnowClient client) {
      this.client = client;
      folder =
          client
              .transact(
                  edit -> {
                    long id =
                        edit.create(
                            List.of(edit.create(List.of(), ByteString.EMPTY)), ByteString.EMPTY);
                    edit.link(0, id);
                    return id;
                  })
              .value();
      document = client.read(folder).getRefs(0);
      save(Collections.nCopies(WIDE, 0L));
      tid = client.read(folder).getVersion();
      save(List.of());
    }

    void save(List<Long> refs) {
      client.update(
          edit ->
              edit.write(
                  folder,
                  refs,
                  ByteString.copyFromUtf8("after " + edit.read(folder).getVersion())));
    }

    Mistake deletedAgain() {
      save(Collections.nCopies(WIDE, document));
      save(List.of());
      return this;
    }

    void assertRefused(String why) {
      assertThatThrownBy(() -> client.operator().undoLinks(tid)).hasMessageContaining(why);
    }

    void assertUndone(boolean skipConflicts) {
      client
          .operator()
          .undo(
              UndoRequest.newBuilder()
                  .setTid(tid)
                  .setLinksOnly(true)
                  .setSkipConflicts(skipConflicts)
                  .build());
      assertThat(client.read(folder).getRefsList()).containsExactly(document);
    }
  }
}
