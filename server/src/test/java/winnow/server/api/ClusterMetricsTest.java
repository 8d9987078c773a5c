package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.model.message.Heartbeat;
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

  @ParameterizedTest
  @CsvSource({
    "a, true, 4, 100, 1",
    "b, true, 4, 100, 0",
    "a, false, 4, 100, 0",
    "a, true, 3, 100, 0",
    "a, true, 4, 5, 0"
  })
  void workIsPlannedOnlyWhileAllElseIsSound(
      String announced, boolean up, int serving, long freeBytes, double planned) {
    StatusReply status =
        StatusReply.newBuilder()
            .addMaintenance(StatusReply.Maintenance.newBuilder().setRack(announced))
            .addNodes(StatusReply.Node.newBuilder().setName("store-1").setRack("a").setCopies(4))
            .addNodes(
                StatusReply.Node.newBuilder()
                    .setName("store-2")
                    .setRack("b")
                    .setCopies(4)
                    .setUp(up)
                    .setServing(serving)
                    .setFreeBytes(freeBytes)
                    .putCounters(Heartbeat.DISK_RESERVE_BYTES, 10))
            .build();

    assertThat(ClusterMetrics.of(status))
        .filteredOn(metric -> metric.getMetadata().getName().endsWith("only_planned_work"))
        .map(metric -> ((GaugeSnapshot) metric).getDataPoints().getFirst().getValue())
        .containsExactly(planned);
  }
}
