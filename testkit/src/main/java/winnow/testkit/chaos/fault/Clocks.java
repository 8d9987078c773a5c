package winnow.testkit.chaos.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A time of day for each node, by libfaketime. Monotonic clocks are left alone. */
public final class Clocks implements AutoCloseable {
  private final Path folder;

  public Clocks(Path parent) {
    folder = Disks.newFolder(parent, "clocks-");
    // The loader only warns of a missing library, and the faults would then do nothing.
    set("probe", Duration.ofDays(-36_500));
    Command.run(
        Stream.concat(wrapper("probe").stream(), Stream.of("sh", "-c", "test $(date +%s) -lt 0"))
            .toArray(String[]::new));
  }

  /** A command that execs the node's own. */
  List<String> wrapper(String node) {
    return List.of(
        "env",
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1",
        "FAKETIME_TIMESTAMP_FILE=" + folder.resolve(node),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "FAKETIME_DISABLE_SHM=1",
        "NO_FAKE_STAT=1");
  }

  /** Takes effect within a second. */
  void set(String node, Duration ahead) {
    try {
      Path next = Files.writeString(folder.resolve("next"), "%+d%n".formatted(ahead.toSeconds()));
      Files.move(next, folder.resolve(node), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set the clock of " + node + ": " + e, e);
    }
  }

  @Override
  public void close() {
    Command.run("rm", "-r", "--", folder.toString());
  }
}
