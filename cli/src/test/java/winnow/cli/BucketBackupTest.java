package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Restore;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupKey;
import winnow.backup.folder.Catalog;
import winnow.cli.ModelledLoad.Content;
import winnow.cli.SharedCluster.Output;
import winnow.model.message.LedgerCalls;
import winnow.testkit.JavaProcess;
import winnow.testkit.TestCluster;

/** The commands, with an encrypted backup on a real S3 server. */
class BucketBackupTest extends BackedUpCluster {
  private static final String BUCKET = "backups";

  private S3Server server;
  private String url;
  private Path key;
  private BackupFiles files;
  private Process backup;
  private Process follower;
  private TestCluster standby;

  @BeforeEach
  void startTheServer() throws IOException {
    server = new S3Server(scratch);
    url = server.newBucket(BUCKET);
    key = keyFile("key", "\uFEFF" + "5a".repeat(32) + "\r\n");
    files = new BackupFiles(server.storage(url), Optional.of(BackupKey.read(key)));
  }

  @AfterEach
  void stopTheServer() {
    Stream.of(backup, follower)
        .filter(Objects::nonNull)
        .forEach(it -> it.destroyForcibly().onExit().join());
    if (standby != null) {
      standby.close();
    }
    if (server != null) {
      server.close();
    }
  }

  @Test
  void itSurvivesKillsOfItselfTheClusterAndTheServerUnderLoad() throws Exception {
    client.operator().setGrace(LONG_GRACE);
    standby = TestCluster.throwaway(scratch, TestCluster.smallest().grace(GRACE));
    Object[] follow = {"restore", "--follow", "--dir", standby.local().dir(), "--from", url};
    ModelledLoad load = new ModelledLoad(client);
    try (load) {
      backup = start("backup", "--dir", dir(), "--to", url, "--base-every", "5s");
      awaitBackedUp(load);
      follower = start(follow);
      awaitFollowed(load);
      client.operator().setGrace(GRACE);
      await("orphans go", () -> client.status().getObjectsReclaimed() > 0);

      backup.destroyForcibly().waitFor();
      long vouched = client.status().getBackupTid();
      assertThat(Catalog.read(files).newest().orElseThrow().through())
          .isGreaterThanOrEqualTo(vouched);
      long missed = client.update(tx -> tx.create(List.of(), text("in a gap")));
      await("a commit has left the window", () -> hasLeftTheWindow(missed));
      client.operator().setGrace(LONG_GRACE);
      backup = start("backup", "--dir", dir(), "--to", url, "--base-every", "5s");
      awaitBackedUp(load);
      awaitFollowed(load);

      follower.destroyForcibly().waitFor();
      follower = start(follow);
      standby.nodes().forEach(node -> standby.local().kill(node.name()));
      standby.local().up();

      List<TestCluster.Node> nodes = live.nodes();
      nodes.forEach(node -> live.local().kill(node.name()));
      live.local().up();
      awaitBackedUp(load);

      server.kill();
      long unsaved = client.update(tx -> tx.create(List.of(), text("while it is down")));
      await("the backup says so", () -> notes().contains("Trying again, because it cannot"));
      assertThat(client.status().getBackupTid()).isLessThan(unsaved);
      server.start();
      awaitBackedUp(load);
    }
    awaitBackedUp(load);
    backup.destroy();
    assertThat(backup.waitFor()).as(notes()).isZero();

    assertThat(notes()).contains("are not covered").doesNotContain("no longer count");
    assertThat(run("restore", "--check", "--from", url).err()).isEmpty();
    assertThat(notes()).contains("has a gap after TID");
    long last = load.states.lastKey();
    assertThat(
            command(
                    "promote",
                    "--dir",
                    standby.local().dir(),
                    "--at-least",
                    last,
                    "--timeout",
                    "2m")
                .err())
        .isEmpty();
    assertThat(follower.waitFor()).as(notes()).isZero();
    load.assertIsAt(last, standby.client());
    for (Catalog.Covered range : Catalog.read(files).coverage()) {
      var covered = load.states.subMap(range.from(), true, range.through(), true);
      if (!covered.isEmpty()) {
        load.assertIsAt(covered.firstKey(), stateAt(covered.firstKey())::get);
        load.assertIsAt(covered.lastKey(), stateAt(covered.lastKey())::get);
      }
    }
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      assertThat(run("restore", "--dir", fresh.local().dir(), "--from", url).err()).isEmpty();
      load.assertIsAt(load.states.lastKey(), fresh.client());
    }
  }

  @Test
  void aWrongKeyOrAChangedByteIsRefusedBeforeTheClusterIsTouched() throws IOException {
    long id = child(0, "a secret that is too short to compress");
    assertThat(run("backup", "--once", "--dir", dir(), "--to", url, "--max-rate", 5).err())
        .isEmpty();
    assertThat(keys()).noneMatch(name -> stored(name).toStringUtf8().contains("a secret"));

    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      Object[] restore = {"restore", "--dir", fresh.local().dir(), "--from", url};
      Path right = key;
      key = keyFile("other", "a5".repeat(32));
      assertThat(run(restore).err()).contains("another key");
      assertThat(run("backup", "--once", "--dir", dir(), "--to", url).err())
          .contains("another key");
      key = keyFile("words", "correct horse battery staple");
      assertThat(run(restore).err()).contains("is not a key", "64 hexadecimal digits");
      key = right;
      assertThat(command("restore", "--check", "--from", url, "--endpoint", server.endpoint).err())
          .contains("give --key-file");
      for (String name : keys().stream().filter(it -> it.matches(".*/(index|0+)")).toList()) {
        byte[] bytes = stored(name).toByteArray();
        bytes[bytes.length - 1] ^= 1;
        put(name, bytes);
        assertThat(run(restore).err()).contains(name + " is damaged");
        bytes[bytes.length - 1] ^= 1;
        put(name, bytes);
      }
      assertThat(fresh.isUnused()).isTrue();

      assertThat(run(restore).err()).isEmpty();
      assertThat(fresh.client().read(id).getData()).isEqualTo(client.read(id).getData());
    }
  }

  @Test
  void aSubtreeComesBackUntilItsFilesHaveExpiredWithAllTheirVersions() throws IOException {
    server.admin.putBucketVersioning(
        it -> it.bucket(BUCKET).versioningConfiguration(how -> how.status("Enabled")));
    long top = child(0, "folder");
    child(top, "document");
    run("backup", "--once", "--dir", dir(), "--to", url);
    String oldest = Catalog.read(files).stretches().getFirst().folder();
    client.update(tx -> tx.unlink(0, top));
    awaitReclaimed(top);

    assertThat(run("restore-subtree", top, "--under", 0, "--from", url, "--dir", dir()).out())
        .contains("Restored 2 objects");

    backup = start("backup", "--dir", dir(), "--to", url, "--keep", "1s");
    await(
        "the first base is erased",
        () ->
            server.admin.listObjectVersions(it -> it.bucket(BUCKET)).versions().stream()
                .noneMatch(it -> it.key().contains(oldest)));
  }

  private boolean hasLeftTheWindow(long tid) {
    try (DirectClient visit = live.visit()) {
      return visit.askLedger(new LedgerCalls.GetNewest()).oldestSnapshot() > tid;
    }
  }

  private Map<Long, Content> stateAt(long tid) {
    Map<Long, Content> state = new ConcurrentHashMap<>();
    new Restore(files, OptionalLong.of(tid), (_, _, _) -> {})
        .read(
            items ->
                items.forEach(
                    it ->
                        state.put(
                            it.id(),
                            new Content(Longs.asList(it.refs()), ByteString.copyFrom(it.body())))));
    return state;
  }

  private void awaitBackedUp(ModelledLoad load) {
    long tid = load.states.lastKey();
    await(
        "the backup has TID " + tid,
        () -> {
          assertThat(backup.isAlive()).as(notes()).isTrue();
          return client.status().getBackupTid() >= tid;
        });
  }

  private void awaitFollowed(ModelledLoad load) {
    long tid = load.states.lastKey();
    await(
        "the standby has TID " + tid,
        () -> {
          assertThat(follower.isAlive()).as(notes()).isTrue();
          return standby.client().status().getStandbyTid() >= tid;
        });
  }

  private Output run(Object... words) {
    return command((Object[]) withAccess(words));
  }

  private Process start(Object... words) throws IOException {
    ProcessBuilder program = JavaProcess.of(Main.class, withAccess(words));
    program.environment().putAll(S3Server.CLIENT);
    return program
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(scratch.resolve("notes").toFile()))
        .start();
  }

  private String[] withAccess(Object... words) {
    return Stream.concat(
            Stream.of(words), Stream.of("--endpoint", server.endpoint, "--key-file", key))
        .map(Object::toString)
        .toArray(String[]::new);
  }

  private String notes() {
    try {
      return Files.readString(scratch.resolve("notes"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path keyFile(String name, String text) throws IOException {
    Path file = Files.writeString(scratch.resolve(name), text);
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }

  private List<String> keys() {
    return server.admin.listObjectsV2(it -> it.bucket(BUCKET)).contents().stream()
        .map(it -> it.key())
        .toList();
  }

  private ByteString stored(String name) {
    return ByteString.copyFrom(
        server.admin.getObjectAsBytes(it -> it.bucket(BUCKET).key(name)).asByteArray());
  }

  private void put(String name, byte[] bytes) {
    server.admin.putObject(it -> it.bucket(BUCKET).key(name), RequestBody.fromBytes(bytes));
  }
}
