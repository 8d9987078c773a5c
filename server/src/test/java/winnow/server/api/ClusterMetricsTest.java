package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.v1.StatusReply;

class ClusterMetricsTest {
  @ParameterizedTest
  @CsvSource({"1000, 500, 0.1", "0, 900, 0.1", "1000, 0, 0.1", "0, 0, NaN"})
  void aShareThatIsNotKnownIsNotShownAsAll(long before, long now, double ratio) {
    StatusReply status =
        StatusReply.newBuilder()
            .setReachableObjects(now)
            .addDetaches(StatusReply.Detach.newBuilder().setObjects(100).setReachableBefore(before))
            .build();

    assertThat(ClusterMetrics.of(status))
        .filteredOn(metric -> metric.getMetadata().getName().endsWith("largest_detach_ratio"))
        .map(metric -> ((GaugeSnapshot) metric).getDataPoints().getFirst().getValue())
        .containsExactly(ratio);
  }
}
