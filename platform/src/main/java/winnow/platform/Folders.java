package winnow.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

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

  public static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
