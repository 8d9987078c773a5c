package winnow.platform.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import winnow.platform.Folders;
import winnow.platform.Libc;

/**
 * A file that holds nothing but space. Opening a table writes to it, so a store whose disk has
 * reached zero could not start, not even to serve reads and hand its partitions over.
 */
public final class Ballast {
  private static final long BYTES = 8 << 20;

  private Ballast() {}

  /** Before anything is opened: gives the space up if the disk has little else. */
  public static void dropIfNeeded(Path node) throws IOException {
    if (Files.getFileStore(FolderDisk.dataFolder(node)).getUsableSpace() < BYTES) {
      Files.deleteIfExists(file(node));
      // Some file systems count the space as free only once the removal is durable.
      Folders.sync(FolderDisk.dataFolder(node));
    }
  }

  /** Takes the space, unless it has it. The caller has seen that the disk has room. */
  public static void take(Path node) throws IOException {
    if (Folders.allocatedBytes(file(node)) < BYTES) {
      Libc.allocate(Files.write(file(node), new byte[0]), BYTES);
    }
  }

  /** What a node's folder takes up for its work, which is all but this file. */
  public static long bytesBeside(Path node) {
    return Folders.allocatedBytes(node) - Folders.allocatedBytes(file(node));
  }

  private static Path file(Path node) {
    return FolderDisk.dataFolder(node).resolve("ballast");
  }
}
