package winnow.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.DirectClient;
import winnow.backup.Export;
import winnow.backup.Import;
import winnow.backup.ImportFile;
import winnow.backup.Progress;
import winnow.backup.Salvage;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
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
    long writtenAt;
    long afterTheExport;
    try (LocalRun first = new LocalRun(folder.resolve("first"))) {
      ImportFile.check(adopted, QUIET).loadInto(first.visit);
      assertThat(first.client.status().getPauseReason()).contains("imported");
      added = first.client.newId();
      first.client.update(tx -> tx.link(900_000, 7));
      exportedAt = Export.write(first.visit, binary, true, QUIET).tid();
      Export.write(first.visit, text, false, QUIET);
      writtenAt = first.client.read(900_000).getVersion();
      afterTheExport = first.client.allocate(1_000_000) + 1_000_000;

      assertThat(added).isGreaterThan(900_000);
      assertThatThrownBy(() -> Export.write(first.visit, text, false, QUIET))
          .hasMessageContaining("exists");
      assertThatThrownBy(() -> ImportFile.check(text, QUIET).loadInto(first.visit))
          .hasMessageContaining("has data already");
    }
    assertThat(Files.readAllLines(text))
        .contains(
            "{\"id\":\"900000\",\"refs\":[\"7\"],\"data\":\"\",\"originalVersion\":\"%d\"}"
                .formatted(writtenAt),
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
      assertThat(second.client.newId()).isGreaterThan(afterTheExport);
      assertThat(second.client.status().getPauseReason()).contains("restored");
    }
  }

  @Test
  void aProgramCannotImportWhatNoExportCouldBringBack() {
    try (LocalRun run = new LocalRun(folder.resolve("cluster"))) {
      Import load = Import.begin(run.visit, 1, 0);
      Import.Writer writer = load.writer();
      long[] none = {};
      byte[] empty = {};

      assertThatThrownBy(() -> writer.add(7, new long[1_000_001], empty))
          .hasMessageContaining("too large");
      assertThatThrownBy(() -> writer.add(-7, none, empty)).hasMessageContaining("out of range");
      assertThatThrownBy(() -> writer.add(7, new long[] {1L << 62}, empty))
          .hasMessageContaining("out of range");
      writer.add(0, none, empty);
      writer.flush();
      assertThatThrownBy(() -> load.finish(1, Long.MAX_VALUE, new IdSet()))
          .hasMessageContaining("out of range");
      load.finish(1, 1L << 62, new IdSet());
    }
  }

  @Test
  void anImportIsNotFinishedWhileAWriterHasObjectsThatAreNotDurable() {
    try (LocalRun run = new LocalRun(folder.resolve("cluster"))) {
      Import load = Import.begin(run.visit, 1, 0);
      Import.Writer first = load.writer();
      first.add(0, new long[0], new byte[] {1});
      first.flush();
      Import.Writer second = load.writer();
      second.add(0, new long[0], new byte[] {2});

      assertThatThrownBy(() -> load.finish(1, 1, new IdSet())).hasMessageContaining("flush");
      assertThatThrownBy(second::flush).hasMessageContaining("added twice");
      assertThatThrownBy(second::flush).hasMessageContaining("added twice");
      assertThatThrownBy(() -> load.finish(1, 1, new IdSet()))
          .hasMessageContainingAll("a writer has failed", "added twice");
    }
  }

  @Test
  void aLostObjectThatWasRefusedLeavesNoMark() {
    try (LocalRun run = new LocalRun(folder.resolve("cluster"))) {
      Import load = Import.begin(run.visit, 1, 0);
      Import.Writer writer = load.writer();
      assertThatThrownBy(() -> writer.addLost(0, new long[] {-7}))
          .hasMessageContaining("out of range");
      writer.add(0, new long[0], new byte[] {1});
      writer.flush();
      load.finish(1, 1, new IdSet());

      assertThat(run.client.read(0).getData().toByteArray()).containsExactly(1);
    }
  }

  @Test
  void anExportThatOutlastsTheWindowRestoresWhatWasCommittedMeanwhile() throws IOException {
    Path file = folder.resolve("export");
    long doomed;
    long tid;
    try (LocalRun run = new LocalRun(folder.resolve("first"), Duration.ofSeconds(1))) {

      run.client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.copyFromUtf8("doomed"))));
      doomed = run.client.read(0).getRefs(0);
      var once = new AtomicBoolean();
      Progress slow =
          (_, bytes, _) -> {
            // Past the first record, so the first pass has begun.
            if (bytes > 40 && !once.getAndSet(true)) {
              run.client.update(tx -> tx.unlink(0, doomed));
              while (run.client.status().getObjectsReclaimed() == 0) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
              }
            }
          };
      tid = Export.write(run.visit, file, true, slow).tid();
      assertThat(tid).isGreaterThanOrEqualTo(run.client.read(0).getVersion());
    }

    try (LocalRun run = new LocalRun(folder.resolve("second"))) {
      ImportFile.check(file, QUIET).loadInto(run.visit);

      assertThat(run.client.read(0).getRefsList()).isEmpty();
      assertThat(run.client.read(0).getVersion()).isGreaterThan(tid);
      assertThat(run.client.read(doomed).getState().name()).isEqualTo("RECLAIMED");
    }
  }

  @Test
  void aChangedChunkOfALargeFileIsNeverLoadedAndTheHighestIdsRestore() throws IOException {
    long highest = (1L << 62) - 1;
    // Large enough to be sent before the file's end is read.
    String sound =
        "{\"id\": 0, \"refs\": [%d], \"data\": \"%s\"}\n{\"id\": %d}\n"
            .formatted(highest, "AAAA".repeat(1 << 20), highest);
    Path file = Files.writeString(folder.resolve("large.jsonl"), sound);
    Path export = folder.resolve("export");

    try (LocalRun run = new LocalRun(folder.resolve("cluster"))) {
      ImportFile checked = ImportFile.check(file, QUIET);
      Files.writeString(file, sound.replaceFirst("AAAA", "BAAA"));
      assertThatThrownBy(() -> checked.loadInto(run.visit)).hasMessageContaining("changed");
      Files.writeString(file, sound);
      ImportFile.check(file, QUIET).loadInto(run.visit);
      assertThat(run.client.read(0).getData().byteAt(0)).isZero();

      run.client.update(tx -> tx.link(highest, tx.create(List.of(), ByteString.EMPTY)));
      Export.write(run.visit, export, true, QUIET);
    }

    assertThat(ImportFile.check(export, QUIET).objects()).isEqualTo(3);
  }

  @Test
  void salvageAfterDownHasTheLastCommit() {
    Path dir = folder.resolve("cluster");
    Path saved = folder.resolve("saved");
    try (LocalRun run = new LocalRun(dir)) {
      for (int i = 0; i < 5; i++) {
        run.client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.EMPTY)));
      }
      run.cluster.down();
    }

    Salvage.write(List.of(dir.resolve("store-1")), saved, true, QUIET, _ -> {});

    assertThat(ImportFile.check(saved, QUIET).objects()).isEqualTo(6);
  }

  @Test
  void theFileOfEarlierBodiesNeverCostsSalvageItsReport() throws IOException {
    Path dir = folder.resolve("cluster");
    try (LocalRun run = new LocalRun(dir)) {
      for (String body : List.of("the earlier body", "the newest body")) {
        run.client.update(tx -> tx.write(0, List.of(), ByteString.copyFromUtf8(body)));
      }
      run.cluster.down();
    }
    List<Path> stores = List.of(dir.resolve("store-1"));
    for (Path file : everythingIn(stores.getFirst())) {
      if (file.toString().endsWith(".seg")) {
        String bytes = Files.readString(file, ISO_8859_1);
        Files.writeString(file, bytes.replace("newest", "spoilt"), ISO_8859_1);
      }
    }
    Path saved = folder.resolve("saved");
    assertThat(Salvage.write(stores, saved, true, QUIET, _ -> {}).earlier()).isPresent();
    Files.delete(saved);

    assertThatThrownBy(() -> Salvage.write(stores, saved, true, QUIET, _ -> {}))
        .hasMessageContaining("saved.earlier.jsonl exists");
    assertThat(saved).doesNotExist();

    // The other file's temporary name is too long for the file system.
    Path barelyFits = folder.resolve("x".repeat(218));
    List<String> warnings = new ArrayList<>();
    Salvage.Result result = Salvage.write(stores, barelyFits, true, QUIET, warnings::add);
    assertThat(result.lost()).isEqualTo(IdSet.of(0));
    assertThat(result.earlier()).isEmpty();
    assertThat(warnings).anyMatch(it -> it.contains("could not be saved"));
  }

  @Test
  void aStoresFolderIsPrivateAndSalvageChangesNothingInIt() throws IOException {
    Path dir = folder.resolve("cluster");
    Path store = Files.createDirectories(dir.resolve("store-1"));
    Files.setPosixFilePermissions(store, PosixFilePermissions.fromString("rwxr-xr-x"));
    try (LocalRun run = new LocalRun(dir)) {
      run.client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.copyFromUtf8("body"))));
    }
    for (Path node : List.of(store, dir.resolve("ledger-1"))) {
      for (Path path : everythingIn(node)) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
    Files.delete(store.resolve("data/partitions/0/1/rows/CURRENT"));
    Map<Path, String> before = stamps(store);

    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(
              () -> Salvage.write(List.of(store), folder.resolve("saved"), true, QUIET, _ -> {}))
          .hasMessageContaining("partition 0");
    }

    assertThat(stamps(store)).isEqualTo(before);
  }

  private static Map<Path, String> stamps(Path dir) throws IOException {
    Map<Path, String> stamps = new TreeMap<>();
    for (Path path : everythingIn(dir)) {
      stamps.put(path, Files.size(path) + " bytes at " + Files.getLastModifiedTime(path));
    }
    return stamps;
  }

  private static List<Path> everythingIn(Path dir) throws IOException {
    try (Stream<Path> paths = Files.walk(dir)) {
      return paths.toList();
    }
  }

  private static final class LocalRun implements AutoCloseable {
    final LocalCluster cluster;
    final WinnowClient client;
    final DirectClient visit;

    LocalRun(Path dir) {
      this(dir, Duration.ofMinutes(10));
    }

    LocalRun(Path dir, Duration grace) {
      cluster =
          LocalCluster.up(
              dir,
              new LocalCluster.Options()
                  .port(0)
                  .ledgers(1)
                  .stores(2)
                  .collectors(1)
                  .gateways(1)
                  .grace(grace));
      client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token());
      visit = DirectClient.local(dir);
    }

    @Override
    public void close() {
      visit.close();
      client.close();
      cluster.down();
    }
  }
}
