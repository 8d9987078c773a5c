package winnow.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.linecorp.armeria.common.CommonPools;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import winnow.client.WinnowClient;
import winnow.model.Access;

/** A real server on a free port, in front of a scripted database. */
final class TestGateway implements AutoCloseable {
  static final String OPERATOR = "operator-token";
  static final String MONITORING = "monitoring-token";
  static final String APPLICATION = "application-token";

  record Reply(int status, String text) {
    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(text);
    }

    /** Such as "400 INVALID: the cause". */
    String failure() throws IOException {
      return status + " " + json().get("error").asText() + ": " + json().get("message").asText();
    }
  }

  final ScriptedDatabase database = new ScriptedDatabase();

  /** Added to the clock of the tokens' lease. */
  final AtomicLong skippedNanos = new AtomicLong();

  final ApiServer server;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  TestGateway() {
    this(0, Budget.forThisHeap());
  }

  TestGateway(int port, Budget budget) {
    this(port, budget, null);
  }

  TestGateway(int port, Budget budget, ApiServer.Tls tls) {
    var settings =
        new ApiServer.Settings(
            "127.0.0.1",
            port,
            Map.of(
                OPERATOR,
                Access.OPERATOR,
                APPLICATION,
                Access.APPLICATION,
                MONITORING,
                Access.MONITORING),
            tls);
    server =
        ApiServer.start(
            settings,
            List.of(database),
            CommonPools.workerGroup(),
            budget,
            () -> System.nanoTime() + skippedNanos.get());
  }

  String url() {
    return "http://127.0.0.1:" + server.port();
  }

  WinnowClient client() {
    return WinnowClient.connect(List.of(url()), OPERATOR);
  }

  /** Single quotes stand for double ones. */
  Reply post(String path, String json) {
    return send("POST", path, OPERATOR, json.replace('\'', '"'));
  }

  Reply get(String path) {
    return send("GET", path, OPERATOR, "");
  }

  /** Labels the body as curl -d does. */
  Reply send(String method, String path, String token, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url() + path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    var response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    return new Reply(response.statusCode(), response.body());
  }

  /** Does not wait: Netty lingers for seconds after the port has closed. */
  @Override
  public void close() {
    http.shutdownNow();
    Thread.startVirtualThread(
        () -> {
          server.close();
          database.close();
        });
  }
}
