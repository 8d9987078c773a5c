package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.cli.SharedCluster;

@Timeout(value = 30, unit = TimeUnit.MINUTES)
class PythonClientTest {
  @Test
  void passesItsLintItsTypeCheckAndItsTests() throws Exception {
    check("--ignore=tests/storage", "--ignore=tests/migration");
  }

  @Test
  void theZodbStoragePassesItsTests() throws Exception {
    check("tests/storage");
  }

  static void check(String... pytestArguments) throws Exception {
    SharedCluster.needs(SharedCluster.onPath("python3").isPresent(), "python3, with venv");

    List<String> command = new ArrayList<>(List.of("../python/check"));
    command.addAll(List.of(pytestArguments));
    Process check = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(check.waitFor()).as(output).isZero();
  }
}
