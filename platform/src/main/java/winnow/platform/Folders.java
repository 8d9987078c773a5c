package winnow.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/** A new name survives power loss only once the folder that holds it has been fsynced. */
public final class Folders {
  private Folders() {}

  /** Durably creates the folder and those above it. */
  public static synchronized void create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      create(parent(folder));
      Files.createDirectories(folder);
      sync(parent(folder));
    }
  }

  /** Fsyncs a folder, or a file. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** As du counts them. Files that go away meanwhile count as nothing. */
  public static long allocatedBytes(Path path) {
    String[] names = Objects.requireNonNullElse(path.toFile().list(), new String[0]);
    try {
      return Libc.allocatedBytes(path)
          + Stream.of(names).mapToLong(name -> allocatedBytes(path.resolve(name))).sum();
    } catch (IOException e) {
      return 0;
    }
  }

  public static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
