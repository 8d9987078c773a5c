package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cli.Programs.Result;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;

/** The real programs of the earlier releases refuse an upgraded folder before they touch it. */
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
