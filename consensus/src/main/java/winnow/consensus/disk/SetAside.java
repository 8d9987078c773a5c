package winnow.consensus.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import winnow.platform.Folders;

/**
 * Log files that a member has given up. They may hold the last copy of a commit, so they stay until
 * the member has caught up with the others. Its methods block.
 */
public record SetAside(Path folder) {
  public void move(Path file) throws IOException {
    Files.move(file, placeFor(file), StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folder);
  }

  public void copy(Path file) throws IOException {
    Folders.sync(Files.copy(file, placeFor(file)));
    Folders.sync(folder);
  }

  public void delete() throws IOException {
    for (String name : Folders.list(folder)) {
      Files.delete(folder.resolve(name));
    }
  }

  /** A later start may give up another file of the same name. */
  private Path placeFor(Path file) throws IOException {
    Folders.create(folder);
    return folder.resolve("dropped-" + file.getFileName() + "-" + UUID.randomUUID());
  }
}
