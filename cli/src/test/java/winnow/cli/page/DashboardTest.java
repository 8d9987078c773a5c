package winnow.cli.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cli.Programs;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.testkit.TestCluster;

/** Asks a real Prometheus, which scrapes a real cluster, every query of the Grafana dashboard. */
class DashboardTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern LISTENING = Pattern.compile("\"Listening on\".* address=(\\S+)\\s");

  @TempDir Path folder;

  @Test
  void everyPanelHasFiguresAndNoneCountsTwice() throws Exception {
    SharedCluster.needs(SharedCluster.onPath("prometheus").isPresent(), "prometheus");
    JsonNode panels =
        JSON.readTree(Programs.CHECKOUT.resolve("monitoring/dashboard.json").toFile())
            .get("panels");
    try (var cluster = TestCluster.throwaway(folder, TestCluster.smallest().gateways(2))) {
      WinnowClient client = cluster.client();
      client.update(it -> it.link(0, it.create(List.of(), ByteString.EMPTY)));
      assertThatThrownBy(() -> client.operator().approveSweep(1))
          .isInstanceOf(WinnowException.class);
      Process prometheus = scrape(cluster);
      try {
        SharedCluster.await(
            "Prometheus listens",
            () -> address().isPresent() && log().contains("ready to receive"));
        assertThat(panels).isNotEmpty().allMatch(panel -> panel.findValue("expr") != null);
        for (String query : panels.findValuesAsText("expr")) {
          SharedCluster.await(
              "there is a figure for " + query,
              () -> {
                client.update(it -> it.write(0, it.read(0).getRefsList(), ByteString.EMPTY));
                return ask(query).stream().anyMatch(value -> value.matches("[0-9].*"));
              });
        }
        awaitFigure(panels, "Reachable objects", "2");
        awaitFigure(panels, "Healthy", "1");

        client.operator().pause("a test");
        cluster.local().kill("collector-1");
        awaitFigure(panels, "Paused", "1");
        awaitFigure(panels, "Healthy", "0");
        awaitFigure(panels, "Nodes down", "1");
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  /** The same gateways twice, as two clusters of one job. No figure may count them over again. */
  private Process scrape(TestCluster cluster) throws IOException {
    List<String> targets =
        cluster.access().gateways().stream().map(url -> URI.create(url).getAuthority()).toList();
    Files.writeString(
        folder.resolve("prometheus.yml"),
        """
      scrape_configs:
        - job_name: winnow
          scrape_interval: 3s
          authorization: { credentials: "%1$s" }
          static_configs: [{ targets: %2$s }, { targets: %2$s, labels: { cluster: other } }]
      """
            .formatted(cluster.local().file().monitoringToken(), JSON.writeValueAsString(targets)));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:0")
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("prometheus.log").toFile())
        .start();
  }

  private void awaitFigure(JsonNode panels, String title, String figure) {
    String query =
        panels
            .valueStream()
            .filter(panel -> panel.get("title").asText().equals(title))
            .findFirst()
            .orElseThrow()
            .findValue("expr")
            .asText();
    SharedCluster.await(title + " is " + figure, () -> ask(query).equals(List.of(figure)));
  }

  /** The value of each series. It fills in the variables as Grafana would. */
  private List<String> ask(String query) {
    String filled =
        query.replace("$job", "winnow").replace("$cluster", "").replace("$__rate_interval", "5m");
    URI uri =
        URI.create(
            "http://"
                + address().orElseThrow()
                + "/api/v1/query?query="
                + URLEncoder.encode(filled, UTF_8));
    try (InputStream reply = uri.toURL().openStream()) {
      return JSON.readTree(reply).findValues("value").stream()
          .map(sample -> sample.get(1).asText())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(filled, e);
    }
  }

  private Optional<String> address() {
    return LISTENING.matcher(log()).results().map(line -> line.group(1)).findFirst();
  }

  private String log() {
    try {
      return Files.readString(folder.resolve("prometheus.log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
