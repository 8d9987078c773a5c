package winnow.world.real;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Spoils a process's system calls on some real files, until it is closed. A process can have one at
 * a time.
 */
public final class Strace implements AutoCloseable {
  private final Process process;
  private final CompletableFuture<Long> failedCalls;

  private Strace(Process process) {
    this.process = process;
    failedCalls =
        CompletableFuture.supplyAsync(
            () -> process.errorReader().lines().filter(it -> it.endsWith("(INJECTED)")).count(),
            Thread::startVirtualThread);
  }

  /** In this process. {@code calls} and {@code fault} are as in strace's option {@code inject}. */
  public static Strace inject(String calls, String fault, List<Path> files) throws IOException {
    return inject(ProcessHandle.current(), calls, fault, files);
  }

  public static Strace inject(ProcessHandle victim, String calls, String fault, List<Path> files)
      throws IOException {
    List<String> command =
        new ArrayList<>(List.of("strace", "-f", "--failed-only", "--quiet=exit,path-resolution"));
    command.addAll(List.of("-e", "signal=none"));
    command.addAll(List.of("-e", "trace=" + calls, "-e", "inject=" + calls + ":" + fault));
    files.forEach(file -> command.addAll(List.of("-P", file.toString())));
    command.addAll(List.of("-p", String.valueOf(victim.pid())));
    Process process = new ProcessBuilder(command).start();
    String said = String.valueOf(process.errorReader().readLine());
    if (!said.contains("attached")) {
      throw new IOException("strace did not attach: " + said);
    }
    return new Strace(process);
  }

  /** Closes it, and returns how many calls it made fail. */
  public long end() {
    close();
    return failedCalls.join();
  }

  @Override
  public void close() {
    process.toHandle().destroy();
    process.onExit().join();
  }
}
