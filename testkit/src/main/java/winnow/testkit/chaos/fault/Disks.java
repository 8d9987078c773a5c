package winnow.testkit.chaos.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What can happen to a stopped node's folder. */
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

  /** The files under a folder whose names match, and which are not empty. */
  private static List<Path> shuffledFiles(Path folder, String names, RandomGenerator random)
      throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      List<Path> files =
          all.filter(
                  file ->
                      file.getFileName().toString().matches(names) && file.toFile().length() > 0)
              .sorted()
              .collect(Collectors.toCollection(ArrayList::new));
      Collections.shuffle(files, random);
      return files;
    }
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
