package winnow.server.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import winnow.platform.SetupFailure;
import winnow.platform.security.Secret;

/** Asks a starting cluster's gateways, as a client would, whether it is ready. */
final class Readiness {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int TIMEOUT_MS = 3000;

  private final List<String> gateways;
  private final Secret secret;
  private JsonNode status = JSON.createObjectNode();
  private String obstacle = "some nodes have not finished starting";

  Readiness(List<String> gateways, Secret secret) {
    this.gateways = gateways;
    this.secret = secret;
  }

  /**
   * Whether every gateway can read the root, which takes a leader that has committed a record and
   * still has its majority. It asks for no id, since the cluster would then refuse an import.
   */
  boolean takesCommits() {
    Optional<JsonNode> reply = ask(gateways.getFirst() + "/v1/status", "");
    if (reply.filter(Readiness::awaitsImport).isPresent()) {
      throw new SetupFailure(
          "the nodes are up, but take no commits until an import or a restore has ended. If it was interrupted, run it again.");
    }
    if (reply.filter(it -> it.path("standbyTid").asLong() != 0).isPresent()) {
      // A standby serves no application, so it is as ready as it can be.
      return true;
    }
    return reply.isPresent()
        && gateways.stream()
            .allMatch(gateway -> ask(gateway + "/v1/versions", "{\"ids\":[\"0\"]}").isPresent());
  }

  /** Whether the ledger knows so many nodes, and all is up and caught up. */
  boolean healthy(int nodes) {
    if (!givesStatus()) {
      return false;
    }
    obstacle =
        "it knows "
            + status.path("nodes").size()
            + " nodes, and reports "
            + status.path("blockers");
    return status.path("healthy").asBoolean() && status.path("nodes").size() >= nodes;
  }

  /** Whether some gateway gives the status. */
  boolean givesStatus() {
    Optional<JsonNode> reply =
        gateways.stream().flatMap(gateway -> ask(gateway + "/v1/status", "").stream()).findFirst();
    status = reply.orElse(status);
    return reply.isPresent();
  }

  /** From the last status. */
  String leader() {
    return status.path("leader").asText();
  }

  /** Whether the last status lacks the node, or has it drained of every copy. */
  boolean hasLeft(String name) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(name))
        .allMatch(node -> node.path("draining").asBoolean() && node.path("copies").asInt() == 0);
  }

  /** From the last status; 0 from a release that has none. */
  int clusterVersion() {
    return status.path("clusterVersion").asInt();
  }

  private static boolean awaitsImport(JsonNode reply) {
    return reply
        .path("blockers")
        .valueStream()
        .anyMatch(blocker -> blocker.asText().startsWith("an import is under way"));
  }

  /** From the last status. */
  Optional<Duration> grace() {
    return status.optional("graceMs").map(millis -> Duration.ofMillis(millis.asLong()));
  }

  /** The last refusal. */
  String obstacle() {
    return obstacle;
  }

  private Optional<JsonNode> ask(String url, String body) {
    try {
      HttpURLConnection http = connect(url);
      if (!body.isEmpty()) {
        http.setDoOutput(true);
        http.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      }
      boolean accepted = http.getResponseCode() == HttpURLConnection.HTTP_OK;
      try (InputStream reply = accepted ? http.getInputStream() : http.getErrorStream()) {
        JsonNode json =
            JSON.readTree(Objects.requireNonNullElse(reply, InputStream.nullInputStream()));
        if (accepted) {
          return Optional.of(json);
        }
        obstacle = url + " answers " + http.getResponseCode() + " " + json;
      }
    } catch (IOException | GeneralSecurityException e) {
      obstacle = url + " does not answer: " + e.getMessage();
    }
    return Optional.empty();
  }

  private HttpURLConnection connect(String url) throws IOException, GeneralSecurityException {
    HttpURLConnection http =
        (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    http.setConnectTimeout(TIMEOUT_MS);
    http.setReadTimeout(TIMEOUT_MS);
    http.setRequestProperty("Authorization", "Bearer " + secret.token());
    http.setRequestProperty("Content-Type", "application/json");
    if (http instanceof HttpsURLConnection https) {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, new TrustManager[] {secret.identity().trustInGateways()}, null);
      https.setSSLSocketFactory(tls.getSocketFactory());
    }
    return http;
  }
}
