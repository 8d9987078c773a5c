package winnow.world.real;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Spoils this process's system calls on some real files, until it is closed. One may run at a time.
 */
public final class Strace implements AutoCloseable {
  private final Process process;

  private Strace(Process process) {
    this.process = process;
  }

  /** {@code calls} and {@code fault} are as in strace's option {@code inject}. */
  public static Strace inject(String calls, String fault, List<Path> files) throws IOException {
    List<String> command = new ArrayList<>(List.of("strace", "-f", "-o", "/dev/null"));
    command.addAll(List.of("-e", "trace=" + calls, "-e", "inject=" + calls + ":" + fault));
    files.forEach(file -> command.addAll(List.of("-P", file.toString())));
    command.addAll(List.of("-p", String.valueOf(ProcessHandle.current().pid())));
    Process process = new ProcessBuilder(command).start();
    String said = String.valueOf(process.errorReader().readLine());
    if (!said.contains("attached")) {
      throw new IOException("strace did not attach: " + said);
    }
    Thread.startVirtualThread(() -> process.errorReader().lines().forEach(_ -> {}));
    return new Strace(process);
  }

  @Override
  public void close() {
    process.toHandle().destroy();
    process.onExit().join();
  }
}
