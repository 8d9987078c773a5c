package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.cli.SharedCluster;

/** Each share of the Python tests is a test here, so that several forks can divide them. */
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class PythonClientTest {
  static List<String> clientShares() {
    return shares(4);
  }

  static List<String> storageShares() {
    return shares(6);
  }

  @ParameterizedTest
  @MethodSource("storageShares")
  void theZodbStoragePassesItsTests(String share) throws Exception {
    check(share, "tests/storage");
  }

  @ParameterizedTest
  @MethodSource("clientShares")
  void passesItsLintItsTypeCheckAndItsTests(String share) throws Exception {
    check(share, "--ignore=tests/storage", "--ignore=tests/migration");
  }

  /** Options for pytest that together select each test once. */
  static List<String> shares(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> "--share=" + i + "/" + count).toList();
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
