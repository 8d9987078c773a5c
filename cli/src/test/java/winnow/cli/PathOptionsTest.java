package winnow.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "up, --dir=, the path is empty",
    "credentials, --dir=~/keys, only a shell",
    "restore, --from=“/backups”, only a shell"
  })
  void aPathThatWouldEndUpInTheWorkingDirectoryIsRefused(
      String command, String option, String cause) {
    assertThatThrownBy(() -> Main.commandLine().parseArgs(command, option))
        .hasMessageContaining(cause);
  }
}
