package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.Fixture.FAR;
import static winnow.cli.Fixture.ORPHAN;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Restore;
import winnow.client.WinnowClient;
import winnow.model.message.Api;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.v1.CommitRequest;
import winnow.v1.ExplainReply;
import winnow.v1.ListCommitsReply.Commit;
import winnow.v1.ListCommitsRequest;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadRequest;

/** What only the fixtures from 0.3.0 on hold. {@link FormatsTest} checks the rest. */
class NewerFormatsTest {
  @TempDir Path dir;

  static List<String> releases() throws IOException {
    return MoreFiles.listFiles(Fixture.FOLDER).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals("forms"))
        .map(MoreFiles::getNameWithoutExtension)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void openTransactionsEditedListsAndMarksAreStillThere(String release) throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve(release + ".zip"), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();
      Commit cut = client.listCommits(ListCommitsRequest.getDefaultInstance()).getCommits(1);

      assertTransactionsGoOn(client, Long.parseLong(cut.getMetadata().toStringUtf8()));
      assertTheFolderHasEachVersion(client, cut.getTid());
      cluster.awaitHealthy();
      assertOnlyUndoTakesTheDetachBack(client);
    } finally {
      local.down();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void theBackupRestoresEveryObjectAndTheSettings(String release) throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve(release + ".zip"), dir);
    try (TestCluster cluster = TestCluster.throwaway(dir, TestCluster.smallest());
        DirectClient direct = cluster.visit()) {
      new Restore(dir.resolve(Fixture.BACKUP), OptionalLong.empty(), (_, _, _) -> {})
          .loadInto(direct);

      FormatsTest.assertHolds(cluster.client(), FormatsTest.objectsOf(dir));
      assertThat(cluster.client().status().getSweepLimit()).isOne();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aRefusedUndoSaysWhyBeforeTheUpgradeIsFinalized(String release) throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve(release + ".zip"), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      assertThatThrownBy(() -> cluster.client().operator().undo(Long.MAX_VALUE))
          .hasMessageContaining("no commit with the TID");
    } finally {
      local.down();
    }
  }

  @Test
  void theOriginalVersionOfAnImportIsStillThere() throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve("0.4.0.zip"), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      assertThat(cluster.client().read(Fixture.CHILD).getOriginalVersion())
          .isEqualTo(Fixture.CHILD_VERSION);
    } finally {
      local.down();
    }
  }

  private static void assertTransactionsGoOn(WinnowClient client, long part) {
    client.prepare(
        PrepareRequest.newBuilder()
            .setRequestId(Fixture.STAGED)
            .setLeaseMs(Api.MAX_LEASE_MS)
            .addParts(part)
            .build());
    assertThat(client.finish(Fixture.PREPARED)).isEqualTo(client.read(Fixture.EDITED).getVersion());
    assertThat(client.finish(Fixture.STAGED)).isEqualTo(client.read(FAR).getVersion());
    assertThatThrownBy(
            () -> client.commit(CommitRequest.newBuilder().setRequestId(Fixture.ABORTED).build()))
        .hasMessageContaining("EXPIRED");
  }

  private static void assertTheFolderHasEachVersion(WinnowClient client, long cut) {
    long folder = client.read(0).getRefsList().getLast();
    List<Long> entries = new ArrayList<>(refsAt(client, folder, cut - 1));
    assertThat(entries).hasSize(1_000).isSorted();
    assertThat(refsAt(client, folder, cut)).isEqualTo(entries.subList(1, entries.size()));
    Collections.rotate(entries, -1);
    assertThat(client.read(folder).getRefsList()).isEqualTo(entries);
  }

  /** A relink is refused, since the fixture's bodies are declared to hold ids. */
  private static void assertOnlyUndoTakesTheDetachBack(WinnowClient client) {
    ExplainReply marked = client.explain(ORPHAN);
    assertThat(FixtureWriter.questions(client)).containsExactly(marked.getDetachedBy());
    assertThat(marked.getCutOff()).isEqualTo(ORPHAN);
    assertThatThrownBy(() -> client.operator().relink(ORPHAN, 0))
        .hasMessageContaining("bodies hold ids");

    client.operator().undo(marked.getDetachedBy());

    assertThat(client.read(0).getRefsList()).startsWith(Fixture.HUB, ORPHAN, Fixture.EDITED);
  }

  private static List<Long> refsAt(WinnowClient client, long id, long tid) {
    return client
        .read(ReadRequest.newBuilder().addIds(id).setAt(tid).build())
        .getObjects(0)
        .getRefsList();
  }
}
