package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;

/** Runs programs as separate processes. */
public final class Programs {
  public static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  public record Result(int exit, String output) {
    public String succeeded() {
      assertThat(exit).as(output).isZero();
      return output;
    }
  }

  private Programs() {}

  public static Result run(Path folder, String... command)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    return new Result(process.waitFor(), output);
  }

  /** In an empty network namespace, whose end also ends all that the command has started. */
  public static Result runInOwnNetwork(Path folder, String... command)
      throws IOException, InterruptedException {
    String isolated = "exec unshare --map-root-user --net --pid --fork --kill-child ";
    SharedCluster.needs(
        run(folder, "sh", "-c", isolated + "ip link set lo up").exit() == 0,
        "network namespaces, and iproute2");
    String[] shell = {"sh", "-c", isolated + "--mount-proc \"$@\"", "sh"};
    return run(folder, ObjectArrays.concat(shell, command, String.class));
  }
}
