package winnow.server.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import winnow.model.message.Heartbeat;
import winnow.platform.net.Address;
import winnow.runtime.Counters;
import winnow.runtime.Host;

/**
 * Answers supervisors and Prometheus on a node that is no gateway. It only reads the node's own
 * counters, so it works while the ledger is down. The gateway's server would cost far more memory.
 */
record Probes(Counters counters, NodeSettings node) {
  static void serve(Address address, Host host, NodeSettings node) {
    // Idle or slow callers must not use up the node's file descriptors.
    System.setProperty("jdk.httpserver.maxConnections", "64");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "5");
    try {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
      server.createContext("/", new Probes(host.counters(), node)::answer);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot serve probes on " + address + ": " + e, e);
    }
  }

  private void answer(HttpExchange call) throws IOException {
    switch (call.getRequestURI().getPath()) {
      case "/healthz" -> reply(call, HttpURLConnection.HTTP_OK, "alive\n");
      case "/readyz" -> {
        if (counters.get(Heartbeat.READY).sum() > 0) {
          reply(call, HttpURLConnection.HTTP_OK, "ready\n");
        } else {
          reply(
              call,
              HttpURLConnection.HTTP_UNAVAILABLE,
              "no ledger leader hears this node, or it has not caught up\n");
        }
      }
      case "/metrics" -> reply(call, HttpURLConnection.HTTP_OK, metrics());
      default ->
          reply(call, HttpURLConnection.HTTP_NOT_FOUND, "try /healthz, /readyz or /metrics\n");
    }
  }

  private String metrics() throws IOException {
    GaugeSnapshot.Builder figures =
        GaugeSnapshot.builder()
            .name("winnow_own_figure")
            .help("What this node has counted since it began.");
    Labels own = Labels.of("node", node.name(), "role", node.role().word(), "rack", node.rack());
    for (Heartbeat.Counter counter : counters.read()) {
      if (!counter.name().equals(Heartbeat.SECRET_FINGERPRINT)) {
        figures.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(own.add("name", counter.name()))
                .value((double) counter.value())
                .build());
      }
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, MetricSnapshots.of(figures.build()));
    return text.toString(StandardCharsets.UTF_8);
  }

  private static void reply(HttpExchange call, int status, String text) throws IOException {
    try (call) {
      boolean hasBody = !call.getRequestMethod().equals("HEAD");
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      call.getResponseHeaders().set("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
      call.sendResponseHeaders(status, hasBody ? body.length : -1);
      if (hasBody) {
        call.getResponseBody().write(body);
      }
    }
  }
}
