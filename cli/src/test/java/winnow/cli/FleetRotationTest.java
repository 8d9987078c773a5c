package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.Programs.CHECKOUT;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FleetRotationTest {
  @Test
  void theManualsStepsRotateSeparateNodesThatSpeakTls(@TempDir Path folder) throws Exception {
    SharedCluster.needs(SharedCluster.onPath("openssl").isPresent(), "openssl");

    String script = CHECKOUT.resolve("cli/src/test/resources/fleet-rotation.sh").toString();
    String launcher = CHECKOUT.resolve("winnow").toString();

    assertThat(Programs.runInOwnNetwork(folder, "bash", script, launcher).succeeded())
        .containsSubsequence(
            "Step 1 of 3",
            "Step 2 of 3",
            "Step 3 of 3",
            "The rotation is done",
            "This run made no new ones",
            "no answer with the old authority",
            "the node that missed it is back",
            "the gateway shows the operator's certificate");
  }
}
