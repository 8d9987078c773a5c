package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Extent;
import winnow.backup.folder.FrameReader;
import winnow.backup.folder.FrameWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Stretch;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.model.Topology;

/** Which TIDs a backup's folder claims, and what it makes of files that a kill has left. */
class BackupFolderTest {
  @TempDir Path path;

  private BackupFolder folder;

  /** A base at TID 10, whose log reaches 30. */
  @BeforeEach
  void open() {
    folder = BackupFolder.open(path, 1, 4, _ -> {});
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
  void aScanGoesOnAfterItsLastConfirmedFrameWhereverItWasCut() throws IOException {
    Path partial = path.resolve("objects.partial");
    addConfirmed(Extent.NONE, 0);
    byte[] whole = Files.readAllBytes(partial);

    List<Piece> kept = new ArrayList<>();
    for (int length = 0; length <= whole.length; length++) {
      Files.write(partial, Arrays.copyOf(whole, length));
      kept.clear();
      addConfirmed(FrameReader.readUnpublished(path, "objects", kept::add), kept.size());
      assertThat(partial).hasBinaryContent(whole);
    }
    assertThat(kept).hasSize(3);
  }

  @Test
  void soundFramesThatNoFsyncHasConfirmedAreNotKept() {
    Extent synced;
    try (FrameWriter file = FrameWriter.unpublished(path, "objects", Extent.NONE)) {
      file.add(page(1));
      synced = file.sync();
      file.confirm();
      file.add(page(2));
      file.add(new Piece.End());
    }

    List<Piece> kept = new ArrayList<>();
    assertThat(FrameReader.readUnpublished(path, "objects", kept::add)).isEqualTo(synced);
    assertThat(kept).map(piece -> ((Piece.Versions) piece).next()).containsExactly(1L);
  }

  @Test
  void aFileThatDoesNotReadBackIsNotPublished() throws IOException {
    try (FrameWriter file = FrameWriter.unpublished(path, "objects", Extent.NONE)) {
      file.add(page(1));
      flipByteBeforeTheEnd(path.resolve("objects.partial"), 1);

      assertThatThrownBy(() -> file.publishChecked(() -> {})).hasMessageContaining("is damaged");
    }
    assertThat(path.resolve("objects")).doesNotExist();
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
  void expiryGoesThroughWhenTheCatalogsCopyCannotBeWritten() throws IOException {
    scanned(0, 10);
    Path oldest = path.resolve(folder.catalog().stretches().getFirst().folder());
    folder.beginBase();
    logThrough(60);
    scanned(1, 45);
    Files.createDirectory(path.resolve("catalog-copy.partial"));

    folder.expire(_ -> true, () -> {});
    assertThat(oldest).doesNotExist();

    folder.inspect();
    Files.delete(path.resolve("catalog"));
    assertThat(Catalog.read(path).describeCoverage()).endsWith("TIDs 45 to 60");
  }

  @Test
  void aScansFileThatIsCutAnywhereTakesItsTidsFromTheCoverage() throws IOException {
    scanned(0, 10);
    Stretch sound = folder.catalog().stretches().getFirst();
    Path file = path.resolve(sound.objectsFile(3));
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
            List.of(new Topology.Gap(2, 8, false), new Topology.Gap(40, 70, false)));
    folder.update(folder.catalog().stretches().getLast(), it -> it.logged(head, List.of()));
    logThrough(95);

    assertThat(coverage()).endsWith("TIDs 10 to 40, 70 to 95");
  }

  @Test
  void aFolderWithOtherFilesIsRefusedAndLeftAlone() throws IOException {
    Path home = Files.createDirectory(path.resolve("home"));
    Path letter = Files.writeString(home.resolve("letter"), "");

    assertThatThrownBy(() -> BackupFolder.open(home, 1, 4, _ -> {}))
        .hasMessageContaining("is not empty");
    assertThat(home.toFile().list()).containsExactly(letter.getFileName().toString());
  }

  private void logThrough(long tid) {
    folder.update(folder.catalog().stretches().getLast(), it -> it.logged(head(tid), List.of()));
  }

  private void scanned(int index, long wholeFrom) {
    Stretch stretch = folder.catalog().stretches().get(index);
    Stream.concat(
            Stream.of(0, 1, 2, 3).map(stretch::objectsFile), Stream.of(stretch.reclaimedFile()))
        .forEach(
            name -> {
              try (FrameWriter file = FrameWriter.unpublished(path, name, Extent.NONE)) {
                file.add(page(-1));
                file.publishChecked(() -> {});
              }
            });
    folder.update(stretch, it -> it.scanned(wholeFrom, 1, wholeFrom, 1));
  }

  private void addConfirmed(Extent kept, int pages) {
    try (FrameWriter file = FrameWriter.unpublished(path, "objects", kept)) {
      for (int next = pages + 1; next <= 3; next++) {
        file.add(page(next));
        file.confirm();
      }
    }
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

  private static Piece page(long next) {
    return new Piece.Versions(List.of(), new IdSet(), next);
  }
}
