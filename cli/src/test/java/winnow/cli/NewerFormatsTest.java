package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.cli.Fixture.FAR;
import static winnow.cli.Fixture.ORPHAN;
import static winnow.cli.SharedCluster.command;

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
import winnow.v1.LogReply;
import winnow.v1.LogRequest;
import winnow.v1.NamedToken;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/** What only the fixtures from 0.3.0 on hold. {@link FormatsTest} checks the rest. */
class NewerFormatsTest {
  @TempDir Path dir;

  static List<String> releases() throws IOException {
    return MoreFiles.listFiles(Fixture.FOLDER).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals("forms"))
        .map(MoreFiles::getNameWithoutExtension)
        .toList();
  }

  static List<String> releasesFrom050() throws IOException {
    return releases().stream().filter(name -> !List.of("0.3.0", "0.4.0").contains(name)).toList();
  }

  @ParameterizedTest
  @MethodSource("releasesFrom050")
  void tokensTheLogOfOrdersAndATransactionInPartsAreStillThere(String release) throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve(release + ".zip"), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();

      assertThat(client.operator().listTokens().getTokensList())
          .extracting(NamedToken::getName, it -> it.getRevokedAt() != 0, NamedToken::getSuspended)
          .containsExactlyInAnyOrder(
              tuple(Fixture.TOKEN, false, false),
              tuple(Fixture.REVOKED_TOKEN, true, false),
              tuple(Fixture.SUSPENDED_TOKEN, false, true));
      assertThat(client.status().getRepairAfterMs()).isEqualTo(Fixture.REPAIR_AFTER.toMillis());
      assertThat(client.operator().log(LogRequest.getDefaultInstance()).getEntriesList())
          .filteredOn(entry -> entry.getAction().contains(Fixture.REVOKED_TOKEN))
          .extracting(LogReply.Entry::getAuthor)
          .containsExactly("operator", "operator");

      long tid = client.finish(Fixture.PREPARED_IN_PARTS);
      // The folder's first entry has been moved to its end since the transaction was prepared.
      StoredObject document =
          client.read(client.read(client.read(0).getRefsList().getLast()).getRefs(0));
      assertThat(document.getVersion()).isEqualTo(tid);
      assertThat(client.read(document.getRefsList().getLast()).getVersion()).isEqualTo(tid);
    } finally {
      local.down();
    }
  }

  @ParameterizedTest
  @MethodSource("releasesFrom050")
  void theStandbyCanBePromoted(String release) throws IOException {
    Fixture.unpack(Fixture.FOLDER.resolve(release + ".zip"), dir);
    Path standby = dir.resolve(Fixture.STANDBY);
    LocalCluster local = LocalCluster.up(standby, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(standby)) {
      long tid = cluster.client().status().getStandbyTid();
      assertThat(tid).isPositive();

      assertThat(command("promote", "--at-least", tid, "--timeout=2m", "--dir", standby).err())
          .isEmpty();

      FormatsTest.assertHolds(cluster.client(), FormatsTest.objectsOf(dir));
      assertThat(cluster.client().status().getSweepLimit()).isOne();
    } finally {
      local.down();
    }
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
