package winnow.world;

import winnow.runtime.Unavailable;

/** One program's right to use a path. It ends with a close, or with the program. */
final class Handle {
  private final MemoryDisk disk;
  private final String path;
  private final Stored stored;
  private final int life;
  private boolean closed;

  Handle(MemoryDisk disk, String path, Stored stored) {
    if (stored instanceof StoredTable && stored.handles > 0) {
      throw new IllegalStateException(path + " is already open");
    }
    this.disk = disk;
    this.path = path;
    this.stored = stored;
    life = disk.life();
    stored.handles++;
  }

  String path() {
    return path;
  }

  void check() {
    disk.access();
    if (life != disk.life()) {
      throw new MemoryDisk.PowerCut();
    }
    if (closed) {
      throw new Unavailable(path + " is closed");
    }
  }

  boolean isCold() {
    return disk.cache().isCold();
  }

  /** A part is a row's key, or a page's number. */
  boolean isInMemory(byte[] part) {
    return disk.cache().has(path, part);
  }

  void noteRead(byte[] part) {
    disk.cache().read(path, part, !disk.isInOffloadedWork());
  }

  void noteSeek() {
    if (disk.isInOffloadedWork()) {
      disk.cache().noteSeek();
    }
  }

  void noteWritten(byte[] part) {
    disk.cache().hold(path, part);
  }

  void beforeRead() {
    check();
    disk.beforeRead();
  }

  /** Comes before a change that may need so much new space. */
  void step(long bytes) {
    check();
    disk.step();
    disk.claim(bytes);
  }

  void close() {
    if (!closed && life == disk.life()) {
      stored.handles--;
    }
    closed = true;
  }
}
