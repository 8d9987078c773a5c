package winnow.cli.api;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, unit = TimeUnit.MINUTES)
class ZodbMigrationTest {
  @Test
  void passesItsTests() throws Exception {
    PythonClientTest.check("tests/migration");
  }
}
