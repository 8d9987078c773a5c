package winnow.cli.api;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Most of these Python tests start a cluster of their own, so small shares cost little more. */
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class ZodbMigrationTest {
  static List<String> shares() {
    return PythonClientTest.shares(20);
  }

  @ParameterizedTest
  @MethodSource("shares")
  void passesItsTests(String share) throws Exception {
    PythonClientTest.check(share, "tests/migration");
  }
}
