package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.FolderCheck;
import winnow.backup.folder.LogTail;
import winnow.backup.folder.LogWriter;
import winnow.backup.folder.PartWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanWriter;
import winnow.backup.folder.Stretch;
import winnow.backup.storage.BadFile;
import winnow.ledger.BackupCalls;
import winnow.ledger.CommitMemory;
import winnow.ledger.StandbyCalls;
import winnow.model.IdSet;
import winnow.model.PositionsSeen;
import winnow.model.Standby;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord.Followed;
import winnow.model.log.Replayed;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.Request;
import winnow.model.message.Safeguards;
import winnow.store.BulkCalls;
import winnow.transfer.ReclaimedSet;

/**
 * Real files, between a scripted primary and a standby in memory. After each step the standby is
 * compared with the primary, whenever it claims that it could be promoted.
 */
class BackupReplayTest {
  private static final long LIST = 0;
  private static final String STILL_STICKS =
      "journal/bugs/standby-refused-what-its-primary-took.md";

  /** The follower dies, and does not learn that its last step was taken. */
  private static final class Killed extends RuntimeException {}

  @TempDir Path path;

  private BackupFiles files;
  private BackupFolder folder;
  private LogWriter log;
  private Random random = new Random(0);

  private long clock = 100;
  private long nextId = 1;
  private final Map<Long, BulkCalls.Version> primary = new HashMap<>();
  private final Map<Long, BulkCalls.Version> everWritten = new HashMap<>();
  private final NavigableMap<Long, Map<Long, BulkCalls.Version>> commits = new TreeMap<>();
  private final NavigableMap<Long, IdSet> sweeps = new TreeMap<>();
  private final List<BulkCalls.Version> unlogged = new ArrayList<>();
  private long loggedSweeps;

  private final Map<Long, Replayed.Version> standby = new HashMap<>();
  private final IdSet reclaimed = new IdSet();
  private Standby progress;
  private int killedOneIn = Integer.MAX_VALUE;
  private int stepsNotWhole;
  private boolean isHeld;
  private long roomBytes = Long.MAX_VALUE;
  private final List<Standby> steps = new ArrayList<>();

  @BeforeEach
  void takeABase() {
    files = BackupFiles.in(path);
    folder = BackupFolder.open(files, 1, 1, _ -> {});
    log = new LogWriter(files);
    commit(1, 10);
    unlogged.clear();
    folder.beginAnew(head(), 0);
    scan();
  }

  @AfterEach
  void close() {
    folder.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void throughGapsAndKillsItIsWholeOnlyInStatesThatThePrimaryHad(long seed) {
    random = new Random(seed);
    work(random.nextInt(30));
    var covered = folder.catalog().coverage();
    long early = commits.floorKey(covered.get(random.nextInt(covered.size())).through());
    load(seed % 2 == 0 ? OptionalLong.empty() : OptionalLong.of(early));
    killedOneIn = 12;
    for (int round = 0; round < 6; round++) {
      work(random.nextInt(12));
      follow();

      assertThat(progress.place().isWhole()).isTrue();
      assertThat(progress.place().through()).isEqualTo(commits.lastKey());
      assertThat(standby.keySet()).isEqualTo(primary.keySet());
    }
  }

  @Test
  void aStepOfManyRecordsCanBePromotedBetweenAnyTwoButNotInsideOneCommit() {
    load(OptionalLong.empty());
    LongStream.range(0, 20).forEach(_ -> commit(2, 400_000));
    logStep();
    follow();
    assertThat(stepsNotWhole).isZero();

    commit(20, 1_000_000);
    logStep();
    follow();
    assertThat(stepsNotWhole).isPositive();
    assertThat(progress.place().isWhole()).isTrue();
  }

  @Test
  void itWaitsBeforeAGapUntilTheScanHasMadeUpForIt() {
    load(OptionalLong.empty());
    long before = commits.lastKey();
    commit(3, 10);
    missTheLog();
    commit(3, 10);
    logStep();

    assertThatThrownBy(this::follow).hasMessageContaining("has a gap after TID " + before);
    assertThat(progress.place().through()).isEqualTo(before);

    scan();
    follow();
    assertThat(progress.place().through()).isEqualTo(commits.lastKey());
  }

  @Test
  void itShowsNoProblemWhileItReadsAScanThatItHasWaitedFor() {
    load(OptionalLong.empty());
    long before = commits.lastKey();
    commit(3, 10);
    missTheLog();
    assertThatThrownBy(this::follow)
        .satisfies(gap -> progress = progress.stoppedBy(gap.getMessage()));
    scan();

    follow();

    assertThat(steps)
        .filteredOn(it -> it.place().through() == before && it.place().isWhole())
        .isNotEmpty()
        .allMatch(it -> it.problem().isEmpty());
  }

  @Test
  void aFolderInTheOldFormatIsRefusedBeforeTheLoadEvenIfItHasNoLogYet(@TempDir Path other)
      throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(Path.of("src/test/resources/backups/0.2.0.zip"))) {
      Files.copy(zip.getPath("second/catalog"), other.resolve("catalog"));
    }
    BackupFiles oldFiles = BackupFiles.in(other);
    Catalog catalog = Catalog.read(oldFiles);
    Stretch base = catalog.stretches().getFirst();
    var state =
        new BackedUpState(
            oldFiles, catalog, List.of(base.logged(base.head(), List.of())), clock, Long.MAX_VALUE);

    assertThatThrownBy(() -> BackupReplay.start(state, 0, 0))
        .hasMessageContaining("a backup in the format of 0.4.0");
  }

  @Test
  void itStaysBeforeAHistoryThatDoesNotGoOnFromItsOwn() {
    load(OptionalLong.empty());
    commit(3, 10);
    logStep();
    long before = commits.lastKey();
    commit(3, 10);
    unlogged.clear();
    folder.beginAnew(head(), 0);
    scan();

    assertThatThrownBy(this::follow)
        .hasMessageContainingAll("gap after TID " + before, "recovered");
    assertThat(progress.place().through()).isEqualTo(before);

    folder.expire(_ -> true, () -> {});
    assertThatThrownBy(this::follow).hasMessageContainingAll("gap after TID " + before, "expired");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inACopyThatWentOnByItselfItSkipsNoCommitAndNoSweep(boolean onlyASweep, @TempDir Path copy)
      throws IOException {
    load(OptionalLong.empty());
    commit(400, 1);
    commit(40, 1);
    logStep();
    long sweepsInTheCopy = loggedSweeps;
    copyTo(copy);
    List<BulkCalls.Version> sinceTheCopy = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      commit(3, 10);
      sinceTheCopy.addAll(unlogged);
      logStepOfANewRun();
    }
    follow();

    moveTo(copy);
    unlogged.addAll(sinceTheCopy);
    loggedSweeps = sweepsInTheCopy;
    if (onlyASweep) {
      sweepSome();
    } else {
      commit(3, 10);
    }
    logStepOfANewRun();
    commit(3, 10);
    logStepOfANewRun();
    follow();

    assertThat(progress.place().through()).isEqualTo(commits.lastKey());
    assertThat(standby.keySet()).isEqualTo(primary.keySet());
  }

  @Test
  void itLeavesNoLostHistoryForThatOfAnEarlierCopy(@TempDir Path copy) throws IOException {
    load(OptionalLong.empty());
    long kept = commits.lastKey();
    copyTo(copy);
    commit(3, 10);
    logStep();
    follow();
    long lost = commits.lastKey();

    moveTo(copy);
    commit(3, 10);
    logStepOfANewRun();
    var gap = new Topology.Gap(kept, lost + 1, false);
    var head = new Stretch.Head(clock, head().place(), nextId, 0, List.of(gap), 0);
    folder.update(last(), it -> it.logged(head, it.log()));

    assertThatThrownBy(this::follow).hasMessageContaining("recovered to an earlier state");
    assertThat(progress.place().through()).isEqualTo(lost);
  }

  @Test
  void eachStepHasTheSafeguardsOfItsOwnTid() {
    folder.note(new Catalog.Settings(new Safeguards(3_000, "default"), 1), OptionalLong.of(clock));
    load(OptionalLong.empty());
    long before = clock;
    var tighter = new Safeguards(15_000, "100");
    folder.note(new Catalog.Settings(tighter, 1), OptionalLong.of(++clock));
    for (int step = 0; step < 3; step++) {
      commit(3, 10);
      logStep();
    }

    follow();

    assertThat(steps)
        .filteredOn(it -> it.place().through() > before)
        .hasSizeGreaterThan(2)
        .allMatch(it -> it.primary().safeguards().equals(List.of(tighter)));
  }

  @Test
  void aHoldStopsItBeforeALeapAndNotInside() {
    commit(400, 1);
    commit(40, 1);
    logStep();
    load(OptionalLong.empty());
    long before = commits.lastKey();
    sweepSome();
    commit(3, 10);
    missTheLog();
    scan();

    isHeld = true;
    assertThatThrownBy(this::follow).hasMessage("held");
    assertThat(progress.place().isWhole()).isTrue();
    assertThat(progress.place().through()).isEqualTo(before);

    isHeld = false;
    follow();
    assertThat(standby.keySet()).isEqualTo(primary.keySet());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadFileOfAScanStopsItBeforeTheLeapAndNotInside(boolean isLarge) throws IOException {
    commit(400, 1);
    commit(40, 1);
    logStep();
    load(OptionalLong.empty());
    long before = commits.lastKey();
    sweepSome();
    commit(3, 10);
    missTheLog();
    // The log is read before the scan, and this is more than a record takes.
    commit(isLarge ? 20 : 1, isLarge ? 1_000_000 : 10);
    logStep();
    scan();
    Path part = path.resolve(last().objectsFile(0));
    byte[] sound = Files.readAllBytes(part);
    Files.delete(part);

    assertThatThrownBy(this::follow).isInstanceOf(BadFile.class);
    assertThat(progress.place().isWhole()).isTrue();
    assertThat(progress.place().through()).isEqualTo(before);

    Files.write(part, sound);
    follow();
    assertThat(standby.keySet()).isEqualTo(primary.keySet());
  }

  @Test
  void aSmallLeapThatReclaimsNothingIsOneStep() {
    load(OptionalLong.empty());
    commit(3, 10);
    missTheLog();
    scan();

    follow();

    assertThat(progress.place().through()).isEqualTo(commits.lastKey());
    assertThat(stepsNotWhole).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itNeedsNoEarlierFileThatItHasApplied(boolean withSweeps) throws IOException {
    load(OptionalLong.empty());
    commit(400, 1);
    commit(40, 1);
    logStep();
    if (withSweeps) {
      sweepSome();
    }
    logStepOfANewRun();
    for (int run = 0; run < 2; run++) {
      commit(40, 1);
      logStepOfANewRun();
    }
    follow();
    Files.delete(path.resolve(last().logFile(1) + "/000000"));
    if (withSweeps) {
      sweepSome();
    }
    commit(3, 10);
    logStepOfANewRun();

    follow();

    assertThat(progress.place().through()).isEqualTo(commits.lastKey());
    assertThat(standby.keySet()).isEqualTo(primary.keySet());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/standby-stopped-at-a-file-it-had-applied.md",
      withExceptions = BadFile.class)
  void itNeedsNoPartOfItsOwnFileThatItHasApplied() throws IOException {
    load(OptionalLong.empty());
    commit(3, 10);
    logStep();
    follow();
    Files.delete(path.resolve(last().logFile(0) + "/000000"));
    commit(3, 10);
    logStepOfANewRun();

    follow();

    assertThat(progress.place().through()).isEqualTo(commits.lastKey());
  }

  @Test
  void inACopyItDoesNotPassABadFileWithASweepThatItLacks(@TempDir Path copy) throws IOException {
    load(OptionalLong.empty());
    commit(400, 1);
    commit(40, 1);
    logStep();
    copyTo(copy);
    logStepOfANewRun();
    logStepOfANewRun();
    follow();
    long before = commits.lastKey();

    moveTo(copy);
    sweepSome();
    logStepOfANewRun();
    commit(3, 10);
    logStepOfANewRun();
    Files.delete(copy.resolve(last().logFile(1) + "/000000"));

    assertThatThrownBy(this::follow).isInstanceOf(BadFile.class);
    assertThat(progress.place().through()).isEqualTo(before);
  }

  @Test
  void aMissingPartWithOnlyASweepCostsARestoreNoCommit() throws IOException {
    commit(400, 1);
    commit(40, 1);
    logStep();
    long tid = commits.lastKey();
    sweepSome();
    logStep();
    Files.delete(path.resolve(last().logFile(0) + "/000001"));

    assertThat(FolderCheck.of(files).proven().describeCoverage()).endsWith(" to " + tid);
    assertThat(new Restore(files, OptionalLong.of(tid), (_, _, _) -> {}).objects())
        .isEqualTo(commits.get(tid).size());
    assertThatThrownBy(() -> new Restore(files, OptionalLong.empty(), (_, _, _) -> {}))
        .hasMessageContaining("is missing");
  }

  @Test
  void aNodeWithTheLeastMemoryTakesEachRecordOfManySmallObjects() {
    load(OptionalLong.empty());
    commit(60_000, 100);
    logStep();

    follow();

    assertThat(progress.place().through()).isEqualTo(commits.lastKey());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMissingPartCostsARestoreOnlyTheTidsFromThereOn(int missing) throws IOException {
    long base = commits.lastKey();
    List<Long> ends = new ArrayList<>(List.of(base));
    for (int step = 0; step < 3; step++) {
      commit(3, 10);
      logStep();
      ends.add(commits.lastKey());
    }
    Files.delete(path.resolve(last().logFile(0) + "/00000" + missing));
    long sound = ends.get(missing);

    assertThat(FolderCheck.of(files).proven().describeCoverage()).endsWith(base + " to " + sound);
    assertThat(new Restore(files, OptionalLong.of(sound), (_, _, _) -> {}).objects())
        .isEqualTo(commits.get(sound).size());
    assertThatThrownBy(() -> new Restore(files, OptionalLong.of(sound + 1), (_, _, _) -> {}))
        .hasMessageContaining("is missing");
  }

  @Test
  @ExpectedToFail(value = STILL_STICKS, withExceptions = AssertionError.class)
  void aNodeWithTheLeastMemoryTakesAListThatEditsHaveGrown() {
    load(OptionalLong.empty());
    var list = new BulkCalls.Item(LIST, new long[Api.MAX_REFS], new byte[0]);
    var version = new BulkCalls.Version(list, clock += 10, 0);
    unlogged.add(version);
    everWritten.put(LIST, version);
    commits.put(clock, Map.copyOf(everWritten));
    logStep();

    follow();

    assertThat(progress.place().through()).isEqualTo(clock);
  }

  @Test
  @ExpectedToFail(value = STILL_STICKS, withExceptions = AssertionError.class)
  void aStandbyBeginsNoCommitThatItHasNoRoomToFinish() {
    load(OptionalLong.empty());
    commit(20, 1_000_000);
    logStep();
    roomBytes = 2 * StandbyWriter.RECORD_BYTES;

    var _ = catchThrowableOfType(StandbyWriter.Dismissed.class, this::follow);

    assertThat(progress.place().isWhole()).isTrue();
  }

  @Test
  void itDoesNotPassAMissingPart() throws IOException {
    load(OptionalLong.empty());
    long before = commits.lastKey();
    for (int step = 0; step < 2; step++) {
      commit(3, 10);
      logStep();
    }
    Files.delete(path.resolve(last().logFile(0) + "/000000"));

    assertThatThrownBy(this::follow).isInstanceOf(BadFile.class);
    assertThat(progress.place().through()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void anEditFindsItsListWhetherOrNotThatIsStillInMemory(long listBytes) {
    commit(400, 1);
    for (int step = 0; step < 4; step++) {
      logStep();
      commit(1, 1);
    }
    logStep();
    List<Piece.Edited> pages = new ArrayList<>();

    new LogTail(files, last().logFile(0), listBytes)
        .readOn(
            last().log().getFirst(),
            it -> {
              if (it instanceof Piece.Edited page && !page.edits().isEmpty()) {
                pages.add(page);
              }
            });

    assertThat(pages).hasSize(4);
    assertThat(pages.getLast().through(clock).versions().getFirst().item().refs())
        .isEqualTo(primary.get(LIST).item().refs());
  }

  private void work(int turns) {
    for (int turn = 0; turn < turns; turn++) {
      for (int left = random.nextInt(4); left > 0; left--) {
        commit(1 + random.nextInt(40), random.nextInt(25) == 0 ? 600_000 : 20);
        sweep();
      }
      switch (random.nextInt(12)) {
        case 0 -> missTheLog();
        case 1 -> {
          logStep(false);
          missTheLog();
        }
        case 2 -> {
          logStep();
          folder.beginBase();
        }
        case 3 -> log = new LogWriter(files);
        case 4, 5 -> scan();
        default -> logStep();
      }
    }
    scan();
    logStep();
  }

  /** Creates or rewrites objects, and edits the one list. */
  private void commit(int objects, int mostBytes) {
    long tid = clock += 10;
    Map<Long, BulkCalls.Version> written = new HashMap<>();
    List<Long> listed = new ArrayList<>(primary.isEmpty() ? List.of() : listed());
    if (listed.size() > 100) {
      listed.subList(0, objects / 2).clear();
    }
    for (int i = 0; i < objects; i++) {
      boolean creates = listed.isEmpty() || random.nextBoolean();
      long id = creates ? nextId++ : listed.get(random.nextInt(listed.size()));
      byte[] body = new byte[mostBytes / 2 + random.nextInt(mostBytes)];
      Arrays.fill(body, (byte) random.nextInt());
      written.put(id, new BulkCalls.Version(new BulkCalls.Item(id, new long[0], body), tid, 0));
      if (creates) {
        listed.add(id);
      }
    }
    var list = new BulkCalls.Item(LIST, Longs.toArray(listed), new byte[0]);
    written.put(LIST, new BulkCalls.Version(list, tid, 0));
    primary.putAll(written);
    unlogged.addAll(written.values());
    everWritten.putAll(written);
    commits.put(tid, Map.copyOf(everWritten));
  }

  private List<Long> listed() {
    return Longs.asList(primary.get(LIST).item().refs());
  }

  /** Takes orphans that the log has had for a while, as the window ensures. */
  private void sweep() {
    long floor = last().head().through();
    IdSet ids = new IdSet();
    Map<Long, BulkCalls.Version> then = commits.floorEntry(floor).getValue();
    ids.addAll(
        IdSet.of(Longs.toArray(then.keySet())).without(IdSet.of(then.get(LIST).item().refs())));
    ids.remove(LIST);
    sweeps.values().forEach(ids::removeAll);
    if (!ids.isEmpty() && random.nextBoolean()) {
      sweeps.put(++clock, ids);
      ids.forEach(primary::remove);
    }
  }

  private void sweepSome() {
    for (int before = sweeps.size(); sweeps.size() == before; ) {
      sweep();
    }
  }

  private void logStep() {
    logStep(true);
  }

  private void logStep(boolean withSweeps) {
    Stretch stretch = last();
    unlogged.sort(Comparator.comparingLong(it -> it.item().id()));
    try (LogWriter.Step step = log.begin(stretch)) {
      for (List<BulkCalls.Version> page : Lists.partition(unlogged, 16)) {
        step.add(new Piece.Edited(new Piece.Versions(page, new IdSet(), 0), List.of()));
      }
      if (withSweeps) {
        sweeps
            .tailMap(loggedSweeps, false)
            .forEach((tid, ids) -> step.add(new Piece.Reclaimed(tid - 1, ids)));
        loggedSweeps = clock;
      }
      step.add(new Piece.StepEnd(commits.lastKey()));
      step.finish(listed -> folder.update(stretch, it -> it.logged(head(), listed)));
    }
    unlogged.clear();
  }

  private void logStepOfANewRun() {
    log = new LogWriter(files);
    logStep();
  }

  private void copyTo(Path copy) throws IOException {
    try (Stream<Path> all = Files.walk(path)) {
      for (Path each : all.skip(1).toList()) {
        Files.copy(each, copy.resolve(path.relativize(each)));
      }
    }
  }

  private void moveTo(Path copy) {
    folder.close();
    files = BackupFiles.in(copy);
    folder = BackupFolder.open(files, 1, 1, _ -> {});
  }

  private void missTheLog() {
    unlogged.clear();
    loggedSweeps = clock;
    folder.beginCatchingUp(head());
  }

  /** Does every scan that waits. Each misses the versions that have been replaced meanwhile. */
  private void scan() {
    for (Stretch stretch : folder.catalog().toScan()) {
      List<BulkCalls.Version> versions =
          primary.values().stream()
              .filter(
                  it ->
                      stretch.pass().after() < it.version()
                          && it.version() <= stretch.start().tid())
              .toList();
      new ScanWriter(files, stretch, 0, new PositionsSeen())
          .add(new Piece.Versions(versions, new IdSet(), -1));
      long wholeFrom = commits.lastKey();
      PartWriter file = new PartWriter(files, stretch.reclaimedFolder(1));
      sweeps.values().forEach(ids -> file.add(new Piece.Reclaimed(wholeFrom, ids)));
      file.publish();
      var done = new Stretch.Scan(List.of(), ++clock, 1, 1, 0);
      folder.update(stretch, it -> it.scanned(wholeFrom, 1, done));
    }
  }

  private Stretch last() {
    return folder.catalog().stretches().getLast();
  }

  private Stretch.Head head() {
    long gone = sweeps.headMap(loggedSweeps, true).values().stream().mapToLong(IdSet::size).sum();
    return new Stretch.Head(commits.lastKey(), new BackupCalls.Place(clock, gone), nextId, 0);
  }

  private void load(OptionalLong at) {
    BackedUpState state = BackedUpState.of(files, folder.catalog(), at);
    BackedUpState.Found found =
        state.read(
            items -> items.forEach(it -> standby.put(it.id(), StepReplay.replayed(it, false))));
    found.reclaimed().forEachBatch(1_000, reclaimed::addAll);
    progress = BackupReplay.start(state, found.swept().get(), standby.size());
    compareIfWhole();
  }

  private void follow() {
    for (int oneIn = killedOneIn; ; oneIn = (int) Math.min(Integer.MAX_VALUE, oneIn + 2L)) {
      int chance = oneIn;
      var writer =
          new StandbyWriter(call -> answer(call, chance), new Followed(1, 0, progress), _ -> {});
      try {
        new BackupReplay(files, writer, _ -> ReclaimedSet.of(reclaimed), _ -> {})
            .catchUpWith(folder.catalog());
        return;
      } catch (Killed _) {
        // The next one goes on.
      }
    }
  }

  private StandbyCalls.Answer answer(Request<StandbyCalls.Answer> call, int oneIn) {
    if (call instanceof StandbyCalls.Step(Followed next, Replayed objects, IdSet ids)) {
      assertThat(objects.bytes()).isLessThanOrEqualTo(StandbyWriter.RECORD_BYTES);
      var commit = new Commit(new RequestKey(0, 0, 0), Replayed.asWrites(objects.versions()));
      assertThat(CommitMemory.Size.of(commit).weight())
          .isLessThanOrEqualTo(StandbyWriter.RECORD_BYTES);
      if (isHeld && !ids.isEmpty()) {
        throw new StandbyWriter.Dismissed("held");
      }
      roomBytes -= objects.bytes();
      if (roomBytes < 0) {
        throw new StandbyWriter.Dismissed("full");
      }
      for (Replayed.Version version : objects.versions()) {
        assertThat(reclaimed.contains(version.id())).as("written when reclaimed").isFalse();
        standby.put(version.id(), version);
      }
      assertThat(ids.intersects(reclaimed)).as("reclaimed twice").isFalse();
      ids.forEach(id -> assertThat(primary).doesNotContainKey(id));
      ids.forEach(standby::remove);
      reclaimed.addAll(ids);
      assertThat(next.standby().place().through())
          .isGreaterThanOrEqualTo(progress.place().through());
      progress = next.standby();
      steps.add(progress);
      compareIfWhole();
      if (random.nextInt(oneIn) == 0) {
        throw new Killed();
      }
    }
    return new StandbyCalls.Done(0);
  }

  private void compareIfWhole() {
    if (!progress.place().isWhole()) {
      stepsNotWhole++;
      return;
    }
    IdSet swept = new IdSet();
    sweeps.headMap(progress.place().swept(), true).values().forEach(swept::addAll);
    assertThat(reclaimed).isEqualTo(swept);
    Map<Long, BulkCalls.Version> wanted = new HashMap<>(commits.get(progress.place().through()));
    swept.forEach(wanted::remove);
    assertThat(standby.keySet()).isEqualTo(wanted.keySet());
    wanted.forEach(
        (id, version) -> {
          Replayed.Version own = standby.get(id);
          assertThat(
                  own.original() == version.version()
                      && Arrays.equals(own.refs(), version.item().refs())
                      && Arrays.equals(own.body(), version.item().body()))
              .as("object %d at %s", id, progress.place())
              .isTrue();
        });
  }
}
