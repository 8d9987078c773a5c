package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PythonClientTest {
  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void passesItsLintItsTypeCheckAndItsTests() throws Exception {
    SharedCluster.needs(SharedCluster.onPath("python3").isPresent(), "python3, with venv");

    Process check = new ProcessBuilder("../python/check").redirectErrorStream(true).start();
    String output = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(check.waitFor()).as(output).isZero();
  }
}
