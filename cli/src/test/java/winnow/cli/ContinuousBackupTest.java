package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.backup.DirectClient;
import winnow.backup.Progress;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.EarlierCopies;
import winnow.backup.continuous.Restore;
import winnow.backup.continuous.Subtree;
import winnow.backup.continuous.SubtreeRestore;
import winnow.backup.folder.Catalog;
import winnow.cli.SharedCluster.Output;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.testkit.JavaProcess;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.transfer.CopyMark;
import winnow.transfer.TransferFailure;
import winnow.v1.CommitRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.StoredObject.State;

/** The commands backup, restore and restore-subtree, on real processes with a window of 2 s. */
class ContinuousBackupTest {
  private static final Duration GRACE = Duration.ofSeconds(2);

  /** No backup falls so far behind. */
  private static final Duration LONG_GRACE = Duration.ofMinutes(10);

  @TempDir Path scratch;

  private Path folder;
  private TestCluster live;
  private WinnowClient client;

  /** A backup that must miss no commit. The window is long while there is one. */
  private Optional<Backup> following = Optional.empty();

  @BeforeEach
  void start() {
    folder = scratch.resolve("backup");
    live = TestCluster.throwaway(scratch, TestCluster.smallest().grace(GRACE));
    client = live.client();
  }

  @AfterEach
  void stop() {
    live.close();
  }

  @Test
  void editsOfAWideListCostTheLogLittleAndRestoreAtEachTid() throws IOException {
    client.operator().setGrace(LONG_GRACE);
    long wide = child(0, "folder");
    client.update(tx -> tx.write(wide, Collections.nCopies(20_000, 0L), text("folder")));
    assertThat(backUpOnce().err()).isEmpty();
    List<Long> children = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      children.add(child(wide, "document"));
    }
    long middle = client.update(tx -> tx.unlink(wide, children.get(3)));
    var then = client.read(wide);
    client.update(tx -> tx.unlink(wide, 0));
    child(wide, "last");
    assertThat(backUpOnce().err()).isEmpty();

    long logBytes = 0;
    for (Path file : filesIn(folder)) {
      logBytes += file.getFileName().toString().startsWith("log") ? Files.size(file) : 0;
    }
    assertThat(logBytes).isBetween(1L, 60_000L);
    try (TestCluster earlier = restored("--at", middle)) {
      assertThat(earlier.client().read(wide).getRefsList()).isEqualTo(then.getRefsList());
    }
    try (TestCluster now = restored()) {
      assertThat(now.client().read(wide).getRefsList())
          .hasSize(40)
          .isEqualTo(client.read(wide).getRefsList());
      assertThat(now.client().read(wide).getData()).isEqualTo(text("folder"));
    }
  }

  @Test
  void aBackupThatWasKilledAndFellBehindRestoresWhatItSaysItCovers() throws Exception {
    long kept = child(0, "first");
    long doomed = child(0, "doomed");
    client.operator().setGrace(LONG_GRACE);
    Process killed = startBackup();
    long early;
    try {
      awaitBackedUp();
      assertThat(backUpOnce().err()).contains("in use by another backup");
      early = rewrite(kept, "second");
      rewrite(kept, "third");
      awaitBackedUp();
    } finally {
      killed.destroyForcibly().waitFor();
    }
    client.operator().setGrace(GRACE);
    long missed = client.update(tx -> tx.unlink(0, doomed));
    rewrite(kept, "fourth");
    awaitReclaimed(doomed);
    Time.sleep(GRACE);
    assertThat(client.status().getBackupLagMs()).isGreaterThan(GRACE.toMillis() / 2);

    Process stopped = startBackup();
    long orphan;
    try {
      awaitBackedUp();
      client.operator().pause("keeps the orphan");
      orphan = client.transact(tx -> tx.create(List.of(kept), text("orphan"))).value();
    } finally {
      stopped.toHandle().destroy();
    }
    assertThat(stopped.waitFor()).isZero();
    assertThat(stopped.inputReader().lines()).anyMatch(line -> line.contains("are not covered"));
    assertThat(command("restore", "--check", "--from", folder, "--at", missed).err())
        .contains("cannot restore TID " + missed, "it covers the TIDs");

    try (TestCluster then = restored("--at", early)) {
      assertThat(then.client().read(kept).getData()).isEqualTo(text("second"));
      assertThat(then.client().read(doomed).getData()).isEqualTo(text("doomed"));
      assertThat(then.client().read(orphan).getState()).isEqualTo(State.ABSENT);
      assertThat(then.client().newId()).isGreaterThan(client.allocate(1) + (1L << 40));
      assertThat(command("backup", "--once", "--dir", then.local().dir(), "--to", folder).err())
          .contains("another database");
    }
    try (TestCluster now = restored()) {
      assertThat(now.client().read(0).getRefsList()).containsExactly(kept);
      assertThat(now.client().read(kept).getData()).isEqualTo(text("fourth"));
      assertThat(now.client().read(doomed).getState()).isEqualTo(State.RECLAIMED);
      assertThat(now.client().read(orphan).getRefsList()).containsExactly(kept);
    }
  }

  @Test
  void everyDamagedCutMissingOrForeignFileIsNamedAndTheClusterStaysNew() throws IOException {
    Path other = scratch.resolve("other");
    long id = child(0, "in the base");
    client.operator().setGrace(LONG_GRACE);
    try (DirectClient visit = live.visit();
        Backup one = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {});
        Backup two = new Backup(visit, other, Backup.Retention.STANDARD, _ -> {})) {
      catchUp(one, two);
      rewrite(id, "in the log");
      catchUp(one, two);
    }
    // With its copy, a damaged catalog does no harm.
    Files.delete(folder.resolve("catalog-copy"));
    Files.delete(other.resolve("catalog-copy"));
    List<Path> files = filesIn(folder);
    List<Path> foreign = filesIn(other);
    assertThat(files).anyMatch(file -> file.toString().endsWith("log-000000"));

    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      Object[] restore = {"restore", "--dir", fresh.local().dir(), "--from", folder};
      for (Path file : files) {
        byte[] sound = Files.readAllBytes(file);
        for (int i = 0; i < sound.length; i++) {
          int at = i;
          assertNamed(file, bytes -> Arrays.copyOf(bytes, at));
          assertNamed(file, bytes -> flipped(bytes, at));
        }
        if (!file.endsWith("catalog")) {
          byte[] others = Files.readAllBytes(foreign.get(files.indexOf(file)));
          assertNamed(file, _ -> others);
        }
        Files.delete(file);
        assertThat(command(restore).err()).contains(file + " is missing");
        Files.write(file, sound);
      }
      assertThat(command(restore).exitCode()).isZero();
      assertThat(fresh.client().read(id).getData()).isEqualTo(text("in the log"));
    }
  }

  @Test
  void aCheckCountsNoTidAsCoveredWhoseFilesAreUnsound() throws IOException {
    long id = child(0, "in the older base");
    long old = client.status().getTid();
    backUpOnce();
    rewrite(id, "in the newer base");
    var baseAtOnce = new Backup.Retention(Duration.ofDays(1), Duration.ZERO);
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, baseAtOnce, _ -> {})) {
      backup.finishOneRun();
    }
    assertThat(command("restore", "--check", "--from", folder).out()).contains("TIDs " + old);
    Path file = folder.resolve(Catalog.read(folder).stretches().getFirst().objectsFile(0));
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, flipped(sound, sound.length / 2));

    Output check = command("restore", "--check", "--from", folder);

    assertThat(check.exitCode()).isOne();
    assertThat(check.err())
        .contains(file + " ", "it covers the TIDs")
        .doesNotContain("TIDs " + old);
  }

  @Test
  void anInterruptedRestoreIsNotFinishedWithAnotherStateOfItsTid() {
    long doomed = reclaimedAfterTheLastCommit();
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest());
        DirectClient visit = fresh.visit()) {
      Path target = fresh.local().dir();
      long tid = interruptedRestore(visit).tid();

      Output other = command("restore", "--dir", target, "--from", folder, "--at", tid);
      assertThat(other.out()).contains("Loading 2 objects");
      assertThat(other.err()).contains("another import has begun");
      assertThat(command("restore", "--dir", target, "--from", folder).out())
          .contains("Restored 1 objects as of TID " + tid);
      assertThat(fresh.client().read(doomed).getState()).isEqualTo(State.RECLAIMED);
    }
  }

  @Test
  void anInterruptedRestoreIsFinishedWithoutWhatWentAfterItsTidAlthoughTheBackupHasGoneOn() {
    long doomed = reclaimedAfterTheLastCommit();
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest());
        DirectClient visit = fresh.visit()) {
      long tid = interruptedRestore(visit).tid();
      reclaimedAfterABackup();
      backUpOnce();

      assertThat(command("restore", "--dir", fresh.local().dir(), "--from", folder).out())
          .contains("Restored 1 objects as of TID " + tid);
      assertThat(fresh.client().read(doomed).getState()).isEqualTo(State.RECLAIMED);
    }
  }

  @Test
  void aMomentHasExactlyTheOrphansThatWereStillThere() {
    long doomed = reclaimedAfterTheLastCommit();
    long detached = client.status().getTid();
    client.operator().setGrace(LONG_GRACE);
    long next = rewrite(0, "later");
    backUpOnce();

    assertThat(stateAt(detached + 1).reclaimed()).isEqualTo(new IdSet());
    assertThat(stateAt(next - 1).reclaimed()).isEqualTo(IdSet.of(doomed));
  }

  @Test
  void aMomentGetsTheWindowAndTheSweepLimitThatItHad() {
    client.operator().setGrace(LONG_GRACE);
    command("sweep", "limit", 10, "--dir", dir());
    long moment = rewrite(0, "guarded");
    backUpOnce();
    command("sweep", "limit", 1_000, "--dir", dir());
    client.operator().setGrace(GRACE);
    rewrite(0, "unguarded");
    backUpOnce();

    try (TestCluster then = restored("--at", moment)) {
      assertThat(then.client().status().getGraceMs()).isEqualTo(LONG_GRACE.toMillis());
      assertThat(then.client().status().getSweepLimit()).isEqualTo(10);
    }
  }

  @Test
  void aSubtreeDoesNotComeFromTheHistoryThatARestoreLeftBehind() {
    client.operator().setGrace(LONG_GRACE);
    long id = child(0, "good");
    long good = client.status().getTid();
    backUpOnce();
    rewrite(id, "spoiled");
    backUpOnce();
    live.close();
    live = restored("--at", good);
    client = live.client();
    client.operator().setGrace(GRACE);
    command("resume", "--dir", dir());
    client.update(tx -> tx.unlink(0, id));
    awaitReclaimed(id);

    assertThat(restoreSubtree(id, "--restored-from-it").err()).contains("--at");
    assertThat(restoreSubtree(id, "--restored-from-it", "--at", good).exitCode()).isZero();
    assertThat(client.read(0).getRefsList())
        .map(copy -> client.read(copy).getData())
        .containsExactly(text("good"));
  }

  @Test
  void aSharedDocumentThatOutlivedTheTopDoesNotComeBackStale() {
    long top = child(0, "folder");
    long document = child(top, "draft");
    client.update(tx -> tx.link(0, document));
    reclaimWithAnEditBetween(top, document);

    assertThat(restoreSubtree(top).err()).contains("[" + document + "] were written after");
    assertThat(client.read(0).getRefsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDocumentAndItsSiteDoNotBothComeBackUnasked(boolean siteFirst) {
    long site = child(0, "site");
    long document = child(child(site, "folder"), "document");
    backUpOnce();
    client.update(tx -> tx.unlink(0, site));
    awaitReclaimed(document);
    restoreSubtree(siteFirst ? site : document);
    long copy = Iterables.getOnlyElement(client.read(0).getRefsList());

    Output second = restoreSubtree(siteFirst ? document : site);

    assertThat(client.read(0).getRefsList()).containsExactly(copy);
    assertThat(second.err()).contains("already has " + copy, "--again");
  }

  @Test
  void aSiblingWithTheMarkAndNoNeighboursIsNotTakenForACopy() {
    long top = child(0, "document");
    long sibling = new CopyMark(top).newId(count -> client.allocate((int) count));
    CommitRequest.Builder commit = CommitRequest.newBuilder();
    commit.addWritesBuilder().setId(sibling);
    commit.addEditsBuilder().setId(0).addAdd(sibling);
    client.commit(commit.build());
    backUpOnce();
    client.update(tx -> tx.unlink(0, top));
    awaitReclaimed(top);

    assertThat(restoreSubtree(top).out()).contains("Restored");
    assertThat(restoreSubtree(top).err())
        .contains("already refers to " + client.read(0).getRefs(1));
  }

  @Test
  void anInterruptedRestoreIsFinishedAtItsOwnTidAndAnotherDatabasesSubtreeIsRefused() {
    long id = child(0, "as it was");
    backUpOnce();
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest());
        DirectClient visit = fresh.visit()) {
      Path target = fresh.local().dir();
      Path second = scratch.resolve("second");
      assertThat(command("backup", "--once", "--dir", target, "--to", second).err()).isEmpty();
      Restore first = interruptedRestore(visit);
      assertThat(command("up", "--dir", target).err()).contains("until an import or a restore");
      rewrite(id, "newer");
      backUpOnce();

      assertThat(command("backup", "--once", "--dir", target, "--to", scratch.resolve("new")).err())
          .contains("an import");
      assertThat(command("restore", "--dir", target, "--from", folder).out())
          .contains("Restored 2 objects as of TID " + first.tid());
      assertThat(fresh.client().read(id).getData()).isEqualTo(text("as it was"));
      assertThat(command("backup", "--once", "--dir", target, "--to", second).out())
          .contains("was imported");
      assertThat(command("restore", "--check", "--from", second).out()).contains("for 2 objects");

      Object[] graft = {"restore-subtree", id, "--under", 0, "--from", folder, "--dir", target};
      assertThat(command(graft).err()).contains("another database");
      assertThat(command(ObjectArrays.concat(graft, "--restored-from-it")).err())
          .contains("has not been reclaimed");
    }
  }

  @Test
  void aLostBodyDoesNotStopTheBackupAndStaysLostInWhatIsRestored() throws IOException {
    String body = "damaged in its only copy";
    long lost = child(0, body);
    await("the store has written the body", () -> damage(body));
    // A later save shows that the first is complete, and a restart empties the store's memory.
    long later = child(0, "written later");
    await("the store has saved again", () -> damage("written later"));
    live.local().kill("store-1");
    live.local().start("store-1");

    String both = new TreeSet<>(List.of(lost, later)).toString();
    Output backup = backUpOnce();
    Output restore = command("restore", "--check", "--from", folder);

    assertThat(backup.out()).contains("The body of object " + lost + " is damaged");
    assertThat(backup.exitCode()).isZero();
    assertThat(restore.out()).contains("sound for 3 objects");
    assertThat(restore.err()).contains("stay lost", both);

    Path export = scratch.resolve("export");
    assertThat(command("export", "--dir", dir(), export).err()).contains(both);
    assertStaysLost(lost, "restore", "--from", folder);
    assertStaysLost(lost, "import", export);

    client.update(tx -> tx.unlink(0, lost));
    await("it is reclaimed", () -> client.status().getObjectsReclaimed() > 0);
    Object[] graft = {"restore-subtree", lost, "--under", 0, "--from", folder, "--dir", dir()};
    assertThat(command(graft).err()).contains("[" + lost + "]", "--lost-as-empty");
    assertThat(client.read(0).getRefsList()).hasSize(1);
    assertThat(command(ObjectArrays.concat(graft, "--lost-as-empty")).out()).contains("Restored");
  }

  @Test
  void newBasesLetOldFilesExpire() throws IOException {
    long id = child(0, "a secret");
    var retention = new Backup.Retention(Duration.ofSeconds(1), Duration.ofSeconds(1));
    long first;
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, retention, _ -> {})) {
      catchUp(backup);
      first = client.status().getTid();
      Path oldest = folder.resolve(backup.catalog().stretches().getFirst().folder());
      rewrite(id, "public");
      await("the first base is deleted", () -> !Files.exists(oldest));
    }

    assertThat(Catalog.read(folder).coverage().getFirst().from()).isGreaterThan(first);
    for (Path file : filesIn(folder)) {
      assertThat(ByteString.copyFrom(Files.readAllBytes(file)).toStringUtf8())
          .doesNotContain("a secret");
    }
    assertThat(command("restore", "--check", "--from", folder).out())
        .contains("sound for 2 objects");
  }

  @Test
  void aSubtreeOfSmallPagesComesBackOnNodesWithLittleMemory() {
    live.close();
    live = TestCluster.throwaway(scratch, TestCluster.smallest().grace(GRACE).memoryMib(256));
    client = live.client();
    long top = child(0, "folder");
    for (int i = 0; i < 4; i++) {
      client.update(
          tx -> {
            List<Long> pages =
                Stream.generate(() -> tx.create(List.of(), text("x".repeat(400))))
                    .limit(3_000)
                    .toList();
            tx.link(top, tx.create(pages, text("chapter")));
          });
    }
    backUpOnce();
    client.update(tx -> tx.unlink(0, top));
    await("all are reclaimed", () -> client.status().getObjectsReclaimed() == 12_005);

    assertThat(
            command("restore-subtree", top, "--under", 0, "--from", folder, "--dir", dir()).out())
        .contains("Restored 12,005 objects");
  }

  @Test
  void aReclaimedFolderWithCyclesComesBackUnderNewIdsAndKeepsWhatItShared() throws IOException {
    int size = 25_000;
    long shared = child(0, "shared");
    long top = client.allocate(size);
    CommitRequest.Builder commit = CommitRequest.newBuilder();
    commit
        .addWritesBuilder()
        .setId(top)
        .addAllRefs(LongStream.range(top + 1, top + size).boxed().toList());
    for (long id = top + 1; id < top + size; id++) {
      commit.addWritesBuilder().setId(id).addRefs(top).addRefs(shared).setData(text("was " + id));
    }
    commit
        .addWritesBuilder()
        .setId(0)
        .setVersion(client.read(0).getVersion())
        .addAllRefs(List.of(shared, top));
    client.commit(commit.build());
    Path map = scratch.resolve("map");
    Object[] restore = {
      "restore-subtree", top, "--under", shared, "--from", folder, "--map", map, "--dir", dir()
    };
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {})) {
      catchUp(backup);
      assertThat(command(restore).err()).contains("has not been reclaimed");
      client.update(tx -> tx.unlink(0, top));
      awaitReclaimed(top + size - 1);
      catchUp(backup);

      Files.writeString(Path.of(map + ".partial"), "left by a run that was interrupted");
      assertThat(command(restore).out()).contains("Restored 25,000 objects");
      assertThat(command(restore).err()).contains(map + " exists");

      // As after a run that was killed between its link and the renaming.
      Files.move(map, Path.of(map + "." + client.read(shared).getRefs(0) + ".partial"));
      assertThat(command(restore).out()).contains("An earlier run has restored");
    }

    Map<Long, Long> renamed =
        Files.readAllLines(map).stream()
            .map(line -> line.split(" ", 2))
            .collect(Collectors.toMap(ids -> Long.valueOf(ids[0]), ids -> Long.valueOf(ids[1])));
    assertThat(client.read(shared).getRefsList()).containsExactly(renamed.get(top));
    assertThat(client.read(renamed.get(top)).getRefsList())
        .isEqualTo(LongStream.range(top + 1, top + size).mapToObj(renamed::get).toList());
    StoredObject last = client.read(renamed.get(top + size - 1));
    assertThat(last.getRefsList()).containsExactly(renamed.get(top), shared);
    assertThat(last.getData()).isEqualTo(text("was " + (top + size - 1)));
    assertThat(client.read(top).getState()).isEqualTo(State.RECLAIMED);
    assertThat(client.status().getHoldsList()).isEmpty();
  }

  @Test
  void twoFoldersComeBackInOneCommitWithOneCopyOfWhatTheyShare() throws IOException {
    long news = child(0, "news");
    long sport = child(0, "sport");
    long shared = child(news, "shared");
    client.update(tx -> tx.link(sport, shared));
    whileBackingUp(
        () -> {
          client.update(tx -> tx.write(0, List.of(), text("")));
          awaitReclaimed(shared);
        });
    Path map = scratch.resolve("map");

    assertThat(restoreSubtree(sport, news, "--map", map).out())
        .contains("Restored 3 objects", "Not restored");

    List<Long> copies = client.read(0).getRefsList();
    assertThat(copies)
        .map(id -> client.read(id).getData().toStringUtf8())
        .containsExactly("sport", "news");
    assertThat(client.read(copies.get(0)).getRefsList())
        .hasSize(1)
        .isEqualTo(client.read(copies.get(1)).getRefsList());
    assertThat(Files.readAllLines(map)).hasSize(3);
    assertThat(restoreSubtree(news).err()).contains("already refers to " + copies.get(1));
  }

  @Test
  void aTopThatWasEditedAfterAnotherHadGoneDoesNotComeBackStale() {
    long early = child(0, "early");
    long late = child(0, "late");
    reclaimWithAnEditBetween(early, late);

    assertThat(restoreSubtree(early, late).err()).contains("[" + late + "] were written after");
    assertThat(client.read(0).getRefsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParentPointerDoesNotBringBackADeletedFolderUnasked(boolean documentWentFirst) {
    long old = child(0, "old folder");
    long wanted = child(old, "wanted");
    long secret = child(old, "private");
    long picture = child(wanted, "picture");
    client.update(
        tx -> {
          tx.link(wanted, old);
          tx.link(secret, old);
          tx.link(picture, wanted);
        });
    whileBackingUp(
        () -> {
          if (documentWentFirst) {
            client.update(tx -> tx.unlink(old, wanted));
          }
          client.update(tx -> tx.unlink(0, old));
          awaitReclaimed(secret);
          awaitReclaimed(wanted);
        });

    Output refused = restoreSubtree(wanted);
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.err()).contains("[" + old + "]", "--without", "--with-parents");
    assertThat(client.read(0).getRefsList()).isEmpty();

    assertThat(restoreSubtree(wanted, "--without", old).out()).contains("Restored 2 objects");
    assertThat(client.read(client.read(0).getRefs(0)).getRefsList()).hasSize(1);
    assertThat(restoreSubtree(wanted, "--with-parents", "--again").out())
        .contains("Restored 4 objects");
  }

  @Test
  void aDocumentThatWasMovedInIsNotTakenForAParent() {
    long top = child(0, "folder");
    long document = child(0, "document");
    whileBackingUp(
        () -> {
          client.update(
              tx -> {
                tx.unlink(0, document);
                tx.link(top, document);
                tx.link(document, top);
              });
          client.update(tx -> tx.unlink(0, top));
          awaitReclaimed(top);
        });

    assertThat(restoreSubtree(top).out()).contains("Restored 2 objects");
  }

  @Test
  void theDeclarationThatBodiesHoldIdsStopsNewIdsAndSurvivesEveryWayOut() {
    long top = reclaimedAfterABackup();
    client.declareBodiesHoldIds();
    assertThat(restoreSubtree(top).err()).contains("bodies hold ids");
    assertThat(command("relink", child(0, "a"), "--under", 0, "--dir", dir()).err())
        .contains("bodies hold ids");
    backUpOnce();
    Path lines = scratch.resolve("export.jsonl");
    Path binary = scratch.resolve("export.bin");
    command("export", "--dir", dir(), lines);
    command("export", "--dir", dir(), binary);
    Path noted = live.local().folder("store-1").resolve("data/bodies-hold-ids/true");
    await("the store has noted it", () -> Files.exists(noted));
    live.local().down();
    Path salvaged = scratch.resolve("salvaged.bin");
    command("salvage", salvaged, live.local().folder("store-1"));

    for (Object[] words :
        new Object[][] {
          {"restore", "--from", folder}, {"import", lines}, {"import", binary}, {"import", salvaged}
        }) {
      try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
        Object[] target = {"--dir", fresh.local().dir()};
        assertThat(command(ObjectArrays.concat(words, target, Object.class)).exitCode()).isZero();
        assertThat(fresh.client().status().getBodiesHoldIds()).as("after %s", words[1]).isTrue();
      }
    }
  }

  @Test
  void aSubtreeThatIsRestoredAgainWithoutAMapIsLinkedOnce() {
    long top = reclaimedAfterABackup();
    Object[] restore = {"restore-subtree", top, "--under", 0, "--from", folder, "--dir", dir()};
    command(restore);
    long copy = Iterables.getOnlyElement(client.read(0).getRefsList());

    rewrite(copy, "edited since");

    // As after a run that was killed just after its link.
    Output second = command(restore);

    assertThat(client.read(0).getRefsList()).containsExactly(copy);
    assertThat(second.err()).contains("already refers to " + copy);

    // As for a run that began before the first had linked.
    var subtree =
        new Subtree(client, folder, Catalog.read(folder), OptionalLong.empty(), new IdSet(), top);
    assertThatThrownBy(() -> new SubtreeRestore(client, subtree).linkUnder(0, false, () -> {}))
        .hasMessageContaining("already refers to " + copy);

    assertThat(command(ObjectArrays.concat(restore, "--again")).exitCode()).isZero();
    assertThat(client.read(0).getRefsList()).hasSize(2);
  }

  @Test
  void aCopyThatWasMovedToAnotherParentIsNotMadeAgainUnasked() {
    long archive = child(0, "archive");
    long top = reclaimedAfterABackup();
    restoreSubtree(top);
    long copy = client.read(0).getRefsList().getLast();
    client.update(
        tx -> {
          tx.unlink(0, copy);
          tx.link(archive, copy);
        });

    Output second = restoreSubtree(top);

    assertThat(client.read(0).getRefsList()).containsExactly(archive);
    assertThat(second.exitCode()).isOne();
    assertThat(second.err()).contains("already has " + copy, "--again");

    // As if the ids had jumped so far that the backup must say which of them exist.
    var subtree =
        new Subtree(client, folder, Catalog.read(folder), OptionalLong.empty(), new IdSet(), top);
    for (long taken = 0; taken <= CopyMark.PERIOD; taken += Api.MAX_IDS) {
      client.allocate(Api.MAX_IDS);
    }
    EarlierCopies copies = new EarlierCopies(client);
    assertThatThrownBy(() -> copies.requireNoneReachable(subtree, 1))
        .hasMessageContaining("jumped too far");

    CommitRequest.Builder afterTheJump = CommitRequest.newBuilder();
    afterTheJump.addWritesBuilder().setId(client.allocate(1));
    client.operator().pause("keeps the newest object");
    client.commit(afterTheJump.build());
    backUpOnce();
    OptionalLong at = OptionalLong.of(subtree.tid());
    var fromNewer = new Subtree(client, folder, Catalog.read(folder), at, new IdSet(), top);
    assertThatThrownBy(() -> copies.requireNoneReachable(fromNewer, 1))
        .hasMessageContaining("already has " + copy);
  }

  @Test
  void aRunLeavesTheDraftOfAnotherRunsMapAlone() throws IOException {
    long top = reclaimedAfterABackup();
    Path map = scratch.resolve("map");
    Object[] restore = {
      "restore-subtree", top, "--under", 0, "--from", folder, "--map", map, "--dir", dir()
    };
    command(restore);
    long copy = Iterables.getOnlyElement(client.read(0).getRefsList());
    // As for two runs that have drafted their maps, and whose links are still on the way.
    client.operator().pause("keeps the copy");
    client.update(tx -> tx.unlink(0, copy));
    Files.move(map, Path.of(map + "." + copy + ".partial"));
    Path other = Files.writeString(Path.of(map + ".partial"), top + " " + (copy + 1) + "\n");
    command(restore);
    assertThat(other).hasContent(top + " " + (copy + 1));

    Files.delete(map);
    client.update(tx -> tx.write(0, List.of(copy), text("")));

    assertThat(command(restore).out()).contains("An earlier run has restored");
    assertThat(map).hasContent(top + " " + copy);
  }

  @Test
  void aChildThatHasTheMarkByChanceIsNotTakenForACopy() {
    long top = reclaimedAfterABackup();
    Object[] restore = {"restore-subtree", top, "--under", 0, "--from", folder, "--dir", dir()};
    command(restore);
    long lookalike = Iterables.getOnlyElement(client.read(0).getRefsList()) + (1 << 24);
    while (client.allocate(Api.MAX_IDS) <= lookalike) {
      // Only ids that have been handed out can be used.
    }
    CommitRequest.Builder commit = CommitRequest.newBuilder();
    commit.addWritesBuilder().setId(lookalike);
    commit.addWritesBuilder().setId(lookalike + 1);
    commit
        .addWritesBuilder()
        .setId(0)
        .setVersion(client.read(0).getVersion())
        .addAllRefs(List.of(lookalike, lookalike + 1));
    client.commit(commit.build());

    assertThat(command(restore).out()).contains("Restored");
  }

  @Test
  void aSubtreeIsLinkedUnderAParentThatIsSavedBetweenAnyTwoCalls() throws IOException {
    long top = reclaimedAfterABackup();
    long parent = child(0, "busy");
    var subtree =
        new Subtree(client, folder, Catalog.read(folder), OptionalLong.empty(), new IdSet(), top);
    try (var editor = new Interloper(live.access().gateways().getFirst());
        WinnowClient behind =
            WinnowClient.builder(List.of(editor.url()), live.access().token())
                .timeout(Duration.ofMinutes(1))
                .connect()) {
      SubtreeRestore graft = new SubtreeRestore(behind, subtree);

      graft.linkUnder(parent, false, () -> editor.beforeEachMessage(() -> rewrite(parent, "new")));

      assertThat(client.read(parent).getRefsList()).containsExactly(graft.newId(top));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/subtree-brought-back-its-parent.md",
      withExceptions = AssertionError.class)
  void aParentThatDroppedTheTopBeforeTheBaseDoesNotComeBackUnasked() {
    long old = child(0, "old folder");
    long wanted = child(old, "wanted");
    client.update(
        tx -> {
          tx.link(wanted, old);
          tx.link(0, wanted);
          tx.unlink(old, wanted);
        });
    backUpOnce();
    client.update(tx -> tx.write(0, List.of(), text("")));
    awaitReclaimed(old);

    assertThat(restoreSubtree(wanted).err()).contains("--with-parents");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/subtree-missed-a-moved-copy.md",
      withExceptions = AssertionError.class)
  void ofTwoRunsAtOnceUnderDifferentParentsOnlyOneLinks() {
    long archive = child(0, "archive");
    long top = reclaimedAfterABackup();
    var checked =
        new Subtree(client, folder, Catalog.read(folder), OptionalLong.empty(), new IdSet(), top);
    Runnable otherRun = () -> restoreSubtree(top);

    assertThatThrownBy(
            () -> new SubtreeRestore(client, checked).linkUnder(archive, false, otherRun))
        .hasMessageContaining("--again");
  }

  @Test
  void aRetiredBackupCanBeTakenOutOfTheStatus() {
    backUpOnce();
    child(0, "later");
    assertThat(client.status().getBackupLagMs()).isPositive();

    assertThat(command("forget-backups", "--dir", dir()).exitCode()).isZero();

    assertThat(client.status().getBackupLagMs()).isZero();
  }

  private Output restoreSubtree(Object... words) {
    Object[] common = {"restore-subtree", "--under", 0, "--from", folder, "--dir", dir()};
    return command(ObjectArrays.concat(common, words, Object.class));
  }

  private void whileBackingUp(Runnable work) {
    client.operator().setGrace(LONG_GRACE);
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {})) {
      catchUp(backup);
      following = Optional.of(backup);
      work.run();
      following = Optional.empty();
      catchUp(backup);
    }
    client.operator().setGrace(GRACE);
  }

  private long reclaimedAfterTheLastCommit() {
    long doomed = child(0, "doomed");
    client.operator().setGrace(LONG_GRACE);
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {})) {
      catchUp(backup);
      client.update(tx -> tx.unlink(0, doomed));
      catchUp(backup);
      client.operator().setGrace(GRACE);
      await(
          "the backup has seen it reclaimed",
          () -> {
            catchUp(backup);
            return new Restore(folder, OptionalLong.empty(), (_, _, _) -> {}).objects() == 1;
          });
    }
    return doomed;
  }

  private Restore stateAt(long tid) {
    return new Restore(folder, OptionalLong.of(tid), (_, _, _) -> {});
  }

  private void reclaimWithAnEditBetween(long early, long late) {
    whileBackingUp(
        () -> {
          client.update(tx -> tx.unlink(0, early));
          awaitReclaimed(early);
          rewrite(late, "edited");
          client.update(tx -> tx.unlink(0, late));
          awaitReclaimed(late);
        });
  }

  private long reclaimedAfterABackup() {
    long top = child(0, "folder");
    backUpOnce();
    client.update(tx -> tx.unlink(0, top));
    awaitReclaimed(top);
    return top;
  }

  private void assertStaysLost(long id, Object... words) {
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      Object[] target = {"--dir", fresh.local().dir()};
      assertThat(command(ObjectArrays.concat(words, target, Object.class)).exitCode()).isOne();
      WinnowClient restored = fresh.client();
      await("the status counts it", () -> restored.status().getLostBodies() == 2);
      ReadRequest read = ReadRequest.newBuilder().addIds(id).build();
      long version = restored.versions(read).getObjects(0).getVersion();
      CommitRequest.Builder mend = CommitRequest.newBuilder();
      mend.addWritesBuilder().setId(id).setVersion(version).setData(text("mended"));
      restored.commit(mend.build());
      assertThat(restored.read(id).getData()).isEqualTo(text("mended"));
    }
  }

  private boolean damage(String text) {
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    try {
      for (Path file : filesIn(live.local().folder("store-1"))) {
        int at =
            file.toString().endsWith(".seg") ? Bytes.indexOf(Files.readAllBytes(file), body) : -1;
        if (at >= 0) {
          try (FileChannel segment = FileChannel.open(file, StandardOpenOption.WRITE)) {
            return segment.write(ByteBuffer.allocate(1), at) == 1;
          }
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertNamed(Path file, UnaryOperator<byte[]> harm) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, harm.apply(sound.clone()));
    assertThatThrownBy(() -> new Restore(folder, OptionalLong.empty(), (_, _, _) -> {}))
        .hasMessageStartingWith(file + " ");
    Files.write(file, sound);
  }

  private static byte[] flipped(byte[] bytes, int at) {
    bytes[at] ^= 1;
    return bytes;
  }

  private static List<Path> filesIn(Path backup) throws IOException {
    try (Stream<Path> all = Files.walk(backup)) {
      return all.filter(it -> Files.isRegularFile(it) && !it.endsWith("lock")).sorted().toList();
    }
  }

  private Restore interruptedRestore(DirectClient target) {
    Progress interrupter =
        (step, _, _) -> {
          if (step.equals("loading")) {
            throw new TransferFailure("interrupted");
          }
        };
    Restore restore = new Restore(folder, OptionalLong.empty(), interrupter);
    assertThatThrownBy(() -> restore.loadInto(target)).hasMessageContaining("interrupted");
    return restore;
  }

  private TestCluster restored(Object... options) {
    TestCluster cluster = TestCluster.throwaway(scratch, TestCluster.smallest());
    Stream<Object> words = Stream.of("restore", "--dir", cluster.local().dir(), "--from", folder);
    try {
      assertThat(command(Stream.concat(words, Stream.of(options)).toArray()).err()).isEmpty();
      assertThat(cluster.client().status().getPauseReason()).contains("restored from a backup");
      return cluster;
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  private Process startBackup() throws IOException {
    return JavaProcess.of(
            Main.class, "backup", "--dir", dir().toString(), "--to", folder.toString())
        .redirectErrorStream(true)
        .start();
  }

  private Output backUpOnce() {
    return command("backup", "--once", "--dir", dir(), "--to", folder);
  }

  private static void catchUp(Backup... backups) {
    for (Backup backup : backups) {
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
    }
  }

  private void awaitBackedUp() {
    long tid = client.status().getTid();
    await("the backup has TID " + tid, () -> client.status().getBackupTid() >= tid);
  }

  private void awaitReclaimed(long id) {
    following.ifPresent(
        backup -> {
          catchUp(backup);
          client.operator().setGrace(GRACE);
        });
    await(id + " is reclaimed", () -> client.read(id).getState() == State.RECLAIMED);
    following.ifPresent(_ -> client.operator().setGrace(LONG_GRACE));
  }

  private long child(long parent, String body) {
    return client
        .transact(
            tx -> {
              long id = tx.create(List.of(), text(body));
              tx.link(parent, id);
              return id;
            })
        .value();
  }

  private long rewrite(long id, String body) {
    return client.update(tx -> tx.write(id, tx.read(id).getRefsList(), text(body)));
  }

  private Path dir() {
    return live.local().dir();
  }

  private static ByteString text(String body) {
    return ByteString.copyFromUtf8(body);
  }
}
