package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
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
import winnow.backup.FailingStorage;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.LogWriter;
import winnow.backup.folder.PartWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanWriter;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.Summary;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.model.PositionsSeen;
import winnow.store.BulkCalls;
import winnow.store.objects.OldList;

/** What states have of a draft of TID 20. A second base has begun at TID 30. */
class BackedUpStateTest {
  private static final long DRAFT = 7;

  @TempDir Path path;

  private FailingStorage disk;
  private BackupFiles files;
  private BackupFolder folder;

  @BeforeEach
  void open() {
    disk = new FailingStorage(path);
    files = disk.files();
    folder = BackupFolder.open(files, 1, 1, _ -> {});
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

    BackedUpState state = new LastStateWith(files, folder.catalog(), DRAFT).find();

    assertThat(state.tid()).isEqualTo(50);
    assertThat(state.read(_ -> {}).objects().contains(DRAFT)).isTrue();
  }

  @Test
  void whatWentJustBeforeTheBaseEndedIsStillInTheStatesBefore() {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 55, 65, true);

    BackedUpState atDetach = BackedUpState.of(files, folder.catalog(), OptionalLong.of(58));
    BackedUpState last = new LastStateWith(files, folder.catalog(), DRAFT).find();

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
    assertThat(new LastStateWith(files, folder.catalog(), DRAFT).find().tid()).isEqualTo(40);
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
    List<Stretch> sources =
        BackedUpState.of(files, folder.catalog(), OptionalLong.of(50)).sources();
    var state = new BackedUpState(files, folder.catalog(), sources, 50, Long.MAX_VALUE);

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
    disk.refuseWrites(name -> name.contains("lost-bodies"));

    assertThatThrownBy(() -> folder.expire(_ -> true, () -> {}))
        .hasMessageContaining("lost-bodies");

    assertThat(path.resolve(old.objectsFile(0))).doesNotExist();
    assertThat(folder.catalog().coverage()).noneMatch(it -> it.has(20));
    disk.refuseWrites(_ -> false);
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

    BackedUpState.of(files, folder.catalog(), OptionalLong.empty())
        .readHistory(_ -> true, history::add);

    assertThat(history.stream().mapToInt(it -> it.refs().length).sum()).isEqualTo(10_100);
  }

  @Test
  void aFewObjectsAreReadFromOnlyThePartsThatHaveThem() {
    scan(1, 30, 31, false);
    LogWriter writer = new LogWriter(files);
    for (long tid = 40; tid < 80; tid++) {
      Stretch last = folder.catalog().stretches().getLast();
      var item = new BulkCalls.Item(tid << 20, new long[] {(tid - 1) << 20}, new byte[0]);
      long through = tid;
      try (LogWriter.Step step = writer.begin(last)) {
        step.add(new Piece.Versions(List.of(new BulkCalls.Version(item, tid, 0)), new IdSet(), 0));
        step.finish(log -> folder.update(last, it -> it.logged(head(through), log)));
      }
    }
    BackedUpState state = BackedUpState.of(files, folder.catalog(), OptionalLong.of(70));
    IdSet wanted = IdSet.of(50L << 20);
    disk.readWhole.clear();

    assertThat(state.readBlocks(Summary.blocksOf(wanted), _ -> {}).objects()).isEqualTo(wanted);
    try (FormerHolders holders = new FormerHolders(state)) {
      assertThat(holders.of(wanted)).isEqualTo(IdSet.of(51L << 20));
    }
    assertThat(state.highestId()).isEqualTo(70L << 20);

    assertThat(disk.readWhole)
        .filteredOn(name -> !name.endsWith("/index"))
        .map(name -> name.substring(name.lastIndexOf('/')))
        .containsExactly("/000010", "/000011");
  }

  @Test
  void whatWentBeforeADamagedStretchIsFoundWithoutIt() throws IOException {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 30, 35, false);
    folder.beginBase();
    loseTheLogOfABaseWithoutTheDraft();

    assertThat(new LastStateWith(files, folder.catalog(), DRAFT).find().tid()).isEqualTo(60);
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
    MoreFiles.deleteRecursively(path.resolve(folder.catalog().stretches().getLast().logFile(0)));
    folder.inspect();
  }

  private void assertNoLastStateIsGuessed() {
    assertThatThrownBy(() -> new LastStateWith(files, folder.catalog(), DRAFT).find())
        .hasMessageContainingAll("/000000 is missing", "--at");
  }

  @Test
  void aBaseWhoseReclaimedIdsAreDamagedDoesNotHideWhatWentAfterIt() throws IOException {
    log(70, new Piece.Reclaimed(60, IdSet.of(DRAFT)));
    scan(1, 30, 35, false);
    damage(folder.catalog().stretches().getLast().reclaimedFile());

    assertThat(new LastStateWith(files, folder.catalog(), DRAFT).find().tid()).isEqualTo(60);
  }

  @Test
  void damagedBasesArePassedOverWhileAnEarlierOneLeadsToTheSameTid() throws IOException {
    log(50, draftAt(40));
    scan(1, 30, 35, false);
    folder.beginBase();
    log(60, new Piece.Reclaimed(50, new IdSet()));
    scan(2, 50, 55, false);
    List<String> bases =
        folder.catalog().stretches().stream().map(it -> it.objectsFile(0)).toList();
    damage(bases.get(1));
    damage(bases.get(2));

    Restore restore = new Restore(path, OptionalLong.empty(), (_, _, _) -> {});

    assertThat(restore.tid()).isEqualTo(60);
    List<BulkCalls.Item> items = new ArrayList<>();
    restore.read(items::addAll);
    assertThat(items).map(BulkCalls.Item::id).containsExactly(DRAFT);
    assertThat(String.join("\n", restore.notes())).contains(bases.get(1), bases.get(2));

    damage(bases.get(0));
    assertThatThrownBy(() -> new Restore(path, OptionalLong.empty(), (_, _, _) -> {}))
        .hasMessageContaining(bases.get(2));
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
    BackedUpState state = BackedUpState.of(files, folder.catalog(), OptionalLong.empty());
    IdSet lost = state.read(_ -> {}).lost();
    MoreFiles.deleteRecursively(path.resolve(folder.catalog().stretches().getFirst().logFile(0)));

    List<BulkCalls.Item> items = new ArrayList<>();
    assertThatThrownBy(() -> state.readAgain(Share.ALL, lost, items::addAll))
        .hasMessageContaining("lost the body of object " + DRAFT);
    assertThat(items).isEmpty();
  }

  private void scanWithTheDraftLost(long tid) {
    int index = folder.catalog().stretches().size() - 1;
    var empty = new BulkCalls.Item(DRAFT, new long[0], new byte[0]);
    var page =
        new Piece.Versions(List.of(new BulkCalls.Version(empty, 20, 0)), IdSet.of(DRAFT), -1);
    scan(index, tid, tid, false, page);
  }

  private void assertTheNewestStateHasTheDraft() {
    List<BulkCalls.Item> items = new ArrayList<>();
    BackedUpState state = BackedUpState.of(files, folder.catalog(), OptionalLong.empty());
    assertThat(state.read(items::addAll).lost().isEmpty()).isTrue();
    assertThat(items).map(BulkCalls.Item::body).containsExactly(new byte[] {1});
  }

  @Test
  void aFileOfRescuedBodiesIsInspected() throws IOException {
    scan(1, 30, 30, false);
    Stretch base = folder.catalog().stretches().getLast();
    publish(base.rescuedFolder() + "/1", draftAt(20));
    folder.inspect();
    assertThat(folder.catalog().stretches()).noneMatch(Stretch::damaged);

    Files.writeString(path.resolve(base.rescuedFolder() + "/1/000000"), "damaged");
    folder.inspect();

    assertThat(folder.catalog().stretches().getLast().damaged()).isTrue();
  }

  @Test
  void aFileOfRescuedBodiesIsMissedOnceItIsRemoved() throws IOException {
    scanWithTheDraftLost(30);
    folder.expire(_ -> true, () -> {});
    MoreFiles.deleteRecursively(
        path.resolve(folder.catalog().stretches().getFirst().rescuedFolder()));

    folder.inspect();

    assertThat(folder.catalog().coverage()).isEmpty();
    assertThat(lostAt(30)).as("all else can still be restored").isEqualTo(IdSet.of(DRAFT));
  }

  @Test
  void soIsOneThatAnEarlierReleaseDidNotList() throws IOException {
    scan(1, 30, 30, false);
    String name = folder.catalog().stretches().getLast().rescuedFolder() + "/1";
    publish(name, draftAt(20));
    folder.inspect();
    MoreFiles.deleteRecursively(path.resolve(name));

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
    return BackedUpState.of(files, folder.catalog(), OptionalLong.of(tid)).read(_ -> {}).lost();
  }

  private void log(long through, Piece... pieces) {
    Stretch last = folder.catalog().stretches().getLast();
    try (LogWriter.Step step = new LogWriter(files).begin(last)) {
      Stream.of(pieces).forEach(step::add);
      step.finish(log -> folder.update(last, it -> it.logged(head(through), log)));
    }
  }

  private void scan(int index, long wholeFrom, long marker, boolean draftHasGone) {
    scan(index, wholeFrom, marker, draftHasGone, new Piece.Versions(List.of(), new IdSet(), -1));
  }

  private void scan(
      int index, long wholeFrom, long marker, boolean draftHasGone, Piece.Versions page) {
    Stretch stretch = folder.catalog().stretches().get(index);
    new ScanWriter(files, stretch, 0, new PositionsSeen()).add(page);
    publish(
        stretch.reclaimedFolder(1),
        new Piece.Reclaimed(wholeFrom, draftHasGone ? IdSet.of(DRAFT) : new IdSet()));
    var done = new Stretch.Scan(List.of(), marker, 1, 1, 0);
    folder.update(stretch, it -> it.scanned(wholeFrom, 1, done));
  }

  private void publish(String name, Piece piece) {
    PartWriter file = new PartWriter(files, name);
    file.add(piece);
    file.publish();
  }

  private static Piece draftAt(long tid) {
    var item = new BulkCalls.Item(DRAFT, new long[0], new byte[] {1});
    return new Piece.Versions(List.of(new BulkCalls.Version(item, tid, 0)), new IdSet(), 0);
  }

  private static Stretch.Head head(long tid) {
    return new Stretch.Head(tid, new BackupCalls.Place(tid, 0), 0, 0);
  }
}
