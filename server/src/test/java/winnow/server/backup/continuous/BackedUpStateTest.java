package winnow.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.database.ledger.BackupCalls;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.server.backup.folder.BackupFolder;
import winnow.server.backup.folder.Extent;
import winnow.server.backup.folder.FrameWriter;
import winnow.server.backup.folder.Piece;
import winnow.server.backup.folder.Stretch;

/** What states have of a draft of TID 20. A second base has begun at TID 30. */
class BackedUpStateTest {
  private static final long DRAFT = 7;

  @TempDir Path path;

  private BackupFolder folder;

  @BeforeEach
  void open() {
    folder = BackupFolder.open(path, 1, 1, _ -> {});
    folder.beginAnew(head(10), 0);
    scan(0, 10, 11, false);
    log(30, draftAt(20));
    folder.beginBase();
  }

  @AfterEach
  void close() {
    folder.close();
  }

  @Test
  void whatWentDuringAGapComesBackAsOfThatGap() {
    log(50, draftAt(40));
    folder.beginCatchingUp(head(80));
    scan(2, 80, 90, true);
    scan(1, 80, 95, true);

    BackedUpState state = new LastStateWith(path, folder.catalog(), DRAFT).find();

    assertThat(state.tid()).isEqualTo(50);
    assertThat(state.read(_ -> {}).objects().contains(DRAFT)).isTrue();
  }

  @Test
  void whatWentJustBeforeTheBaseEndedIsStillInTheStatesBefore() {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 55, 65, true);

    BackedUpState atDetach = BackedUpState.of(path, folder.catalog(), OptionalLong.of(58));
    BackedUpState last = new LastStateWith(path, folder.catalog(), DRAFT).find();

    assertThat(atDetach.read(_ -> {}).objects().contains(DRAFT)).isTrue();
    assertThat(last.tid()).isEqualTo(60);
    assertThat(last.read(_ -> {}).objects().contains(DRAFT)).isTrue();
  }

  @Test
  void aBodyThatTheDatabaseHasLostOutlivesTheStretchesThatHadIt() {
    for (long tid : List.of(40L, 50L)) {
      log(tid, new Piece.Reclaimed(tid - 1, new IdSet()));
      scanWithTheDraftLost(tid);
      folder.expire(_ -> true, () -> {});
      assertThat(folder.catalog().stretches()).hasSize(1);
      folder.beginBase();
    }

    assertTheNewestStateHasTheDraft();
  }

  @Test
  void aBodyThatTheNewestBaseHasAsLostComesFromAnOlderStretch() {
    scanWithTheDraftLost(30);

    assertTheNewestStateHasTheDraft();
  }

  @Test
  void aBodyThatIsLostBetweenTwoReadingsIsNotGivenAsEmpty() throws IOException {
    scanWithTheDraftLost(30);
    BackedUpState state = BackedUpState.of(path, folder.catalog(), OptionalLong.empty());
    IdSet lost = state.read(_ -> {}).lost();
    Files.delete(path.resolve(folder.catalog().stretches().getFirst().logFile(0)));

    List<BulkCalls.Item> items = new ArrayList<>();
    assertThatThrownBy(() -> state.readAgain(lost, items::addAll))
        .hasMessageContaining("lost the body of object " + DRAFT);
    assertThat(items).isEmpty();
  }

  private void scanWithTheDraftLost(long tid) {
    int index = folder.catalog().stretches().size() - 1;
    scan(index, tid, tid, false);
    var empty = new BulkCalls.Item(DRAFT, new long[0], new byte[0]);
    publish(
        folder.catalog().stretches().get(index).objectsFile(0),
        new Piece.Versions(List.of(new BulkCalls.Version(empty, 20, 0)), IdSet.of(DRAFT), -1));
  }

  private void assertTheNewestStateHasTheDraft() {
    List<BulkCalls.Item> items = new ArrayList<>();
    BackedUpState state = BackedUpState.of(path, folder.catalog(), OptionalLong.empty());
    assertThat(state.read(items::addAll).lost().isEmpty()).isTrue();
    assertThat(items).map(BulkCalls.Item::body).containsExactly(new byte[] {1});
  }

  @Test
  void aFileOfRescuedBodiesIsInspected() throws IOException {
    scan(1, 30, 30, false);
    Stretch base = folder.catalog().stretches().getLast();
    publish(base.folder() + "/rescued", draftAt(20));
    folder.inspect();
    assertThat(folder.catalog().stretches()).noneMatch(Stretch::damaged);

    Files.writeString(path.resolve(base.folder() + "/rescued"), "damaged");
    folder.inspect();

    assertThat(folder.catalog().stretches().getLast().damaged()).isTrue();
  }

  @Test
  void aLostBodyThatWasMendedWithAnEmptyOneIsNotLost() {
    var empty = new BulkCalls.Item(DRAFT, new long[0], new byte[0]);
    var versions =
        List.of(new BulkCalls.Version(empty, 40, 99), new BulkCalls.Version(empty, 45, 0));
    log(50, new Piece.Versions(versions, IdSet.of(DRAFT), 0));

    assertThat(lostAt(40)).isEqualTo(IdSet.of(DRAFT));
    assertThat(lostAt(45)).isEqualTo(new IdSet());
  }

  private IdSet lostAt(long tid) {
    return BackedUpState.of(path, folder.catalog(), OptionalLong.of(tid)).read(_ -> {}).lost();
  }

  private void log(long through, Piece piece) {
    Stretch last = folder.catalog().stretches().getLast();
    try (FrameWriter file = FrameWriter.after(path, last.logFile(0), Extent.NONE)) {
      file.add(piece);
      var listed = new Stretch.LogFile(last.start().tid(), 0, file.sync());
      folder.update(last, it -> it.logged(head(through), List.of(listed)));
    }
  }

  private void scan(int index, long wholeFrom, long marker, boolean draftHasGone) {
    Stretch stretch = folder.catalog().stretches().get(index);
    publish(stretch.objectsFile(0), new Piece.Versions(List.of(), new IdSet(), -1));
    publish(
        stretch.reclaimedFile(),
        new Piece.Reclaimed(wholeFrom, draftHasGone ? IdSet.of(DRAFT) : new IdSet()));
    folder.update(stretch, it -> it.scanned(wholeFrom, 1, marker, 1));
  }

  private void publish(String name, Piece piece) {
    try (FrameWriter file = FrameWriter.unpublished(path, name, Extent.NONE)) {
      file.add(piece);
      file.publishChecked(() -> {});
    }
  }

  private static Piece draftAt(long tid) {
    var item = new BulkCalls.Item(DRAFT, new long[0], new byte[] {1});
    return new Piece.Versions(List.of(new BulkCalls.Version(item, tid, 0)), new IdSet(), 0);
  }

  private static Stretch.Head head(long tid) {
    return new Stretch.Head(tid, new BackupCalls.Place(tid, 0), 0, 0);
  }
}
