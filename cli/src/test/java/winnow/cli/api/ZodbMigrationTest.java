package winnow.cli.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each file is a test of its own, so that several forks can share them. */
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class ZodbMigrationTest {
  static List<String> files() throws IOException {
    try (Stream<Path> all = Files.list(Path.of("../python/tests/migration"))) {
      return all.map(file -> "tests/migration/" + file.getFileName())
          .filter(name -> name.contains("/test_"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("files")
  void passesItsTests(String file) throws Exception {
    PythonClientTest.check(file);
  }
}
