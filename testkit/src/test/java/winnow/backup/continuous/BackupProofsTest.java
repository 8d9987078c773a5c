package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.backup.DirectClient;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanWriter;
import winnow.backup.folder.Selection;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.StretchFiles;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.Storage;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.PositionsSeen;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Safeguards;
import winnow.platform.Folders;
import winnow.store.BulkCalls;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.v1.CommitRequest;
import winnow.v1.StoredObject;

/** A backup doubts its clock, its files and its positions. Each test begins with one base. */
class BackupProofsTest {
  @TempDir static Path scratch;

  private static TestCluster live;
  private static DirectClient visit;

  @TempDir Path path;

  private final List<String> notes = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void start() {
    live = TestCluster.throwaway(scratch, TestCluster.smallest());
    visit = live.visit();
  }

  @AfterAll
  static void stop() {
    visit.close();
    live.close();
  }

  @BeforeEach
  void takeABase() {
    commit();
    runOnce(Backup.Retention.STANDARD);
    notes.clear();
  }

  @Test
  void aTimeOfDayThatJumpsDeletesNothing() {
    long first = catalog().coverage().getFirst().from();
    commit();
    runOnce(new Backup.Retention(Duration.ofDays(7), Duration.ZERO));
    // To the backup, this is the same as a clock that is now eight days ahead.
    long earlier = System.currentTimeMillis() - Duration.ofDays(8).toMillis();
    withFolder(
        folder ->
            folder.update(
                catalog().stretches().get(1),
                it -> it.scanned(it.wholeFrom(), earlier, it.scan())));

    runOnce(Backup.Retention.STANDARD);

    assertThat(restore(OptionalLong.of(first)).tid()).isEqualTo(first);
  }

  @Test
  void oneRunFinishesTheBaseThatIsDueAndDeletesWhatHasExpired() {
    Path oldest = path.resolve(catalog().stretches().getFirst().folder());
    commit();

    runOnce(new Backup.Retention(Duration.ZERO, Duration.ZERO));

    assertThat(oldest).doesNotExist();
    assertThat(restore(OptionalLong.empty()).tid()).isEqualTo(newest().lastCommit());
  }

  @Test
  void aMissingFileIsNamedAndANewBaseIsTaken() throws IOException {
    Path file = path.resolve(catalog().stretches().getFirst().objectsFile(0));
    Files.delete(file);
    long tid = commit();

    runOnce(Backup.Retention.STANDARD);

    assertThat(notes).anyMatch(note -> note.startsWith(file + " is missing"));
    assertThat(restore(OptionalLong.of(tid)).tid()).isEqualTo(tid);
  }

  @Test
  void aRunningBackupWhoseNewestLogFileIsRemovedTakesANewBase() throws IOException {
    try (Backup backup = new Backup(visit, path, Backup.Retention.STANDARD, notes::add)) {
      commit();
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
      Path file = path.resolve(catalog().stretches().getLast().logFile(0) + "/000000");
      Files.delete(file);
      long tid = commit();

      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
      assertThat(notes).anyMatch(note -> note.startsWith(file + " is missing"));
      assertThat(restore(OptionalLong.empty()).tid()).isEqualTo(tid);
    }
  }

  @Test
  void oneRunFindsAFlippedBitAndTakesANewBase() throws IOException {
    Path file = flipABit(firstPartOfTheFirstBase());

    runOnce(Backup.Retention.STANDARD);

    assertThat(notes).anyMatch(note -> note.startsWith(file + " is damaged"));
    assertThat(restore(OptionalLong.empty()).tid()).isEqualTo(newest().lastCommit());
  }

  @Test
  void aRunningBackupFindsAFlippedBitInItsLogAndTakesANewBase() throws Exception {
    try (Backup backup = new Backup(visit, path, Backup.Retention.STANDARD, notes::add)) {
      long tid = commit();
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
      Path file = flipABit(catalog().stretches().getLast().logFile(0) + "/000000");

      for (int i = 0; i < 600 && backup.catalog().stretches().size() == 1; i++) {
        Thread.sleep(100);
      }

      assertThat(notes).anyMatch(note -> note.startsWith(file + " is damaged"));
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
      assertThat(restore(OptionalLong.empty()).tid()).isEqualTo(tid);
    }
  }

  @Test
  void damageInAnOlderBaseTakesOnlyItsTidsFromTheCoverage() throws IOException {
    long first = catalog().coverage().getFirst().from();
    long tid = commit();
    runOnce(new Backup.Retention(Duration.ofDays(7), Duration.ZERO));
    flipABit(firstPartOfTheFirstBase());

    runOnce(Backup.Retention.STANDARD);

    assertThat(catalog().coverage()).noneMatch(it -> it.has(first)).anyMatch(it -> it.has(tid));
    assertThat(catalog().stretches()).map(Stretch::damaged).containsExactly(true, false);
  }

  private String firstPartOfTheFirstBase() {
    return catalog().stretches().getFirst().objectsFile(0).replace("index", "0".repeat(16));
  }

  /** In a part, of which an inspection sees only the length. */
  private Path flipABit(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(path.resolve(name));
    bytes[bytes.length - 1] ^= 1;
    return Files.write(path.resolve(name), bytes);
  }

  @Test
  void aFolderThatWasMovedTakesBackWhatItReportedFromItsOldPlace(@TempDir Path elsewhere)
      throws IOException {
    Path moved = elsewhere.resolve("moved");
    String file = catalog().stretches().getFirst().objectsFile(0);
    Files.move(path, moved);
    Files.delete(moved.resolve(file));

    assertTheStatusGoesBackWithoutAStore(moved);
  }

  @Test
  void damageIsReportedAlthoughTheLogCannotGoOn() throws IOException {
    Files.delete(path.resolve(catalog().stretches().getFirst().objectsFile(0)));
    commit();

    assertTheStatusGoesBackWithoutAStore(path);
  }

  /** The other tests' backups have reported lower TIDs. */
  private void assertTheStatusGoesBackWithoutAStore(Path folder) {
    long reported = live.client().status().getBackupTid();
    live.local().kill("store-1");
    try (var _ = new Backup(visit, folder, Backup.Retention.STANDARD, notes::add)) {
      try {
        Time.await(
            Duration.ofMinutes(1),
            () -> "the status still names TID " + reported,
            () -> live.client().status().getBackupTid() < reported);
      } finally {
        live.local().start("store-1");
      }
    }
  }

  @Test
  void aWideListIsInALogFileOnceAndRestoresAtEveryTid() {
    WinnowClient client = live.client();
    List<Long> zeros = Collections.nCopies(50_000, 0L);
    long wide = client.transact(tx -> tx.create(zeros, ByteString.EMPTY)).value();
    client.update(tx -> tx.link(0, wide));
    List<Long> targets = client.read(0).getRefsList();
    Map<Long, StoredObject> states = new TreeMap<>();
    Random random = new Random(1);
    try (Backup backup = new Backup(visit, path, Backup.Retention.STANDARD, notes::add)) {
      for (int i = 0; i < 45; i++) {
        long target = targets.get(random.nextInt(2));
        StoredObject before = client.read(wide);
        CommitRequest.Builder commit = CommitRequest.newBuilder();
        switch (i == 20 ? 0 : random.nextInt(3)) {
          case 1 -> commit.addEditsBuilder().setId(wide).addAdd(target);
          case 2 -> commit.addEditsBuilder().setId(wide).addDrop(target);
          default ->
              commit
                  .addWritesBuilder()
                  .setId(wide)
                  .setVersion(before.getVersion())
                  .addAllRefs(before.getRefsList())
                  .addRefs(target)
                  .setData(i == 20 ? ByteString.copyFromUtf8("renamed") : before.getData());
        }
        states.put(client.commit(commit.build()), client.read(wide));
        if (i % 2 == 0) {
          assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
        }
      }
    }

    states.forEach(
        (tid, expected) -> {
          List<BulkCalls.Item> items = new CopyOnWriteArrayList<>();
          restore(OptionalLong.of(tid)).read(items::addAll);
          var item = items.stream().filter(it -> it.id() == wide).findAny().orElseThrow();
          assertThat(item.refs()).isEqualTo(Longs.toArray(expected.getRefsList()));
          assertThat(item.body()).isEqualTo(expected.getData().toByteArray());
        });
    // It is whole at first, with the new body, and where a write repeats a reference.
    List<BulkCalls.Version> whole = new ArrayList<>();
    new StretchFiles(files(), catalog().stretches().getLast(), catalog().partitions())
        .log(0)
        .read(
            Selection.ALL,
            piece -> piece.forEachPage(_ -> false, page -> whole.addAll(page.versions())));
    assertThat(whole.stream().filter(it -> it.item().id() == wide).count()).isBetween(1L, 15L);
  }

  @Test
  void aDamagedCatalogIsNamedAndItsCopyTakesItsPlace() throws IOException {
    Path contents = path.resolve("contents");
    Files.writeString(contents.resolve(Folders.list(contents).getFirst()), "damaged");
    assertThat(restore(OptionalLong.empty()).notes()).singleElement().asString().contains("copy");

    runOnce(Backup.Retention.STANDARD);

    assertThat(restore(OptionalLong.empty()).notes()).isEmpty();
  }

  @Test
  void commitsThatWereFetchedFromALostHistoryDoNotJoinTheLog() {
    Stretch before = catalog().stretches().getLast();
    commit();
    LedgerCalls.Newest now = newest();
    var lost =
        new LedgerCalls.Newest(
            now.position(),
            now.lastCommit(),
            now.oldestSnapshot(),
            now.nextId(),
            0,
            0,
            false,
            0,
            now.term() + 1,
            now.idOnTheLine());

    withFolder(folder -> new LogTaker(visit, folder, notes::add).step(lost));

    assertThat(catalog().stretches().getFirst()).isEqualTo(before);
    assertThat(catalog().stretches().getLast().start().after()).isZero();
    assertThat(notes).singleElement().asString().contains("recovered to an earlier state");
  }

  @Test
  void aScanThatOnceReadALostHistoryIsNeverDone() {
    var lost = new Position(newest().position(), newest().term() + 1);
    withFolder(
        folder -> {
          folder.beginBase();
          folder.update(catalog().stretches().getLast(), it -> it.scanning(List.of(lost)));
          ScanTaker scans = new ScanTaker(visit, folder, ReadLimit.NONE, notes::add, () -> {});
          assertThatThrownBy(() -> scans.take(catalog().stretches().getLast()))
              .hasMessageContaining("history changed");
        });

    runOnce(Backup.Retention.STANDARD);

    assertThat(catalog().stretches()).map(Stretch::isScanned).containsExactly(true, false, true);
  }

  @Test
  void aBaseKeepsWhatAnAssistantCopied() throws IOException {
    long tid = commit();
    runOnce(Backup.Retention.STANDARD);
    withFolder(BackupFolder::beginBase);
    Stretch base = catalog().stretches().getLast();

    new Assistant(visit, files(), ReadLimit.NONE, notes::add).copyWhatIsLeft();
    var copiedAt = Files.getLastModifiedTime(path.resolve(base.objectsFile(1)));
    runOnce(new Backup.Retention(Duration.ZERO, Duration.ofDays(1)));

    assertThat(catalog().stretches()).map(Stretch::start).containsExactly(base.start());
    assertThat(Files.getLastModifiedTime(path.resolve(base.objectsFile(1)))).isEqualTo(copiedAt);
    assertThat(restore(OptionalLong.empty()).tid()).isGreaterThanOrEqualTo(tid);
    assertThat(restore(OptionalLong.empty()).objects())
        .isEqualTo(1 + live.client().read(0).getRefsCount());
  }

  @Test
  void aScanDoesNotCountIfAnAssistantReadALostHistory() {
    PositionsSeen lost = new PositionsSeen();
    lost.add(new Position(newest().position(), newest().term() + 1));
    withFolder(BackupFolder::beginBase);
    Stretch base = catalog().stretches().getLast();
    new ScanWriter(files(), base, 0, lost).add(new Piece.Versions(List.of(), new IdSet(), -1));

    assertThatThrownBy(
            () ->
                withFolder(
                    folder ->
                        new ScanTaker(visit, folder, ReadLimit.NONE, notes::add, () -> {})
                            .take(base)))
        .hasMessageContaining("history changed");

    runOnce(Backup.Retention.STANDARD);
    assertThat(catalog().stretches()).map(Stretch::isScanned).containsExactly(true, false, true);
  }

  @Test
  void aScanThatCannotGoOnFromItsFilesGivesWayToANewBase() throws IOException {
    withFolder(BackupFolder::beginBase);
    Stretch base = catalog().stretches().getLast();
    new Assistant(visit, files(), ReadLimit.NONE, notes::add).copyWhatIsLeft();
    Path file = flipABit(base.objectsFile(0));

    runOnce(Backup.Retention.STANDARD);

    assertThat(notes).anyMatch(note -> note.startsWith(file + " is damaged"));
    assertThat(catalog().stretches()).map(Stretch::isScanned).containsExactly(true, false, true);
  }

  @Test
  void aStepOfTheLogIsBoundedInBytes() {
    long id = live.client().transact(tx -> tx.create(List.of(), ByteString.EMPTY)).value();
    runOnce(Backup.Retention.STANDARD);
    Random random = new Random(1);
    for (int i = 0; i < 20; i++) {
      byte[] body = new byte[1 << 20];
      random.nextBytes(body);
      live.client().update(tx -> tx.write(id, List.of(), ByteString.copyFrom(body)));
    }
    long last = commit();

    withFolder(
        folder -> {
          var log = new LogTaker(visit, folder, notes::add, new StepSize(3 << 20));
          for (boolean done = false; !done; ) {
            long before = loggedBytes(folder);
            done = log.step(newest());
            assertThat(loggedBytes(folder) - before).isLessThan(10 << 20);
          }
          assertThat(loggedBytes(folder)).isBetween(20L << 20, 21L << 20);
        });

    assertThat(restore(OptionalLong.empty()).tid()).isEqualTo(last);
  }

  private static long loggedBytes(BackupFolder folder) {
    return folder.catalog().stretches().getLast().log().stream()
        .mapToLong(it -> it.durable().bytes())
        .sum();
  }

  /** The disk does not look full, since the part that failed gives its room back. */
  @Test
  void aPartThatDoesNotFitWaitsForWhatExpires() {
    Path oldest = path.resolve(catalog().stretches().getFirst().folder());
    commit();
    runOnce(new Backup.Retention(Duration.ofDays(7), Duration.ZERO));
    long tid = commit();
    CountDownLatch refused = new CountDownLatch(1);
    // Reading a base back takes longer than the first write does.
    BackupFiles disk =
        onADisk(
            () -> Uninterruptibles.awaitUninterruptibly(refused),
            () -> {
              boolean isFull = Folders.exists(oldest);
              refused.countDown();
              return isFull;
            });

    try (Backup backup =
        new Backup(
            visit,
            disk,
            new Backup.Retention(Duration.ZERO, Duration.ofDays(1)),
            ReadLimit.NONE,
            notes::add)) {
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
    }

    assertThat(oldest).doesNotExist();
    assertThat(restore(OptionalLong.empty()).tid()).isGreaterThanOrEqualTo(tid);
  }

  @Test
  void oneRunNamesAFullDiskThatEndsItWhileItScrubs() {
    AtomicReference<Runnable> duringTheScrub = new AtomicReference<>(() -> {});
    AtomicBoolean isFull = new AtomicBoolean();
    BackupFiles disk = onADisk(() -> duringTheScrub.get().run(), isFull::get);

    try (Backup backup =
        new Backup(visit, disk, Backup.Retention.STANDARD, ReadLimit.NONE, notes::add)) {
      duringTheScrub.set(
          () -> {
            isFull.set(true);
            commit();
            assertThatThrownBy(backup::awaitEnd).isInstanceOf(BadFile.class);
          });

      assertThatThrownBy(backup::finishOneRun).hasMessageContaining("No space left");
    }
  }

  /** {@code isFull} is asked before each part of the log is written. */
  private BackupFiles onADisk(Runnable beforeReadingBack, BooleanSupplier isFull) {
    Storage folder = files().storage();
    InvocationHandler disk =
        (_, call, arguments) -> {
          if (call.getName().equals("dropFromCache")) {
            beforeReadingBack.run();
          } else if (call.getName().equals("create")
              && arguments[0] instanceof String name
              && name.contains("/log/")
              && isFull.getAsBoolean()) {
            throw new BadFile(folder, name, "cannot be used: No space left on device");
          }
          return call.invoke(folder, arguments);
        };
    return new BackupFiles(Reflection.newProxy(Storage.class, disk), Optional.empty());
  }

  @Test
  void aBaseIsDoneWithoutAnAssistantThatHangs() {
    withFolder(folder -> new LogTaker(visit, folder, notes::add).beginAnew());

    Stretch base = catalog().stretches().getLast();
    assertThat(new ScanWriter(files(), base, 0, new PositionsSeen()).claim()).isTrue();

    try (Backup backup = new Backup(visit, path, Backup.Retention.STANDARD, notes::add)) {
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/backup-tid-stood-after-damage.md",
      withExceptions = AssertionError.class)
  void theStatusDoesNotVouchForAStoppedBackupThatHasLostAFile() throws IOException {
    Files.delete(path.resolve(catalog().stretches().getFirst().objectsFile(0)));

    assertThat(live.client().status().getBackupTid()).isLessThan(newest().lastCommit());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/backup-stopped-at-a-buckets-ordinary-faults.md",
      withExceptions = AssertionError.class)
  void theStatusShowsAnExpiredFileThatCannotBeDeleted() {
    Storage folder = files().storage();
    String oldest = catalog().stretches().getFirst().folder();
    Storage locked =
        Reflection.newProxy(
            Storage.class,
            (_, method, arguments) -> {
              if (method.getName().equals("deleteFolder") && arguments[0].equals(oldest)) {
                throw new BadFile(folder, oldest, "cannot be deleted");
              }
              try {
                return method.invoke(folder, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    commit();

    var nothing = new Backup.Retention(Duration.ZERO, Duration.ZERO);
    var files = new BackupFiles(locked, Optional.empty());
    try (Backup backup = new Backup(visit, files, nothing, ReadLimit.NONE, notes::add)) {
      backup.finishOneRun();
      throw new IllegalStateException("the backup has not met the locked file");
    } catch (BadFile _) {
      assertThat(live.client().status().toString()).contains("cannot be deleted");
    }
  }

  @Test
  void aWindowThatIsLengthenedJustAfterItWasReadIsNotTakenForUnchanged() {
    AtomicLong changedAt = new AtomicLong();

    DatedSafeguards dated =
        DatedSafeguards.read(
            () -> newest(),
            () -> {
              Safeguards before = visit.askLedger(new Safeguards.Get());
              live.client().operator().setGrace(Duration.ofMillis(before.graceMs() + 1_000));
              changedAt.set(commit());
              return before;
            });

    assertThat(dated.end().lastCommit()).isLessThan(changedAt.get());
  }

  private void runOnce(Backup.Retention retention) {
    try (Backup backup = new Backup(visit, path, retention, notes::add)) {
      backup.finishOneRun();
    }
  }

  private void withFolder(Consumer<BackupFolder> action) {
    try (BackupFolder folder =
        BackupFolder.open(files(), catalog().founded(), catalog().partitions(), notes::add)) {
      action.accept(folder);
    }
  }

  private BackupFiles files() {
    return BackupFiles.in(path);
  }

  private Catalog catalog() {
    return Catalog.read(path);
  }

  private Restore restore(OptionalLong at) {
    return new Restore(path, at, (_, _, _) -> {});
  }

  private static LedgerCalls.Newest newest() {
    return visit.askLedger(new LedgerCalls.GetNewest());
  }

  private static long commit() {
    return live.client().update(tx -> tx.link(0, tx.create(List.of(), ByteString.EMPTY)));
  }
}
