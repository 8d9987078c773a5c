package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.DirectClient;
import winnow.backup.Progress;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.Restore;
import winnow.cli.SharedCluster.Output;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;
import winnow.transfer.TransferFailure;
import winnow.v1.StoredObject.State;

/** Gives each test a small cluster with a short window, and a folder for its backup. */
abstract class BackedUpCluster {
  static final Duration GRACE = Duration.ofSeconds(2);

  /** No backup falls so far behind. */
  static final Duration LONG_GRACE = Duration.ofMinutes(10);

  @TempDir Path scratch;

  Path folder;
  TestCluster live;
  WinnowClient client;

  /** A backup that must miss no commit. The window is long while there is one. */
  Optional<Backup> following = Optional.empty();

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

  long reclaimedAfterABackup() {
    long top = child(0, "folder");
    backUpOnce();
    client.update(tx -> tx.unlink(0, top));
    awaitReclaimed(top);
    return top;
  }

  static List<Path> filesIn(Path backup) throws IOException {
    try (Stream<Path> all = Files.walk(backup)) {
      return all.filter(it -> Files.isRegularFile(it) && !it.endsWith("lock")).sorted().toList();
    }
  }

  Restore interruptedRestore(DirectClient target) {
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

  TestCluster restored(Object... options) {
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

  Output backUpOnce() {
    return command("backup", "--once", "--dir", dir(), "--to", folder);
  }

  static void catchUp(Backup... backups) {
    for (Backup backup : backups) {
      assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
    }
  }

  void awaitReclaimed(long id) {
    following.ifPresent(
        backup -> {
          catchUp(backup);
          client.operator().setGrace(GRACE);
        });
    await(id + " is reclaimed", () -> client.read(id).getState() == State.RECLAIMED);
    following.ifPresent(_ -> client.operator().setGrace(LONG_GRACE));
  }

  long child(long parent, String body) {
    return client
        .transact(
            tx -> {
              long id = tx.create(List.of(), text(body));
              tx.link(parent, id);
              return id;
            })
        .value();
  }

  long rewrite(long id, String body) {
    return client.update(tx -> tx.write(id, tx.read(id).getRefsList(), text(body)));
  }

  Path dir() {
    return live.local().dir();
  }

  static ByteString text(String body) {
    return ByteString.copyFromUtf8(body);
  }
}
