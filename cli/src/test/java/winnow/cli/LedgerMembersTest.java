package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.command;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;

/** A ledger of one grows and shrinks on real processes, by the commands of the manual. */
class LedgerMembersTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final List<Long> children = new ArrayList<>();

  @AfterEach
  void stop() {
    LocalCluster.open(dir).down();
  }

  @Test
  void itGrowsToThreeIsRecoveredByForceAndLosesItsFounder() throws IOException {
    LocalCluster cluster = LocalCluster.up(dir, TestCluster.smallest());
    String founder = cluster.file().ledgers().getFirst().toString();
    try (WinnowClient client =
        WinnowClient.builder(cluster.file().gateways(), cluster.file().token())
            .timeout(Duration.ofMinutes(2))
            .connect()) {
      addChild(client);
      assertThat(run("can-stop", "ledger-1").err()).contains("0 of the ledger's 1 members");
      assertThat(run("ledger", "remove", founder).err()).contains("from 1 to 7");

      LocalCluster.up(dir, new LocalCluster.Options().ledgers(3));
      for (String address : cluster.joiningLedgers()) {
        untilDone("ledger", "add", address);
        addChild(client);
      }
      untilDone("wait", "--healthy");
      untilDone("can-stop", "ledger-1");

      run("token", "add", "web", "--role", "reader");

      List.of("ledger-1", "ledger-2", "ledger-3").forEach(cluster::kill);
      MoreFiles.deleteDirectoryContents(cluster.folder("ledger-1"));
      MoreFiles.deleteDirectoryContents(cluster.folder("ledger-2"));
      assertThat(run("wait", "--healthy", "--for", "1s", "--timeout", "1s").exitCode()).isOne();
      List.of("ledger-1", "ledger-2", "ledger-3").forEach(cluster::start);
      untilDone("force-recovery", "--lose-commits");
      untilDone("wait", "--healthy");

      assertThat(run("token", "list").out()).contains("0 are valid", "suspended");
      untilDone("token", "reinstate");
      assertThat(run("token", "list").out()).contains("1 are valid");

      untilDone("ledger", "remove", founder);
      assertThat(cluster.file().ledgers()).hasSize(2);
      untilDone("forget-node", "ledger-1");
      addChild(client);

      assertThat(client.status().getLedgersList()).hasSize(2).doesNotContain(founder);

      // As after an interrupted command, the ledger has made the change and the folder has not.
      String second = cluster.file().ledgers().getFirst().toString();
      untilRemoved(client, second);
      untilDone("ledger", "remove", second);
      assertThat(cluster.file().ledgers()).hasSize(1);
      assertThat(client.read(0).getRefsList()).isEqualTo(children);
    }
  }

  private static void untilRemoved(WinnowClient client, String member) {
    Time.await(
        Time.PROMISE,
        () -> member + " is still a member",
        () -> {
          try {
            if (!client.status().getLedgersList().contains(member)) {
              return true;
            }
            client.operator().removeLedgerMember(member);
          } catch (WinnowException e) {
            // A member may still be catching up.
          }
          return false;
        });
  }

  private SharedCluster.Output run(Object... words) {
    List<Object> all = new ArrayList<>(List.of(words));
    all.addAll(List.of("--dir", dir));
    return command(all.toArray());
  }

  /** Each of these commands may say "not yet", and may be run again. */
  private void untilDone(Object... words) {
    Time.await(Time.PROMISE, () -> run(words).err(), () -> run(words).exitCode() == 0);
  }

  private void addChild(WinnowClient client) {
    children.add(
        client
            .transact(
                transaction -> {
                  long id = transaction.create(List.of(), ByteString.copyFromUtf8("child"));
                  transaction.link(0, id);
                  return id;
                })
            .value());
  }
}
