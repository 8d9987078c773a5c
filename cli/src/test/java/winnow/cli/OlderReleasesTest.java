package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.await;

import com.google.common.base.Verify;
import com.google.common.base.VerifyException;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.cli.Programs.Result;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/** What the real programs of the earlier releases do with a folder that this one has used. */
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OlderReleasesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "59c3cdb, 0.1.0-final.zip, format 1",
    "fd991a4, fd991a4.zip, format 1",
    "fa252377, 0.2.0.zip, formats 1 to 2"
  })
  void anUpgradedFolderIsRefusedUntouched(String commit, String fixture, String known)
      throws Exception {
    String older = unpack(commit);
    Path dir = Files.createDirectory(folder.resolve("cluster"));
    Fixture.unpack(Fixture.FOLDER.resolve(fixture), dir);
    LocalCluster.up(dir, TestCluster.smallest()).down();
    Map<Path, HashCode> upgraded = contents(dir);

    Result salvage = Programs.run(folder, older, "salvage", "salvaged", dir + "/store-1");
    assertThat(contents(dir)).as(salvage.output()).isEqualTo(upgraded);
    assertRefused(salvage, known);

    for (String node : Fixture.NODES) {
      Result start =
          Programs.run(
              folder,
              older,
              "node",
              "--role=" + node.replace("-1", ""),
              "--name=" + node,
              "--dir=" + dir.resolve(node),
              "--secret=" + dir.resolve("secret.json"),
              "--address=127.0.0.1:1",
              "--ledgers=127.0.0.1:" + (node.startsWith("ledger") ? 1 : 9));
      assertThat(contents(dir)).as(start.output()).isEqualTo(upgraded);
      assertRefused(start, known);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/another-approval-takes-edited-trash.md",
      withExceptions = VerifyException.class)
  void goingBackAfterARebuildKeepsWhatAwaitsApproval() throws Exception {
    Path dir = folder.resolve("cluster");
    String[] upOnTheOlder = {
      unpack("e2d49607"),
      "up",
      "--dir=" + dir,
      "--port=0",
      "--grace=2s",
      "--partitions=2",
      "--ledgers=1",
      "--stores=1",
      "--collectors=1",
      "--gateways=1",
      "--memory-mib=768"
    };
    Programs.run(folder, upOnTheOlder).succeeded();
    LocalCluster local = LocalCluster.open(dir);
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();
      client.operator().setSweepLimit(10);
      long top = publish(client, 30);
      long document = client.read(client.read(top).getRefs(0)).getRefs(0);
      client.update(edit -> edit.unlink(0, top));
      await("the sweep limit asks", () -> !FixtureWriter.questions(client).isEmpty());
      long detach = FixtureWriter.questions(client).getFirst();
      client.update(edit -> edit.write(top, List.of(), ByteString.EMPTY));
      awaitALaterSweep(client);

      local.kill("collector-1");
      local.start("collector-1");
      client.operator().rebuild();
      await("the rebuild asks too", () -> FixtureWriter.questions(client).size() == 2);
      FixtureWriter.questions(client).stream()
          .filter(id -> id != detach)
          .forEach(client.operator()::approveSweep);
      awaitALaterSweep(client);
      assertThat(isReclaimed(client, document)).isFalse();

      local.kill("collector-1");
      Programs.run(folder, upOnTheOlder[0], "up", "--dir=" + dir).succeeded();
      awaitALaterSweep(client);
      awaitALaterSweep(client);

      assertThat(FixtureWriter.questions(client)).contains(detach);
      Verify.verify(!isReclaimed(client, document), "it went without its approval");
    } finally {
      local.down();
    }
  }

  /** Returns an object under the root that has a folder of documents. */
  private static long publish(WinnowClient client, int documents) {
    return client
        .transact(
            edit -> {
              List<Long> ids =
                  Stream.generate(() -> edit.create(List.of(), ByteString.EMPTY))
                      .limit(documents)
                      .toList();
              long top = edit.create(List.of(edit.create(ids, ByteString.EMPTY)), ByteString.EMPTY);
              edit.link(0, top);
              return top;
            })
        .value();
  }

  private static void awaitALaterSweep(WinnowClient client) {
    long top = publish(client, 0);
    client.update(edit -> edit.unlink(0, top));
    await("a later orphan has gone", () -> isReclaimed(client, top));
  }

  private static boolean isReclaimed(WinnowClient client, long id) {
    return client.versions(ReadRequest.newBuilder().addIds(id).build()).getObjects(0).getState()
        == StoredObject.State.RECLAIMED;
  }

  private static void assertRefused(Result result, String known) {
    assertThat(result.exit()).isOne();
    assertThat(result.output()).contains("has format", "reads only " + known);
  }

  /** Returns that release's launcher. */
  private String unpack(String commit) throws Exception {
    Path archive = folder.resolve("sources.tar");
    SharedCluster.needs(
        Programs.run(Programs.CHECKOUT, "git", "archive", "-o", archive.toString(), commit).exit()
            == 0,
        "a checkout with the git history");
    Path sources = Files.createDirectory(folder.resolve("older"));
    Programs.run(sources, "tar", "-xf", archive.toString()).succeeded();
    return sources.resolve("winnow").toString();
  }

  private static Map<Path, HashCode> contents(Path dir) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    for (String node : Fixture.NODES) {
      try (Stream<Path> paths = Files.walk(dir.resolve(node))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          hashes.put(file, Hashing.sha256().hashBytes(Files.readAllBytes(file)));
        }
      }
    }
    return hashes;
  }
}
