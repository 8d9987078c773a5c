package winnow.platform.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import winnow.platform.Libc;
import winnow.runtime.DataFile;
import winnow.runtime.Unavailable;

/** A file with holes. Nothing may interrupt a thread that uses it, since that would close it. */
final class SparseFile implements DataFile {
  /** The JDK copies each transfer through a native buffer that its thread then keeps. */
  private static final int TRANSFER_BYTES = 256 << 10;

  /** A disk that writes 400 MB/s takes a third of a millisecond for this. */
  private static final int GENTLE_BYTES = 128 << 10;

  /** Without it, the slower of two threads that extend one file could shorten it. */
  private static final Object EXTENDING = new Object();

  private interface Operation {
    long run() throws IOException;
  }

  private final Path path;
  private final FileChannel channel;
  private final PageCacheReader cached;

  SparseFile(Path path) throws IOException {
    this(
        path,
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
  }

  SparseFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
    cached = new PageCacheReader(path);
  }

  @Override
  public long size() {
    return attempt("measure", channel::size);
  }

  @Override
  public void write(long offset, ByteBuffer bytes) {
    long origin = offset - bytes.position();
    if (bytes.hasRemaining()) {
      extendTo(offset + bytes.remaining());
    }
    while (bytes.hasRemaining()) {
      int at = bytes.position();
      ByteBuffer piece = bytes.slice(at, Math.min(bytes.remaining(), TRANSFER_BYTES));
      bytes.position(at + (int) attempt("write", () -> channel.write(piece, origin + at)));
    }
  }

  /** The last piece is left to the fsync. */
  @Override
  public void writeGently(long offset, ByteBuffer bytes) {
    long origin = offset - bytes.position();
    while (bytes.remaining() > GENTLE_BYTES) {
      extendTo(origin + bytes.limit());
      int at = bytes.position();
      write(origin + at, bytes.slice(at, GENTLE_BYTES));
      attempt(
          "write",
          () -> {
            Libc.writeOut(path, origin + at, GENTLE_BYTES);
            return 0;
          });
      bytes.position(at + GENTLE_BYTES);
    }
    write(origin + bytes.position(), bytes);
  }

  @Override
  public byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      long at = offset + done;
      ByteBuffer piece = ByteBuffer.wrap(bytes, done, Math.min(length - done, TRANSFER_BYTES));
      int count = (int) attempt("read", () -> channel.read(piece, at));
      if (count < 0) {
        break;
      }
      done += count;
    }
    return bytes;
  }

  /** A file system that cannot tell, such as tmpfs, is taken to have everything in memory. */
  @Override
  public byte @Nullable [] readIfInMemory(long offset, int length) {
    byte[] bytes = cached.read(offset, length);
    try {
      return bytes != null || cached.isUsable() ? bytes : read(offset, length);
    } catch (UncheckedIOException _) {
      return null;
    }
  }

  @Override
  public void punch(long offset, long length) {
    attempt(
        "punch a hole in",
        () -> {
          // Asking for the size also fails if the file is closed.
          if (channel.size() > offset && length > 0) {
            Libc.punchHole(path, offset, length);
          }
          return 0;
        });
  }

  @Override
  public void truncate(long size) {
    // A channel only ever shortens its file.
    attempt("truncate", () -> channel.truncate(size).size());
    extendTo(size);
  }

  /**
   * No write may itself lengthen the file. XFS answers such a write by allocating space beyond it,
   * and a later write further on would trap that space inside the file, where nothing frees it.
   */
  private void extendTo(long size) {
    if (size() >= size) {
      return;
    }
    synchronized (EXTENDING) {
      attempt(
          "extend",
          () -> {
            if (channel.size() < size) {
              try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                file.setLength(size);
              }
            }
            return 0;
          });
    }
  }

  @Override
  public void sync() {
    attempt(
        "fsync",
        () -> {
          channel.force(true);
          return 0;
        });
  }

  @Override
  public void close() {
    attempt(
        "close",
        () -> {
          channel.close();
          cached.close();
          return 0;
        });
  }

  private long attempt(String verb, Operation operation) {
    try {
      return operation.run();
    } catch (ClosedChannelException e) {
      throw new Unavailable(path + " is closed");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e.getMessage(), e);
    }
  }
}
