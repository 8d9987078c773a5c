package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;

/** Runs programs as separate processes. */
final class Programs {
  static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  record Result(int exit, String output) {
    String succeeded() {
      assertThat(exit).as(output).isZero();
      return output;
    }
  }

  private Programs() {}

  static Result run(Path folder, String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    return new Result(process.waitFor(), output);
  }
}
