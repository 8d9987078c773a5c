package winnow.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The real program of an earlier release, which is built from the git history at its first run. */
record OlderRelease(Path sources) {
  static final String V_0_3_0 = "e2d49607";
  static final String V_0_4_0 = "42a5cac3";
  static final String V_0_5_0 = "ec9a704a";

  /** All tests share one copy, so that each release is built once. */
  static OlderRelease of(String commit) throws IOException, InterruptedException {
    Path releases = Files.createDirectories(Programs.CHECKOUT.resolve("target/releases"));
    Path sources = releases.resolve(commit);
    try (FileChannel lock = FileChannel.open(releases.resolve("lock"), CREATE, WRITE)) {
      lock.lock();
      if (!Files.exists(sources)) {
        String archive = releases.resolve("sources.tar").toString();
        SharedCluster.needs(
            Programs.run(Programs.CHECKOUT, "git", "archive", "-o", archive, commit).exit() == 0,
            "a checkout with the git history");
        Path unpacked = Files.createTempDirectory(releases, commit);
        Programs.run(unpacked, "tar", "-xf", archive).succeeded();
        Files.move(unpacked, sources);
      }
    }
    return new OlderRelease(sources);
  }

  /** Runs its {@code winnow} command. */
  Programs.Result run(Object... words) throws IOException, InterruptedException {
    return Programs.run(
        sources,
        Stream.concat(Stream.of(sources.resolve("winnow")), Stream.of(words))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  /** Starts a cluster of small nodes. */
  void up(Path dir, String... counts) throws IOException, InterruptedException {
    Stream<String> usual =
        Stream.of(
            "up", "--dir=" + dir, "--port=0", "--grace=2s", "--partitions=2", "--memory-mib=768");
    run(Stream.concat(usual, Stream.of(counts)).toArray()).succeeded();
  }
}
