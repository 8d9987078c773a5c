package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cli.Programs;
import winnow.cli.SharedCluster;
import winnow.testkit.TestCluster;

/** Only a cluster off loopback speaks TLS, so it and the browser run in a network of their own. */
class HttpsPageTest {
  private static final String HOST = "192.0.2.1";

  @Test
  void aBrowserThatTrustsTheAuthorityPausesOverHttps(@TempDir Path home) throws Exception {
    SharedCluster.needs(SharedCluster.onPath("chromedriver").isPresent(), "chromium-driver");
    SharedCluster.needs(SharedCluster.onPath("certutil").isPresent(), "libnss3-tools");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

    Programs.Result visit =
        Programs.runInOwnNetwork(
            home, java, "-cp", System.getProperty("java.class.path"), Visit.class.getName());

    assertThat(visit.succeeded()).contains("paused at https://" + HOST);
  }

  static final class Visit {
    private Visit() {}

    public static void main(String[] args) throws Exception {
      Path home = Path.of("").toAbsolutePath();
      Programs.run(home, "sh", "-c", "ip link set lo up && ip address add " + HOST + " dev lo")
          .succeeded();
      try (var cluster = TestCluster.throwaway(home, TestCluster.smallest().hosts(_ -> HOST))) {
        String trusted = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
        String authority = String.valueOf(cluster.access().authority());
        Programs.run(
                home, "certutil", "-d", trusted, "-A", "-t", "C,,", "-n", "winnow", "-i", authority)
            .succeeded();

        try (var page =
            new Browser(cluster.access().gateways().getFirst(), Map.of("HOME", home.toString()))) {
          page.type("token", cluster.access().token());
          page.awaitText("trash", "Nothing here waits");
          page.click("[name=pause]");
          page.click("#confirm");
          page.awaitText("pauses", "from the status page");
          System.out.println("paused at " + page.driver.getCurrentUrl());
        }
      }
    }
  }
}
