package winnow.platform.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.runtime.Disk;

/**
 * A file that holds nothing but space. Opening a table or the ledger's log writes to it, so a node
 * whose disk has reached zero could not start, not even to serve reads and hand its partitions
 * over. The file has enough for a few starts, and for the tables' write-ahead logs, which opening
 * turns into files. A start takes only what it lacks.
 */
public final class Ballast {
  /** A ledger member may copy its open log file twice, which has up to 4 MiB. */
  static final long START_BYTES = 10 << 20;

  private static final int STARTS = 3;

  /** The file grows by no less than this. */
  private static final long STEP_BYTES = 1 << 20;

  private Ballast() {}

  /** Gives up what the disk lacks for a start that opens write-ahead logs of this size. */
  public static synchronized void makeRoom(Path node, long logBytes) throws IOException {
    long size = Folders.allocatedBytes(file(node));
    if (size == 0) {
      return;
    }
    long lacking = START_BYTES + logBytes - Files.getFileStore(file(node)).getUsableSpace();
    if (lacking > 0) {
      Files.delete(file(node));
      // Some file systems count the space as free only once the removal is durable.
      Folders.sync(FolderDisk.dataFolder(node));
      take(node, size - lacking);
    }
  }

  /**
   * Takes what the next starts will need, as far as that leaves the running node room. A surplus is
   * given up, or it could keep the disk full. It stays only if the disk is down to its last bytes,
   * since whatever took those would take it too.
   */
  public static synchronized void adjust(Path node, Disk disk) throws IOException {
    long logs = disk.unflushedBytes();
    long size = Folders.allocatedBytes(file(node));
    long wanted = STARTS * START_BYTES + logs;
    long free = disk.freeBytes();
    long affordable = Math.min(wanted, size + free - logs - 2 * START_BYTES);
    long slack = disk.isFull() ? STEP_BYTES : START_BYTES;
    if (affordable >= size + STEP_BYTES) {
      take(node, affordable);
    } else if (size > wanted + slack && free >= STEP_BYTES) {
      Files.delete(file(node));
      take(node, wanted);
    }
  }

  /** Keeps room for one small file, on a node that has no other use for ballast. */
  public static synchronized void keepLittle(Path node) {
    take(node, STEP_BYTES);
  }

  /** What a node's folder takes up for its work, which is all but this file. */
  public static long bytesBeside(Path node) {
    return Folders.allocatedBytes(node.toAbsolutePath().normalize(), file(node)::equals);
  }

  private static void take(Path node, long bytes) {
    try {
      if (bytes > 0) {
        Files.write(file(node), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        Libc.allocate(file(node), bytes);
      }
    } catch (IOException _) {
      // Something else has taken the space. The node runs without, and tries again once there is
      // room.
    }
  }

  private static Path file(Path node) {
    return FolderDisk.dataFolder(node).resolve("ballast");
  }
}
