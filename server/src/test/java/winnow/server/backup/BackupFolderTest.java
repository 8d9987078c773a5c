package winnow.server.backup;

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
import winnow.database.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.server.backup.folder.BackupFolder;
import winnow.server.backup.folder.Extent;
import winnow.server.backup.folder.FrameReader;
import winnow.server.backup.folder.FrameWriter;
import winnow.server.backup.folder.Piece;
import winnow.server.backup.folder.Stretch;

/** Which TIDs a backup's folder claims, and what it makes of files that a kill has left. */
class BackupFolderTest {
  @TempDir Path path;

  private BackupFolder folder;

  /** A base at TID 10, whose log reaches 30. */
  @BeforeEach
  void open() {
    folder = BackupFolder.open(path, 1, 4);
    folder.beginBase(0, head(10));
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
    folder.beginBase(30, head(30));
    logThrough(60);
    folder.expire(Long.MAX_VALUE);
    assertThat(coverage()).endsWith("TIDs 10 to 60");

    scanned(1, 45);
    assertThat(folder.catalog().sourcesOf(1, 44)).hasSize(2);
    assertThat(folder.catalog().sourcesOf(1, 45)).hasSize(1);
    folder.expire(Long.MAX_VALUE);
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
  void aScanGoesOnAfterItsLastWholeFrameWhereverItWasCut() throws IOException {
    Path partial = path.resolve("objects.partial");
    try (FrameWriter file = FrameWriter.unpublished(path, "objects", Extent.NONE)) {
      List.of(1, 2, 3).forEach(next -> file.add(page(next)));
    }
    byte[] whole = Files.readAllBytes(partial);

    List<Piece> kept = new ArrayList<>();
    for (int length = 0; length <= whole.length; length++) {
      Files.write(partial, Arrays.copyOf(whole, length));
      kept.clear();
      Extent sound = FrameReader.readUnpublished(path, "objects", kept::add);
      try (FrameWriter file = FrameWriter.unpublished(path, "objects", sound)) {
        List.of(1, 2, 3).stream().skip(kept.size()).forEach(next -> file.add(page(next)));
      }
      assertThat(partial).hasBinaryContent(whole);
    }
    assertThat(kept).hasSize(3);
  }

  @Test
  void aFolderWithOtherFilesIsRefusedAndLeftAlone() throws IOException {
    Path home = Files.createDirectory(path.resolve("home"));
    Path letter = Files.writeString(home.resolve("letter"), "");

    assertThatThrownBy(() -> BackupFolder.open(home, 1, 4)).hasMessageContaining("is not empty");
    assertThat(home.toFile().list()).containsExactly(letter.getFileName().toString());
  }

  private void logThrough(long tid) {
    folder.update(folder.catalog().stretches().getLast(), it -> it.logged(head(tid), List.of()));
  }

  private void scanned(int index, long wholeFrom) {
    folder.update(folder.catalog().stretches().get(index), it -> it.scanned(wholeFrom, 1));
  }

  private String coverage() {
    return folder.catalog().describeCoverage();
  }

  private static Stretch.Head head(long tid) {
    return new Stretch.Head(tid, new BackupCalls.Place(tid, 0), 0);
  }

  private static Piece page(long next) {
    return new Piece.Versions(List.of(), new IdSet(), next);
  }
}
