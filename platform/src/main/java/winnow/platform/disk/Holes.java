package winnow.platform.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.platform.SetupFailure;
import winnow.runtime.DataFile;

/** A store gives space back by punching holes, and would stop at the first one that fails. */
public final class Holes {
  static final String PROBE = "punch-probe";

  private Holes() {}

  /**
   * Refuses a folder on a file system without them. It writes no byte, since the disk may be full.
   */
  public static void require(Path folder) throws IOException {
    Path probe = Files.write(folder.resolve(PROBE), new byte[0]);
    try {
      Libc.punchHole(probe, 0, DataFile.PAGE_BYTES);
    } catch (IOException e) {
      throw new SetupFailure(
          "the file system of %s cannot punch holes (%s), so a store there could not give space back."
                  .formatted(folder, e.getMessage())
              + " Give the store a folder on one that can, such as ext4 or XFS.",
          e);
    } finally {
      Files.delete(probe);
    }
  }

  /** Refuses segments that another folder shares, since a hole in one name is a hole in all. */
  public static void requireOwnSegments(Path folder) throws IOException {
    for (String name : Folders.list(folder)) {
      Path path = folder.resolve(name);
      if (name.endsWith(".seg") && (int) Files.getAttribute(path, "unix:nlink") > 1) {
        throw new SetupFailure(
            path
                + " has other hard links, and freeing space here would destroy their bodies."
                + " Replace the other folder with a real copy, as 'cp -a' makes, or delete it.");
      }
      // A volume that is mounted here has that folder, which only root may read.
      if (!name.equals("lost+found") && Folders.isFolder(path)) {
        requireOwnSegments(path);
      }
    }
  }
}
