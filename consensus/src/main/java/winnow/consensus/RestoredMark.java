package winnow.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import winnow.platform.Folders;

/**
 * An empty file beside a member's log. It keeps an operator's word that all the ledger's disks are
 * older copies, through any crash, until a leader has acted on it.
 */
public record RestoredMark(Path logFolder) {
  public boolean isSet() {
    return Folders.exists(file());
  }

  /** Blocks until it is durable. */
  public void set() {
    Folders.replace(file(), "", "rw-------");
  }

  /** Blocks. */
  void clear() throws IOException {
    Files.deleteIfExists(file());
    Folders.sync(Folders.parent(file()));
  }

  private Path file() {
    return logFolder.resolveSibling(logFolder.getFileName() + ".restored");
  }
}
