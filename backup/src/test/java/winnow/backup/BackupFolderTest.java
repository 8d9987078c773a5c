package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.PartWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanWriter;
import winnow.backup.folder.Selection;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.StretchFiles;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.PositionsSeen;
import winnow.model.Topology;
import winnow.platform.Folders;
import winnow.store.BulkCalls;

/** Which TIDs a backup's folder claims, and what it makes of files that a kill has left. */
class BackupFolderTest {
  @TempDir Path path;

  private BackupFolder folder;

  /** A base at TID 10, whose log reaches 30. */
  @BeforeEach
  void open() {
    folder = BackupFolder.open(BackupFiles.in(path), 1, 4, _ -> {});
    folder.beginAnew(head(10), 0);
    logThrough(30);
  }

  @AfterEach
  void close() {
    folder.close();
  }

  @Test
  void nothingAfterAGapIsCoveredUntilEveryScanBeforeItIsDone() {
    folder.beginCatchingUp(head(50));
    logThrough(70);
    scanned(1, 55);
    assertThat(coverage()).contains("no TID yet");

    scanned(0, 20);
    assertThat(coverage()).endsWith("TIDs 20 to 30, 55 to 70");
  }

  @Test
  void aBaseThatIsUnderWayTakesNothingFromTheCoverageAndExpiresNothing() {
    scanned(0, 10);
    folder.beginBase();
    logThrough(60);
    folder.expire(_ -> true, () -> {});
    assertThat(coverage()).endsWith("TIDs 10 to 60");

    scanned(1, 45);
    assertThat(folder.catalog().sourcesOf(1, 44)).hasSize(2);
    assertThat(folder.catalog().sourcesOf(1, 45)).hasSize(1);
    folder.expire(_ -> true, () -> {});
    assertThat(coverage()).endsWith("TIDs 45 to 60");
  }

  @Test
  void gapsThatComeFasterThanTheirScansAreJoined() {
    for (long tid = 100; tid <= 900; tid += 100) {
      folder.beginCatchingUp(head(tid));
      logThrough(tid + 10);
    }

    assertThat(folder.catalog().stretches())
        .map(stretch -> stretch.pass().after() + "-" + stretch.pass().tid())
        .containsExactly("0-10", "30-100", "110-900");
  }

  @Test
  void twoWritersOfOneScanLeaveOneChainThatHasThePositionsOfBoth() {
    Stretch base = folder.catalog().stretches().getFirst();
    PositionsSeen first = new PositionsSeen();
    PositionsSeen second = new PositionsSeen();
    ScanWriter quick = new ScanWriter(folder.files(), base, 0, first);
    ScanWriter slow = new ScanWriter(folder.files(), base, 0, second);
    assertThat(List.of(quick.claim(), slow.claim())).containsExactly(true, false);
    assertThat(List.of(quick.resume(), slow.resume())).containsOnly(0L);

    first.add(new Position(11, 1));
    assertThat(quick.add(fullPage(100))).isEqualTo(100);
    second.add(new Position(12, 2));
    assertThat(slow.add(fullPage(70))).as("it goes on from the other's part").isEqualTo(100);
    assertThat(new ScanWriter(folder.files(), base, 0, first).resume()).isEqualTo(100);
    assertThat(slow.isDone()).isFalse();
    assertThat(slow.add(page(-1))).isEqualTo(-1);
    assertThat(quick.add(fullPage(200))).isEqualTo(-1);

    List<Long> ends = new ArrayList<>();
    new StretchFiles(folder.files(), base, 4)
        .objects(0)
        .read(Selection.ALL, piece -> ends.add(((Piece.Versions) piece).next()));
    assertThat(ends).containsExactly(100L, -1L);
    PositionsSeen collected = new PositionsSeen();
    new ScanWriter(folder.files(), base, 0, collected).collect();
    assertThat(collected.bounds()).contains(new Position(11, 1), new Position(12, 2));
  }

  @Test
  void aFolderThatHasGoneIsNotMadeAgain() throws IOException {
    Files.move(path.resolve("lock"), path.resolve("unmounted"));

    assertThatThrownBy(() -> logThrough(40)).hasMessageContaining("lock is missing");
  }

  @Test
  void nothingExpiresInFavourOfABaseThatDoesNotReadBack() throws IOException {
    scanned(0, 10);
    folder.beginBase();
    logThrough(60);
    scanned(1, 45);
    flipByteBeforeTheEnd(path.resolve(folder.catalog().stretches().get(1).objectsFile(2)), 10);

    folder.expire(_ -> true, () -> {});

    assertThat(coverage()).endsWith("TIDs 10 to 30");
    assertThat(path.resolve(folder.catalog().stretches().getFirst().objectsFile(2))).exists();
    assertThat(folder.catalog().sourcesOf(1, 60)).as("the sound base is tried").hasSize(2);
  }

  @Test
  void aBaseThatIsDoneClaimsNoTidBeforeTheLogHasIt() {
    scanned(0, 45);
    assertThat(folder.catalog().describeProgress()).contains("covers no TID");

    logThrough(60);
    assertThat(folder.catalog().describeProgress()).endsWith("TIDs 45 to 60.");
  }

  @Test
  void expiryGoesThroughOnADiskThatHasRoomOnlyForWhatItDeletes() throws IOException {
    folder.close();
    FailingStorage disk = new FailingStorage(path);
    folder = BackupFolder.open(disk.files(), 1, 4, _ -> {});
    scanned(0, 10);
    Path oldest = path.resolve(folder.catalog().stretches().getFirst().folder());
    folder.beginBase();
    logThrough(60);
    scanned(1, 45);
    disk.refuseWrites(
        _ -> Folders.exists(oldest) && Folders.list(path.resolve("contents")).size() > 1);

    folder.expire(_ -> true, () -> {});
    assertThat(oldest).doesNotExist();

    folder.inspect();
    Files.delete(path.resolve("contents/" + Folders.list(path.resolve("contents")).getFirst()));
    assertThat(Catalog.read(path).describeCoverage()).endsWith("TIDs 45 to 60");
  }

  @Test
  void aStretchThatCannotBeDeletedStopsOnlyItsOwnExpiry() {
    folder.close();
    FailingStorage disk = new FailingStorage(path);
    folder = BackupFolder.open(disk.files(), 1, 4, _ -> {});
    scanned(0, 10);
    for (int index = 1; index <= 2; index++) {
      folder.beginBase();
      scanned(index, 30);
    }
    List<String> names = folder.catalog().stretches().stream().map(Stretch::folder).toList();
    disk.undeletable = names.getFirst()::equals;

    folder.expire(_ -> true, () -> {});

    assertThat(names)
        .map(name -> Folders.exists(path.resolve(name)))
        .containsExactly(true, false, true);
    assertThatThrownBy(folder::requireExpiredAreGone).hasMessageContaining("not permitted");
  }

  @Test
  void expiryGoesThroughAfterTheDiskFilledBetweenACatalogAndItsCopy() {
    scanned(0, 10);
    Path oldest = path.resolve(folder.catalog().stretches().getFirst().folder());
    folder.beginBase();
    scanned(1, 30);
    folder.close();
    FailingStorage disk = new FailingStorage(path);
    disk.refuseWrites(
        _ -> Folders.exists(oldest) && Folders.list(path.resolve("contents")).size() > 2);
    folder = BackupFolder.open(disk.files(), 1, 4, _ -> {});
    assertThatThrownBy(() -> logThrough(60)).hasMessageContaining("-copy cannot be used");
    folder.close();

    folder = BackupFolder.open(disk.files(), 1, 4, _ -> {});
    folder.expire(_ -> true, () -> {});

    assertThat(oldest).doesNotExist();
    assertThat(Catalog.read(path).describeCoverage()).endsWith("TIDs 30 to 60");
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "0000000000000000"})
  void aScansFileThatIsCutAnywhereTakesItsTidsFromTheCoverage(String name) throws IOException {
    scanned(0, 10);
    Stretch sound = folder.catalog().stretches().getFirst();
    Path file = path.resolve(sound.objectsFile(3)).resolveSibling(name);
    byte[] whole = Files.readAllBytes(file);
    folder.inspect();
    assertThat(coverage()).endsWith("TIDs 10 to 30");

    for (int length = 0; length < whole.length; length++) {
      folder.update(sound, _ -> sound);
      Files.write(file, Arrays.copyOf(whole, length));
      folder.inspect();
      assertThat(coverage()).as("cut at %d", length).contains("damaged or missing");
    }
  }

  @Test
  void theTidsOfALostHistoryAreCoveredOnlyAsFarAsItWasBackedUp() {
    scanned(0, 10);
    folder.beginAnew(head(20), 50);
    scanned(1, 20);
    assertThat(coverage()).endsWith("TIDs 10 to 30, 20 to 20");

    folder.beginBase();
    logThrough(60);
    assertThat(coverage()).endsWith("TIDs 10 to 30, 20 to 20, 50 to 60");
  }

  @Test
  void aGapInTheLedgersTidsIsNotCoveredEvenOnceTheLedgerHasForgottenIt() {
    scanned(0, 10);
    var head =
        new Stretch.Head(
            90,
            new BackupCalls.Place(90, 0),
            0,
            0,
            List.of(new Topology.Gap(2, 8, false), new Topology.Gap(40, 70, false)),
            0);
    folder.update(folder.catalog().stretches().getLast(), it -> it.logged(head, List.of()));
    logThrough(95);

    assertThat(coverage()).endsWith("TIDs 10 to 40, 70 to 95");
  }

  @Test
  void aBackupDeletesNothingThatItDidNotWrite() throws IOException {
    folder.close();
    Files.delete(path.resolve("catalog"));
    Path draft = Files.writeString(path.resolve("catalog.123.partial"), "");
    List<Path> others = new ArrayList<>();
    for (String name : List.of("catalog-db/catalog", "catalog.txt", "contents/000000000001.txt")) {
      Files.createDirectories(path.resolve(name).resolveSibling(""));
      others.add(Files.writeString(path.resolve(name), ""));
    }

    folder = BackupFolder.open(BackupFiles.in(path), 1, 4, _ -> {});
    logThrough(40);

    assertThat(others).allMatch(Files::exists);
    assertThat(draft).doesNotExist();
    assertThat(path.resolve("catalog")).exists();
  }

  @Test
  void aFolderWithOtherFilesIsRefusedAndLeftAlone() throws IOException {
    Path home = Files.createDirectory(path.resolve("home"));
    Path letter = Files.writeString(home.resolve("letter"), "");

    assertThatThrownBy(() -> BackupFolder.open(BackupFiles.in(home), 1, 4, _ -> {}))
        .hasMessageContaining("is not empty");
    assertThat(home.toFile().list()).containsExactly(letter.getFileName().toString());
  }

  private void logThrough(long tid) {
    folder.update(folder.catalog().stretches().getLast(), it -> it.logged(head(tid), List.of()));
  }

  private void scanned(int index, long wholeFrom) {
    Stretch stretch = folder.catalog().stretches().get(index);
    for (int partition = 0; partition < 4; partition++) {
      new ScanWriter(folder.files(), stretch, partition, new PositionsSeen()).add(page(-1));
    }
    new PartWriter(folder.files(), stretch.reclaimedFolder(1)).publish();
    var done = new Stretch.Scan(List.of(), wholeFrom, 1, 1, 0);
    folder.update(stretch, it -> it.scanned(wholeFrom, 1, done));
  }

  private static void flipByteBeforeTheEnd(Path file, int distance) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - distance] ^= 1;
    Files.write(file, bytes);
  }

  private String coverage() {
    return folder.catalog().describeCoverage();
  }

  private static Stretch.Head head(long tid) {
    return new Stretch.Head(tid, new BackupCalls.Place(tid, 0), 0, 0);
  }

  private static Piece.Versions fullPage(long next) {
    var item = new BulkCalls.Item(next - 1, new long[0], new byte[16 << 20]);
    return new Piece.Versions(List.of(new BulkCalls.Version(item, 5, 0)), new IdSet(), next);
  }

  private static Piece.Versions page(long next) {
    return new Piece.Versions(List.of(), new IdSet(), next);
  }
}
