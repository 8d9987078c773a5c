package winnow.backup.folder;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import winnow.platform.Folders;

/** Lets one process at a time write a file of a scan. The lock ends with the process. */
public final class ScanClaim {
  private ScanClaim() {}

  /**
   * Runs {@code publish}, unless the file has its name already. Returns false if another process is
   * at it.
   */
  public static boolean publishOnce(Path folder, String name, Runnable publish) {
    Path lock = folder.resolve(name + ".lock");
    try {
      if (!Folders.exists(folder.resolve(name))) {
        Folders.create(Folders.parent(lock));
        try (var file =
            FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
          if (!BackupFolder.tryLock(file)) {
            return false;
          }
          if (!Folders.exists(folder.resolve(name))) {
            publish.run();
          }
        }
      }
      // Whoever makes the lock anew will find the file.
      Files.deleteIfExists(lock);
      return true;
    } catch (IOException e) {
      throw new BadFile(lock, e);
    }
  }
}
