package winnow.store.repair;

import winnow.runtime.Disk;

/**
 * An empty file beside the segments, which says that they have damage that no check has been
 * through.
 *
 * <p>A write can hide damage, as when it makes a short file long again. The rows are saved only
 * afterwards, and go back if a catching up is given up, while the files stay as they are. So the
 * files keep this note themselves. It is thread-safe, and its methods block. It locks the disk and
 * not itself, since that is the one lock that the simulator knows of.
 */
final class DamageNote {
  private static final String NAME = "unchecked";

  private final Disk disk;
  private final String folder;
  private volatile long writes;

  DamageNote(Disk disk, String folder) {
    this.disk = disk;
    this.folder = folder;
    writes = disk.list(folder).contains(NAME) ? 1 : 0;
  }

  /** It is 0 if there has been no note since the copy was opened. This does not block. */
  long writes() {
    return writes;
  }

  void write() {
    synchronized (disk) {
      disk.openFile(folder + "/" + NAME).close();
      writes++;
    }
  }

  /** Does nothing if it has been written more often than that. */
  void removeAfter(long checkedWrites) {
    synchronized (disk) {
      if (writes == checkedWrites) {
        disk.delete(folder + "/" + NAME);
      }
    }
  }
}
