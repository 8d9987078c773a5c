package winnow.platform.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import winnow.platform.Libc;

/**
 * Reads a file for as far as Linux has it in memory. A channel cannot do that, and hides its
 * descriptor, so this opens another at its first read.
 */
final class PageCacheReader {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int NOT_OPEN = -1;

  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(BUFFER_BYTES));

  private final Path path;
  private int descriptor = NOT_OPEN;
  private boolean usable = true;

  PageCacheReader(Path path) {
    this.path = path;
  }

  /** False once it is closed, or if the file system cannot tell what it has in memory. */
  synchronized boolean isUsable() {
    return usable;
  }

  /** Null unless all the bytes are in memory. */
  synchronized byte @Nullable [] read(long offset, int length) {
    try {
      return usable ? readAll(offset, length) : null;
    } catch (IOException _) {
      usable = false;
      return null;
    }
  }

  synchronized void close() throws IOException {
    usable = false;
    int open = descriptor;
    descriptor = NOT_OPEN;
    if (open != NOT_OPEN) {
      Libc.close(open);
    }
  }

  private byte @Nullable [] readAll(long offset, int length) throws IOException {
    if (descriptor == NOT_OPEN) {
      descriptor = Libc.openToRead(path);
    }
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; done += BUFFER_BYTES) {
      int part = Math.min(length - done, BUFFER_BYTES);
      MemorySegment buffer = BUFFER.get().asSlice(0, part);
      if (Libc.readWithoutWaiting(descriptor, buffer, offset + done) < part) {
        return null;
      }
      MemorySegment.copy(buffer, 0, MemorySegment.ofArray(bytes), done, part);
    }
    return bytes;
  }
}
