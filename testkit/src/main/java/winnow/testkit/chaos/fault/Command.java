package winnow.testkit.chaos.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Runs a system program, without a shell. */
final class Command {
  private Command() {}

  static void run(String... words) {
    try {
      Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(output.strip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "'%s' failed: %s".formatted(String.join(" ", words), e.getMessage()), e);
    }
  }
}
