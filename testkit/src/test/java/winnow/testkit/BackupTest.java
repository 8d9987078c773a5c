package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.server.backup.Export;
import winnow.server.backup.ImportFile;
import winnow.server.backup.Progress;
import winnow.server.backup.Visit;
import winnow.server.local.LocalCluster;
import winnow.v1.StoredObject;

/** A hand-made file is imported, changed, exported and restored, on real processes. */
class BackupTest {
  private static final Progress QUIET = (_, _, _) -> {};

  @TempDir Path folder;

  @Test
  void aRestoredClusterHoldsWhatTheExportedOneDid() throws IOException {
    Path adopted = folder.resolve("adopted.jsonl");
    Files.writeString(
        adopted,
        """
        {"id": "0", "refs": ["7"]}
        {"id": "7", "refs": ["0", "900000", "900000"], "data": "aGVsbG8="}
        {"id": "900000"}
        {"reclaimed": "8", "count": 2}
        """);
    Path binary = folder.resolve("backup");
    Path text = folder.resolve("backup.jsonl");
    long added;
    long exportedAt;
    try (LocalRun first = new LocalRun(folder.resolve("first"))) {
      ImportFile.check(adopted, QUIET).loadInto(first.visit);
      added = first.client.newId();
      first.client.update(tx -> tx.link(900_000, 7));
      exportedAt = Export.write(first.visit, binary, true, QUIET).tid();
      Export.write(first.visit, text, false, QUIET);

      assertThat(added).isGreaterThan(900_000);
      assertThatThrownBy(() -> Export.write(first.visit, text, false, QUIET))
          .hasMessageContaining("exists");
      assertThatThrownBy(() -> ImportFile.check(text, QUIET).loadInto(first.visit))
          .hasMessageContaining("has data already");
    }
    assertThat(Files.readAllLines(text))
        .contains(
            "{\"id\":\"900000\",\"refs\":[\"7\"],\"data\":\"\"}",
            "{\"reclaimed\":\"8\",\"count\":2}")
        .hasSize(6);

    try (LocalRun second = new LocalRun(folder.resolve("second"))) {
      ImportFile.check(binary, QUIET).loadInto(second.visit);

      StoredObject document = second.client.read(7);
      assertThat(document.getRefsList()).containsExactly(0L, 900_000L, 900_000L);
      assertThat(document.getData().toStringUtf8()).isEqualTo("hello");
      assertThat(document.getVersion()).isGreaterThan(exportedAt);
      assertThat(second.client.read(900_000).getRefsList()).containsExactly(7L);
      assertThat(second.client.read(9).getState().name()).isEqualTo("RECLAIMED");
      assertThat(second.client.newId()).isGreaterThan(added);
      assertThat(second.client.status().getPauseReason()).contains("restored");
    }
  }

  private static final class LocalRun implements AutoCloseable {
    final LocalCluster cluster;
    final WinnowClient client;
    final Visit visit;

    LocalRun(Path dir) {
      cluster =
          LocalCluster.up(
              dir,
              new LocalCluster.Options().port(0).ledgers(1).stores(2).collectors(1).gateways(1));
      client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token());
      visit = Visit.local(dir);
    }

    @Override
    public void close() {
      visit.close();
      client.close();
      cluster.down();
    }
  }
}
