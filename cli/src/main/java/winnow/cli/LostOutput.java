package winnow.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;
import winnow.cli.operator.Reading;

/** What to say when a command's standard output could not be written. */
final class LostOutput {
  private static final String LOST = "the output could not be written.";

  private LostOutput() {}

  /** A pipe fails when its reader has had enough, as {@code head} has, which needs no word. */
  static Optional<String> complaint(@Nullable ParseResult parsed, boolean intoPipe) {
    if (parsed != null && mayHaveActed(parsed.asCommandLineList())) {
      return Optional.of(LOST + " The command may have acted.");
    }
    return intoPipe ? Optional.empty() : Optional.of(LOST);
  }

  static boolean goesIntoPipe() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean mayHaveActed(List<CommandLine> commands) {
    if (commands.stream()
        .anyMatch(it -> it.isUsageHelpRequested() || it.isVersionHelpRequested())) {
      return false;
    }
    Object command = commands.getLast().getCommand();
    return !(command instanceof Reading reading && reading.onlyReads());
  }
}
