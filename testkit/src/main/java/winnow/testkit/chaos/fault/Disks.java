package winnow.testkit.chaos.fault;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import winnow.world.real.Strace;

/** What can happen to a node's folder. */
public final class Disks {
  private static final int FILES_DAMAGED = 4;
  private static final int BYTES_DAMAGED = 8;
  private static final int PROBES = 2000;

  private Disks() {}

  static Path newFolder(Path parent, String prefix) {
    try {
      return Files.createTempDirectory(Files.createDirectories(parent), prefix).toAbsolutePath();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make a folder in " + parent + ": " + e, e);
    }
  }

  static void wipe(Path folder) {
    try {
      MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot empty " + folder + ": " + e, e);
    }
  }

  static void backUp(Path folder) {
    copy(folder, Path.of(folder + ".old"));
  }

  public static void copy(Path folder, Path to) {
    Command.run("cp", "-aT", "--sparse=always", "--", folder.toString(), to.toString());
  }

  static void rollBack(Path folder) {
    wipe(folder);
    Command.run("mv", "-T", folder + ".old", folder.toString());
    // Or a later power loss would empty the copy's files.
    Command.run("sync", "--file-system", folder.toString());
  }

  /** Inverts a few bytes of a few files whose names match, and says how many it found to invert. */
  static String damage(Path folder, String names, RandomGenerator random) {
    try {
      List<Path> files = shuffledFiles(folder, names, random);
      List<String> done = new ArrayList<>();
      for (Path file : files.subList(0, Math.min(FILES_DAMAGED, files.size()))) {
        done.add(
            invert(file, random)
                + " bytes of "
                + folder.getFileName()
                + "/"
                + folder.relativize(file));
      }
      return done.isEmpty() ? "no such file in " + folder.getFileName() : String.join(", ", done);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot damage " + folder + ": " + e, e);
    }
  }

  static void loseSegments(Path folder, RandomGenerator random) {
    try {
      List<Path> files = shuffledFiles(folder, ".*\\.seg", random);
      if (!files.isEmpty()) {
        try (var channel = FileChannel.open(files.getLast(), StandardOpenOption.WRITE)) {
          channel.truncate(channel.size() / 2);
        }
        Files.delete(files.getFirst());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot damage " + folder + ": " + e, e);
    }
  }

  /** Makes one in so many of these calls on the present files whose names match give EIO. */
  static Strace failReads(ProcessHandle node, Path folder, String names, String calls, int every) {
    try {
      // With no path at all, strace would fail the reads of sockets too.
      List<Path> paths = new ArrayList<>(List.of(folder));
      paths.addAll(files(folder, names));
      String fault = "error=EIO:when=%d+%d".formatted(every, every);
      return Strace.inject(node, calls, fault, paths);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot fail reads in " + folder + ": " + e, e);
    }
  }

  private static List<Path> shuffledFiles(Path folder, String names, RandomGenerator random) {
    List<Path> files = new ArrayList<>(files(folder, names));
    Collections.shuffle(files, random);
    return files;
  }

  /** What is under a folder, matches the names and is not empty. Its node may be running. */
  private static List<Path> files(Path folder, String names) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile()))
        .filter(file -> file.getName().matches(names) && file.length() > 0)
        .map(File::toPath)
        .sorted()
        .toList();
  }

  /** Passes over zeros, which are mostly holes and unused space. */
  private static int invert(Path file, RandomGenerator random) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      int inverted = 0;
      for (int probe = 0; probe < PROBES && inverted < BYTES_DAMAGED; probe++) {
        long position = random.nextLong(channel.size());
        var one = ByteBuffer.allocate(1);
        channel.read(one, position);
        if (one.get(0) != 0) {
          channel.write(ByteBuffer.wrap(new byte[] {(byte) ~one.get(0)}), position);
          inverted++;
        }
      }
      return inverted;
    }
  }
}
