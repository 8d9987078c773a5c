package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.Workers;
import winnow.backup.continuous.Restore;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.FolderCheck;
import winnow.backup.folder.Stretch;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.Storage;
import winnow.backup.storage.StorageFailure;
import winnow.cli.FaultyProxy.Fault;
import winnow.ledger.BackupCalls;

/** What a backup needs of a bucket, against a real server. */
class BucketStorageTest {
  private static final byte[] ONE = {1};

  @TempDir static Path scratch;

  private static S3Server server;

  @BeforeAll
  static void start() {
    server = new S3Server(scratch);
  }

  @AfterAll
  static void stop() {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void aNameIsTakenOnceAndOnlyAMissingFileIsCalledMissing() {
    Storage bucket = server.storage(server.newBucket("names"));

    assertThat(bucket.create("a/b", new byte[] {1, 2, 3})).isTrue();
    assertThat(bucket.create("a/b", ONE)).isFalse();

    assertThat(bucket.read("a/b", 1, 10)).containsExactly(2, 3);
    assertThat(bucket.read("a/b", 3, 10)).isEmpty();
    assertThat(bucket.size("a/b")).hasValue(3);
    assertThat(bucket.size("a")).isEmpty();
    assertThat(bucket.list("")).containsOnlyKeys("a");
    assertThatThrownBy(() -> bucket.read("a/c"))
        .isInstanceOf(BadFile.class)
        .hasMessage("s3://names/site one/a/c is missing");
    assertThatThrownBy(() -> server.storage("s3://no-such-bucket").read("a/b"))
        .isInstanceOfSatisfying(StorageFailure.class, it -> assertThat(it.isOutage()).isFalse())
        .hasMessageContaining("does not exist");
  }

  @Test
  void aListingIsWholeOrFailsAndDeletingLeavesNoVersion() throws IOException {
    String url = server.newBucket("pages");
    server.admin.putBucketVersioning(
        it -> it.bucket("pages").versioningConfiguration(how -> how.status("Enabled")));
    Storage bucket = server.storage(url);
    Workers.each(1_010, 16, i -> bucket.create("many/" + i, ONE));
    bucket.create("many-more", ONE);
    assertThat(bucket.list("many")).hasSize(1_010);

    try (FaultyProxy proxy = new FaultyProxy(server.port)) {
      proxy.faults = sent -> sent.contains("continuation-token") ? Fault.CUT : Fault.NONE;
      assertIsAnOutage(() -> behind(proxy, url).list("many"));
    }

    bucket.deleteFolder("many");
    var left = server.admin.listObjectVersions(it -> it.bucket("pages"));
    assertThat(left.versions()).map(it -> it.key()).containsExactly("site one/many-more");
    assertThat(left.deleteMarkers()).isEmpty();
  }

  @Test
  void anUploadThatIsCutLeavesNothingAndOneWhoseAnswerIsLostCounts() throws IOException {
    String url = server.newBucket("uploads");
    byte[] large = new byte[1 << 20];
    Arrays.fill(large, large.length / 2, large.length, (byte) '#');
    try (FaultyProxy proxy = new FaultyProxy(server.port)) {
      Storage bucket = behind(proxy, url);
      proxy.faults = sent -> sent.contains("####") ? Fault.CUT : Fault.NONE;
      assertIsAnOutage(() -> bucket.create("cut", large));
      assertThat(bucket.list("")).isEmpty();

      AtomicBoolean lost = new AtomicBoolean();
      proxy.faults = _ -> lost.getAndSet(true) ? Fault.NONE : Fault.LOSE_THE_ANSWER;
      assertThat(bucket.create("unanswered", large)).isTrue();
    }
  }

  @Test
  void aBackupDeletesNothingThatItDidNotWrite() {
    Storage bucket = server.storage(server.newBucket("neighbours"));
    BackupFiles files = new BackupFiles(bucket, Optional.empty());
    List<String> others = List.of("catalog-db/catalog", "catalog.txt");
    try (BackupFolder first = BackupFolder.open(files, 1, 1, _ -> {})) {
      first.beginAnew(head(10), 0);
    }
    others.forEach(name -> bucket.create(name, ONE));
    server.admin.deleteObject(it -> it.bucket("neighbours").key("site one/catalog"));

    try (BackupFolder second = BackupFolder.open(files, 1, 1, _ -> {})) {
      advance(second, 1);
    }

    assertThat(others).allMatch(name -> bucket.size(name).isPresent());
    assertThat(bucket.size("catalog")).isPresent();
  }

  @Test
  void aBucketUnderAnotherNameWithdrawsItsFormerReport() {
    Storage bucket = server.storage(server.newBucket("reports"));
    List<Long> withdrawn = new CopyOnWriteArrayList<>();

    for (long name : List.of(1L, 1L, 2L, 2L, 1L)) {
      bucket.openForWriting().reportAs(name, withdrawn::add);
    }

    assertThat(withdrawn).containsExactly(1L, 2L);
  }

  @Test
  void aServerThatIgnoresTheConditionIsRefused() throws IOException {
    var careless = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    careless.createContext(
        "/",
        call -> {
          try (call) {
            call.getRequestBody().readAllBytes();
            byte[] answer = "<ListVersionsResult/>".getBytes(StandardCharsets.UTF_8);
            call.sendResponseHeaders(200, answer.length);
            call.getResponseBody().write(answer);
          }
        });
    careless.start();
    try {
      var endpoint = URI.create("http://127.0.0.1:" + careless.getAddress().getPort());
      Storage bucket = S3Server.storage("s3://any", endpoint);

      assertThatThrownBy(bucket::openForWriting).hasMessageContaining("ignores If-None-Match");
    } finally {
      careless.stop(0);
    }
  }

  @Test
  void anEarlierReleasesFolderRestoresOnceItIsCopiedToABucket() throws IOException {
    Storage bucket = server.storage(server.newBucket("earlier"));
    Path fixture = Path.of("../backup/src/test/resources/backups/0.2.0.zip");
    try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
      Path folder = zip.getPath("second");
      for (Path file : BackedUpCluster.filesIn(folder)) {
        bucket.create(folder.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
    BackupFiles files = new BackupFiles(bucket, Optional.empty());
    List<String> bodies = new CopyOnWriteArrayList<>();

    new Restore(files, OptionalLong.empty(), (_, _, _) -> {})
        .read(
            items ->
                items.forEach(it -> bodies.add(new String(it.body(), StandardCharsets.UTF_8))));

    assertThat(bodies).containsExactlyInAnyOrder("", "first", "second");
    assertThat(FolderCheck.of(files).flaws()).isEmpty();
  }

  /** After three steps, the name that the slower one wants has been deleted again. */
  @Test
  void ofTwoWritersTheSlowerChangesNothingHoweverLongItWasPaused() {
    BackupFiles files =
        new BackupFiles(server.storage(server.newBucket("writers")), Optional.empty());
    try (BackupFolder quick = BackupFolder.open(files, 1, 1, _ -> {})) {
      quick.beginAnew(head(10), 0);
      for (int steps : List.of(1, 3)) {
        try (BackupFolder paused = BackupFolder.open(files, 1, 1, _ -> {})) {
          for (int step = 0; step < steps; step++) {
            advance(quick, 1);
          }

          assertThatThrownBy(() -> advance(paused, 100))
              .hasMessageContaining("in use by another backup");
          assertThat(Catalog.read(files)).isEqualTo(quick.catalog());
        }
      }
      advance(quick, 1);
      assertThat(files.storage().list("contents")).hasSize(2);
    }
  }

  private static void advance(BackupFolder writer, long tids) {
    writer.update(
        writer.catalog().stretches().getLast(),
        it -> it.logged(head(it.head().through() + tids), List.of()));
  }

  private static Stretch.Head head(long tid) {
    return new Stretch.Head(tid, new BackupCalls.Place(tid, 0), 0, 0);
  }

  private static Storage behind(FaultyProxy proxy, String url) {
    return S3Server.storage(url, proxy.endpoint());
  }

  private static void assertIsAnOutage(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(StorageFailure.class, it -> assertThat(it.isOutage()).isTrue());
  }
}
