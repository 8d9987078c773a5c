package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.EarlierCopies;
import winnow.backup.continuous.Restore;
import winnow.backup.continuous.Subtree;
import winnow.backup.continuous.SubtreeRestore;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.cli.SharedCluster.Output;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.testkit.TestCluster;
import winnow.transfer.CopyMark;
import winnow.v1.CommitRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.StoredObject.State;

/** Brings reclaimed objects back into a running cluster. */
class SubtreeRestoreTest extends BackedUpCluster {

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
        new Subtree(
            client,
            BackupFiles.in(folder),
            Catalog.read(folder),
            OptionalLong.empty(),
            new IdSet(),
            top);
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
        new Subtree(
            client,
            BackupFiles.in(folder),
            Catalog.read(folder),
            OptionalLong.empty(),
            new IdSet(),
            top);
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
    var fromNewer =
        new Subtree(client, BackupFiles.in(folder), Catalog.read(folder), at, new IdSet(), top);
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
        new Subtree(
            client,
            BackupFiles.in(folder),
            Catalog.read(folder),
            OptionalLong.empty(),
            new IdSet(),
            top);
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
  void norDoesAnEmptiedOneThatWentWithItsSite() {
    long site = child(0, "site");
    long old = child(site, "old folder");
    long wanted = child(old, "wanted");
    client.update(
        tx -> {
          tx.link(wanted, old);
          tx.link(site, wanted);
          tx.unlink(old, wanted);
        });
    backUpOnce();
    client.update(tx -> tx.unlink(0, site));
    awaitReclaimed(old);

    assertThat(restoreSubtree(wanted).err()).contains("[" + old + "]", "--with-parents");
    assertThat(client.read(0).getRefsList()).isEmpty();
  }

  @Test
  void withParentsASubtreeComesBackWhileTheCollectorIsDown() {
    long top = child(0, "document");
    long shared = child(0, "shared");
    client.update(tx -> tx.link(top, shared));
    backUpOnce();
    client.update(tx -> tx.unlink(0, top));
    awaitReclaimed(top);
    live.local().kill("collector-1");

    restoreSubtree(top, "--with-parents");

    assertThat(client.read(0).getRefsList()).hasSize(2);
  }

  @Test
  void norDoesOneThatIsStillInTheTrash() {
    long old = child(0, "old folder");
    long wanted = child(old, "wanted");
    client.update(tx -> tx.link(wanted, old));
    backUpOnce();
    client.update(tx -> tx.unlink(old, wanted));
    awaitReclaimed(wanted);
    client.operator().pause("keeps the folder");
    client.update(tx -> tx.unlink(0, old));

    assertThat(restoreSubtree(wanted).err()).contains("[" + old + "]", "--with-parents");
    assertThat(restoreSubtree(wanted, "--without", old).out()).contains("Restored 1 object");
    assertThat(client.read(client.read(0).getRefs(0)).getRefsList()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/subtree-brought-back-its-parent.md",
      withExceptions = AssertionError.class)
  void aPictureThatADeletedSiblingSharedIsNotTakenForAParent() {
    long site = child(0, "site");
    long wanted = child(site, "wanted");
    long picture = child(child(site, "sibling"), "picture");
    client.update(tx -> tx.link(wanted, picture));
    backUpOnce();
    client.update(tx -> tx.unlink(0, site));
    awaitReclaimed(picture);

    assertThat(restoreSubtree(wanted).out()).contains("Restored 2 objects");
  }

  @Test
  void ofTwoRunsAtOnceUnderDifferentParentsOnlyOneLinks() {
    long archive = child(0, "archive");
    long top = reclaimedAfterABackup();
    var checked =
        new Subtree(
            client,
            BackupFiles.in(folder),
            Catalog.read(folder),
            OptionalLong.empty(),
            new IdSet(),
            top);
    Runnable otherRun = () -> restoreSubtree(top);

    assertThatThrownBy(
            () -> new SubtreeRestore(client, checked).linkUnder(archive, false, otherRun))
        .hasMessageContaining("--again");
  }

  @Test
  void aSubtreeIsLinkedUnderAWideParentThatIsEditedAllTheTime() {
    long top = reclaimedAfterABackup();
    long item = child(0, "item");
    long busy = child(0, "busy");
    long filler = child(busy, "filler");
    client.update(tx -> tx.write(busy, Collections.nCopies(200_000, filler), text("busy")));
    AtomicBoolean isDone = new AtomicBoolean();
    Runnable editor =
        () -> {
          for (boolean adds = true; !isDone.get(); adds = !adds) {
            CommitRequest.Builder commit = CommitRequest.newBuilder();
            var edit = commit.addEditsBuilder().setId(busy);
            var _ = adds ? edit.addAdd(item) : edit.addDrop(item);
            client.commit(commit.build());
          }
        };
    try (var editors = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 8).forEach(_ -> editors.execute(editor));
      Output run =
          command(
              "restore-subtree",
              top,
              "--under",
              busy,
              "--from",
              folder,
              "--dir",
              dir(),
              "--timeout",
              "30s");
      isDone.set(true);
      assertThat(run.out()).as(run.err()).contains("Restored");
    }
    assertThat(client.operator().listHolds().getHoldsList())
        .noneMatch(it -> it.getName().startsWith("restore-"));
  }

  @Test
  void aCopyFarAboveADocumentIsFoundAndNotSaidToHaveIt() {
    long site = child(0, "site");
    long lowest = site;
    for (int depth = 0; depth < 30; depth++) {
      lowest = child(lowest, "folder");
    }
    backUpOnce();
    client.update(tx -> tx.unlink(0, site));
    awaitReclaimed(lowest);
    restoreSubtree(site);

    assertThat(restoreSubtree(lowest).err()).contains("copy of " + site, "not known whether");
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
}
