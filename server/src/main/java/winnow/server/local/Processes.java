package winnow.server.local;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;
import winnow.server.node.NodeJvm;
import winnow.server.node.NodeProcess;

/**
 * A local cluster's processes. They are found by their command lines, never by a remembered pid,
 * which may belong to a stranger by now.
 */
final class Processes {
  private static final Duration POLITE = Duration.ofSeconds(5);
  private static final Duration FORCED = Duration.ofSeconds(30);

  private final Path dir;

  Processes(Path dir) {
    this.dir = dir;
  }

  /** By node name. */
  Map<String, ProcessHandle> running(Layout layout) {
    Map<String, ProcessHandle> found = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      String commandLine = process.info().commandLine().orElse("");
      for (Layout.Slot slot : layout.slots()) {
        if ((serves(commandLine) || NodeJvm.runs(commandLine, dir.resolve(slot.name())))
            && isOurs(process)) {
          found.put(slot.name(), process);
        }
      }
    }
    return found;
  }

  /** Whether it is the process of 'winnow serve', which runs every node. */
  boolean serves(ProcessHandle process) {
    return serves(process.info().commandLine().orElse(""));
  }

  private boolean serves(String commandLine) {
    return NodeJvm.runs(commandLine, dir);
  }

  boolean areServed(Layout layout) {
    return running(layout).values().stream().anyMatch(this::serves);
  }

  /** Throws if 'winnow serve' runs here, since its nodes cannot start or stop one by one. */
  void requireSeparate(Layout layout) {
    if (areServed(layout)) {
      throw new SetupFailure(
          "'winnow serve' runs this database in one process. Stop that first, and see docs/small-site.md.");
    }
  }

  /** Every node's process. Throws if one has stopped. */
  Map<Layout.Slot, ProcessHandle> requireRunning(Layout layout, List<Layout.Slot> slots) {
    Map<String, ProcessHandle> running = running(layout);
    return Maps.toMap(
        slots,
        slot -> Optional.ofNullable(running.get(slot.name())).orElseThrow(() -> lastWords(slot)));
  }

  /** Any user can start a process with a node's command line. */
  private static boolean isOurs(ProcessHandle process) {
    try {
      return TrustedPaths.hasTrustedOwner(Path.of("/proc/" + process.pid()));
    } catch (IOException e) {
      // It has ended.
      return false;
    }
  }

  /** Starts the node in a session of its own, so that it outlives this process and its terminal. */
  ProcessHandle start(Layout layout, Layout.Slot slot) {
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(slot.wrapper());
    command.addAll(NodeJvm.command(layout.settings(dir, slot), layout.slots().size()));
    try {
      Folders.create(Folders.parent(output(slot)));
      Folders.makePrivate(Folders.parent(output(slot)));
      return new ProcessBuilder(command)
          .directory(dir.toFile())
          .redirectInput(new File("/dev/null"))
          .redirectOutput(output(slot).toFile())
          .redirectErrorStream(true)
          .start()
          .toHandle();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + slot.name() + ": " + e.getMessage(), e);
    }
  }

  /** Whether all these nodes have got through their start. Throws if one has stopped. */
  boolean haveStarted(Map<Layout.Slot, ProcessHandle> launched) {
    launched.forEach(
        (slot, process) -> {
          if (ended(process)) {
            throw lastWords(slot);
          }
        });
    return launched.keySet().stream().allMatch(slot -> printed(slot).contains(NodeProcess.STARTED));
  }

  private SetupFailure lastWords(Layout.Slot slot) {
    return new SetupFailure(
        "%s stopped: %s\nIts log is %s."
            .formatted(slot.name(), printed(slot).strip(), Layout.log(dir, slot)));
  }

  private String printed(Layout.Slot slot) {
    try (InputStream output = Files.newInputStream(output(slot))) {
      return new String(output.readNBytes(4096), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void stop(Collection<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroy);
    if (!within(POLITE, () -> processes.stream().allMatch(Processes::ended))) {
      kill(processes);
    }
  }

  static void kill(Collection<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!within(FORCED, () -> processes.stream().allMatch(Processes::ended))) {
      throw new SetupFailure("some of the processes " + processes + " survive SIGKILL.");
    }
  }

  /** Polls, and returns whether the condition came true in time. */
  static boolean within(Duration limit, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    return true;
  }

  /** To the JDK a zombie is alive, and in a container nobody may ever reap it. */
  static boolean ended(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !process.isAlive()
          || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException e) {
      return true;
    }
  }

  /** What the process printed since it was last started. */
  private Path output(Layout.Slot slot) {
    return Layout.log(dir, slot).resolveSibling(slot.name() + ".out");
  }
}
