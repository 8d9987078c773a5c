package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParseResult;

class LostOutputTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "status",
        "explain 7",
        "preview",
        "hold list",
        "restore --check --from=backup",
        "import --check file",
        "force-recovery --dir=db",
        "chaos --check=record",
        "simulate",
        "pause --help",
        "--version"
      })
  void aCommandThatOnlyReadsDoesNotSayThatItMayHaveActed(String words) {
    assertThat(LostOutput.complaint(parse(words), true)).isEmpty();
    assertThat(LostOutput.complaint(parse(words), false))
        .contains("the output could not be written.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pause",
        "audit",
        "hold release rescue",
        "restore --from=backup",
        "import file",
        "force-recovery --dir=db --lose-commits"
      })
  void anyOtherSaysSoEvenIntoAPipe(String words) {
    assertThat(LostOutput.complaint(parse(words), true).orElseThrow()).contains("may have acted");
  }

  private static ParseResult parse(String words) {
    return Main.commandLine().parseArgs(words.split(" ", -1));
  }
}
