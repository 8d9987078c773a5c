package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.FaultyProxy.refusal;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.PartWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanWriter;
import winnow.backup.folder.Stretch;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.Storage;
import winnow.backup.storage.StorageFailure;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.model.PositionsSeen;

/**
 * A bucket meets damage, lack of room and a file that cannot be deleted as a folder does in {@code
 * BackupFolderTest}. Each test has three bases on a real server, behind a proxy.
 */
class BucketFaultsTest {
  private static final AtomicInteger BUCKETS = new AtomicInteger();

  @TempDir static Path scratch;

  private static S3Server server;

  private final String name = "faults-" + BUCKETS.incrementAndGet();
  private final List<String> notes = new ArrayList<>();
  private FaultyProxy proxy;
  private Storage direct;
  private BackupFiles files;
  private List<Stretch> bases;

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

  @BeforeEach
  void takeThreeBases() throws IOException {
    server.admin.createBucket(it -> it.bucket(name).objectLockEnabledForBucket(true));
    proxy = new FaultyProxy(server.port);
    direct = server.storage("s3://" + name);
    files = new BackupFiles(S3Server.storage("s3://" + name, proxy.endpoint()), Optional.empty());
    try (BackupFolder folder = open()) {
      for (long tid = 10; tid <= 30; tid += 10) {
        folder.beginAnew(new Stretch.Head(tid, new BackupCalls.Place(tid, 0), 0, 0), 0);
        Stretch base = folder.catalog().stretches().getLast();
        new ScanWriter(files, base, 0, new PositionsSeen())
            .add(new Piece.Versions(List.of(), new IdSet(), -1));
        new PartWriter(files, base.reclaimedFolder(1)).publish();
        var done = new Stretch.Scan(List.of(), tid, 1, 1, 0);
        folder.update(base, it -> it.scanned(base.start().tid(), 1, done));
      }
      bases = folder.catalog().stretches();
    }
  }

  @AfterEach
  void closeTheProxy() throws IOException {
    proxy.close();
  }

  @Test
  void aFileThatTheServerFindsDamagedCostsOnlyItsOwnBase() throws IOException {
    Path key = scratch.resolve("data").resolve(name).resolve(bases.getLast().objectsFile(0));
    // A small object is at the end of the server's own record of it.
    byte[] record = Files.readAllBytes(key.resolve("xl.meta"));
    record[record.length - 30] ^= 1;
    Files.write(key.resolve("xl.meta"), record);

    try (BackupFolder folder = open()) {
      folder.inspect();

      assertThat(folder.catalog().describeCoverage()).endsWith("TIDs 10 to 10, 20 to 20");
    }
  }

  @Test
  void aServerThatFailsEveryReadingOrAsksForFewerHasNoDamagedFile() {
    proxy.answers = _ -> refusal(503, "SlowDownRead");
    assertIsAnOutage(() -> files.storage().read("catalog"));

    proxy.answers =
        sent -> sent.contains("/catalog ") ? refusal(503, "SlowDown") : Optional.empty();
    assertIsAnOutage(() -> files.storage().read("catalog"));
  }

  @Test
  void aBucketThatTakesNoWriteUntilABaseIsDeletedExpiresIt() {
    proxy.answers =
        sent ->
            sent.startsWith("PUT") && isStored(bases.getFirst())
                ? refusal(507, "XMinioStorageFull")
                : Optional.empty();

    try (BackupFolder folder = open()) {
      assertThat(folder.isFull()).isTrue();
      folder.expire(_ -> true, () -> {});
    }

    assertThat(bases).map(this::isStored).containsExactly(false, false, true);
    assertThat(Catalog.read(files).describeCoverage()).endsWith("TIDs 30 to 30");
  }

  @Test
  void aLockedFileStopsOnlyItsOwnExpiry() {
    String locked = bases.getFirst().objectsFile(0);
    holdLegally(locked, "ON");

    try (BackupFolder folder = open()) {
      folder.expire(_ -> true, () -> {});
      folder.expire(_ -> true, () -> {});

      assertThat(bases).map(this::isStored).containsExactly(true, false, true);
      assertThat(notes).singleElement().asString().contains("cannot be deleted", locked);
      assertThatThrownBy(folder::requireExpiredAreGone).isInstanceOf(BadFile.class);

      holdLegally(locked, "OFF");
      folder.expire(_ -> true, () -> {});
      folder.requireExpiredAreGone();
      assertThat(isStored(bases.getFirst())).isFalse();
    }
  }

  @Test
  void anAnswerThatBreaksOffAfterItsHeadersIsAnOutage() {
    proxy.answers = _ -> Optional.of("HTTP/1.1 200 OK\r\nContent-Length: 500\r\n\r\n");

    assertIsAnOutage(() -> files.storage().list(""));
  }

  @Test
  void aLargeUploadOutlastsTheSilenceOfALinkThatHasBufferedIt() {
    byte[] large = new byte[70 << 10];
    Arrays.fill(large, 60 << 10, large.length, (byte) '#');
    AtomicInteger attempts = new AtomicInteger();
    AtomicBoolean isSlow = new AtomicBoolean(true);
    proxy.faults =
        sent -> {
          if (sent.startsWith("PUT")) {
            attempts.incrementAndGet();
          }
          if (sent.contains("####") && isSlow.getAndSet(false)) {
            // Any other call is given up after 15 s.
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(17));
          }
          return FaultyProxy.Fault.NONE;
        };

    assertThat(files.storage().create("large", large)).isTrue();

    assertThat(attempts).hasValue(1);
  }

  @Test
  void aServerThatDemandsTheOlderChecksumDeletes() {
    proxy.answers =
        sent ->
            sent.startsWith("POST") && !sent.toLowerCase(Locale.ROOT).contains("content-md5")
                ? refusal(400, "MissingContentMD5")
                : Optional.empty();

    files.storage().deleteFolder(bases.getFirst().folder());

    assertThat(isStored(bases.getFirst())).isFalse();
  }

  private BackupFolder open() {
    return BackupFolder.open(files, 1, 1, notes::add);
  }

  private boolean isStored(Stretch base) {
    return direct.list("").containsKey(base.folder());
  }

  private void holdLegally(String key, String status) {
    server.admin.putObjectLegalHold(
        it -> it.bucket(name).key(key).legalHold(hold -> hold.status(status)));
  }

  private static void assertIsAnOutage(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(StorageFailure.class, it -> assertThat(it.isOutage()).isTrue());
  }
}
