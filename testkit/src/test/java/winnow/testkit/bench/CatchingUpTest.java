package winnow.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.v1.StatusReply;

class CatchingUpTest {
  @Test
  void underAPauseABenchmarkWaitsOnlyForAnalysis() {
    var status = StatusReply.newBuilder().setAnalysedTid(7).setReclaimLagMs(5_000);
    assertThat(Bench.hasCaughtUp(status.build(), 7, 100)).isFalse();

    status.addPausesBuilder().setReason("a benchmark is running");
    assertThat(Bench.hasCaughtUp(status.build(), 7, 100)).isTrue();
    assertThat(Bench.hasCaughtUp(status.build(), 8, 100)).isFalse();
  }
}
