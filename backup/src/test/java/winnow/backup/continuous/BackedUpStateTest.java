package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Extent;
import winnow.backup.folder.FrameWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Stretch;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.store.BulkCalls;
import winnow.store.objects.OldList;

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
  void aSweepCountsOnceALaterOneDoesWhateverTheirDates() {
    scan(1, 30, 31, false);
    // At cluster version 4 this release dates a sweep late, and 0.3.0 dates the next one early.
    log(
        70,
        draftAt(35),
        new Piece.Reclaimed(60, IdSet.of(DRAFT)),
        new Piece.Reclaimed(40, IdSet.of(DRAFT + 1)));

    assertThat(new Restore(path, OptionalLong.of(50), (_, _, _) -> {}).reclaimed())
        .isEqualTo(IdSet.of(DRAFT, DRAFT + 1));
    assertThat(new LastStateWith(path, folder.catalog(), DRAFT).find().tid()).isEqualTo(40);
  }

  @Test
  void aRerunFindsTheStateThatItsCountCameFromWhateverTheSweepsDates() {
    scan(1, 30, 31, false);
    log(
        70,
        draftAt(35),
        new Piece.Reclaimed(60, IdSet.of(DRAFT)),
        new Piece.Reclaimed(40, IdSet.of(DRAFT + 1)),
        new Piece.Reclaimed(55, IdSet.of(DRAFT + 2)));
    List<Stretch> sources = BackedUpState.of(path, folder.catalog(), OptionalLong.of(50)).sources();
    var state = new BackedUpState(path, folder.catalog(), sources, 50, Long.MAX_VALUE);

    BackedUpState found = state.withReclaimed(count -> count == 2).orElseThrow();

    assertThat(found.read(_ -> {}).reclaimed().size()).isEqualTo(2);
    assertThat(state.withReclaimed(count -> count == 1)).isEmpty();
  }

  @Test
  void whatWentAtAnUnknownMomentIsKeptUntilItHadSurelyGone() {
    folder.beginCatchingUp(head(30));
    log(70, new Piece.Reclaimed(60, new IdSet()));
    scan(2, 30, 50, true);

    assertThat(new Restore(path, OptionalLong.of(49), (_, _, _) -> {}).objects()).isOne();
    assertThat(new Restore(path, OptionalLong.of(50), (_, _, _) -> {}).objects()).isZero();
  }

  @Test
  void expiredFilesMakeRoomBeforeABodyIsRescuedAndOnlyItsOwnFileWaits() throws IOException {
    scanWithTheDraftLost(30);
    Stretch old = folder.catalog().stretches().getFirst();
    Stretch base = folder.catalog().stretches().getLast();
    Path obstacle = Files.createDirectory(path.resolve(base.folder() + "/rescued.partial"));

    assertThatThrownBy(() -> folder.expire(_ -> true, () -> {})).hasMessageContaining("rescued");

    assertThat(path.resolve(old.objectsFile(0))).doesNotExist();
    assertThat(folder.catalog().coverage()).noneMatch(it -> it.has(20));
    Files.delete(obstacle);
    folder.expire(_ -> true, () -> {});
    assertThat(path.resolve(old.folder())).doesNotExist();
    assertTheNewestStateHasTheDraft();
  }

  @Test
  void theHistoryGivesAWideListOnceHoweverOftenItWasEdited() {
    var wide = new BulkCalls.Item(DRAFT, new long[10_000], new byte[0]);
    var page = new Piece.Versions(List.of(new BulkCalls.Version(wide, 40, 0)), new IdSet(), 0);
    List<BulkCalls.Edit> edits = new ArrayList<>();
    for (long tid = 100; tid < 200; tid++) {
      edits.add(new BulkCalls.Edit(0, tid, new OldList.Change(new long[] {tid}, new long[0])));
    }
    log(200, new Piece.Edited(page, edits));
    List<Revision> history = new ArrayList<>();

    BackedUpState.of(path, folder.catalog(), OptionalLong.empty()).readHistory(history::add);

    assertThat(history.stream().mapToInt(it -> it.refs().length).sum()).isEqualTo(10_100);
  }

  @Test
  void whatWentBeforeADamagedStretchIsFoundWithoutIt() throws IOException {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 30, 35, false);
    folder.beginBase();
    loseTheLogOfABaseWithoutTheDraft();

    assertThat(new LastStateWith(path, folder.catalog(), DRAFT).find().tid()).isEqualTo(60);
  }

  @Test
  void whatMayHaveChangedInADamagedStretchIsNotTakenFromBeforeIt() throws IOException {
    log(70, draftAt(40));
    scan(1, 30, 35, false);
    folder.beginBase();
    loseTheLogOfABaseWithoutTheDraft();

    assertNoLastStateIsGuessed();
  }

  @Test
  void whatWentInALostHistorySaysNothingOfADamagedStretch() throws IOException {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 30, 35, false);
    folder.beginAnew(head(70), 0);
    loseTheLogOfABaseWithoutTheDraft();

    assertNoLastStateIsGuessed();
  }

  private void loseTheLogOfABaseWithoutTheDraft() throws IOException {
    log(90, new Piece.Reclaimed(80, new IdSet()));
    scan(2, 70, 75, true);
    Files.delete(path.resolve(folder.catalog().stretches().getLast().logFile(0)));
    folder.inspect();
  }

  private void assertNoLastStateIsGuessed() {
    assertThatThrownBy(() -> new LastStateWith(path, folder.catalog(), DRAFT).find())
        .hasMessageContainingAll("log-000000 is missing", "--at");
  }

  @Test
  void aBaseWhoseReclaimedIdsAreDamagedDoesNotHideWhatWentAfterIt() throws IOException {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 30, 35, false);
    damage(folder.catalog().stretches().getLast().reclaimedFile());

    assertThat(new LastStateWith(path, folder.catalog(), DRAFT).find().tid()).isEqualTo(60);
  }

  @Test
  void damagedBasesArePassedOverWhileAnEarlierOneLeadsToTheSameTid() throws IOException {
    log(50, draftAt(40));
    scan(1, 30, 35, false);
    folder.beginBase();
    log(60, new Piece.Reclaimed(50, new IdSet()));
    scan(2, 50, 55, false);
    List<String> files =
        folder.catalog().stretches().stream().map(it -> it.objectsFile(0)).toList();
    damage(files.get(1));
    damage(files.get(2));

    Restore restore = new Restore(path, OptionalLong.empty(), (_, _, _) -> {});

    assertThat(restore.tid()).isEqualTo(60);
    List<BulkCalls.Item> items = new ArrayList<>();
    restore.read(items::addAll);
    assertThat(items).map(BulkCalls.Item::id).containsExactly(DRAFT);
    assertThat(String.join("\n", restore.notes())).contains(files.get(1), files.get(2));

    damage(files.get(0));
    assertThatThrownBy(() -> new Restore(path, OptionalLong.empty(), (_, _, _) -> {}))
        .hasMessageContaining(files.get(2));
  }

  @Test
  void aBaseOfAnotherHistoryNeverStandsInForADamagedOne() throws IOException {
    scan(1, 30, 35, false);
    folder.beginAnew(head(70), 0);
    scan(2, 70, 75, false);
    String file = folder.catalog().stretches().getLast().objectsFile(0);
    damage(file);

    assertThatThrownBy(() -> new Restore(path, OptionalLong.empty(), (_, _, _) -> {}))
        .hasMessageContaining(file);
  }

  private void damage(String file) throws IOException {
    byte[] bytes = Files.readAllBytes(path.resolve(file));
    bytes[bytes.length - 1] ^= 1;
    Files.write(path.resolve(file), bytes);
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
    assertThatThrownBy(() -> state.readAgain(Share.ALL, lost, items::addAll))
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
  void aFileOfRescuedBodiesIsMissedOnceItIsRemoved() throws IOException {
    scanWithTheDraftLost(30);
    folder.expire(_ -> true, () -> {});
    Files.delete(path.resolve(folder.catalog().stretches().getFirst().folder() + "/rescued"));

    folder.inspect();

    assertThat(folder.catalog().coverage()).isEmpty();
    assertThat(lostAt(30)).as("all else can still be restored").isEqualTo(IdSet.of(DRAFT));
  }

  @Test
  void soIsOneThatAnEarlierReleaseDidNotList() throws IOException {
    scan(1, 30, 30, false);
    String name = folder.catalog().stretches().getLast().folder() + "/rescued";
    publish(name, draftAt(20));
    folder.inspect();
    Files.delete(path.resolve(name));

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

  private void log(long through, Piece... pieces) {
    Stretch last = folder.catalog().stretches().getLast();
    try (FrameWriter file = FrameWriter.after(path, last.logFile(0), Extent.NONE)) {
      Stream.of(pieces).forEach(file::add);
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
