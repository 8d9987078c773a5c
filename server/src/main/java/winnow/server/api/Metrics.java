package winnow.server.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.v1.Failure;
import winnow.v1.StatusReply;

/** One gateway's own figures, and the Prometheus page that adds the cluster's. */
final class Metrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram calls =
      Histogram.builder()
          .name("winnow_gateway_call_seconds")
          .help("Time from a call's arrival to its answer.")
          .labelNames("call")
          .classicOnly()
          .classicUpperBounds(.001, .0025, .005, .01, .025, .05, .1, .25, 1, 2.5, 10)
          .withoutExemplars()
          .register(registry);
  private final Counter refusals =
      Counter.builder()
          .name("winnow_gateway_refusals")
          .help("Calls that failed.")
          .labelNames("error")
          .withoutExemplars()
          .register(registry);

  Metrics(Budget budget) {
    GaugeWithCallback.builder()
        .name("winnow_gateway_open_calls")
        .help("Calls under way.")
        .callback(gauge -> gauge.call(budget.calls()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("winnow_gateway_buffered_bytes")
        .help("Bytes of their requests and replies.")
        .callback(gauge -> gauge.call((double) budget.bytes()))
        .register(registry);
  }

  void called(String call, long nanos) {
    calls.labelValues(call).observe(nanos / 1e9);
  }

  void refused(Failure.Error error) {
    refusals.labelValues(error.name()).inc();
  }

  /** Without a status, the cluster's figures are left out rather than repeated stale. */
  HttpResponse page(@Nullable StatusReply status) {
    List<MetricSnapshot> all = new ArrayList<>(ClusterMetrics.of(status));
    registry.scrape().forEach(all::add);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return HttpResponse.of(
        HttpStatus.OK,
        MediaType.parse(PrometheusTextFormatWriter.CONTENT_TYPE),
        text.toByteArray());
  }
}
