package winnow.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A file of raw bytes. A crash may drop any write or punch since the last {@link #sync}. */
public interface DataFile extends AutoCloseable {
  int PAGE_BYTES = 4096;

  long size();

  void write(long offset, ByteBuffer bytes);

  /**
   * Like {@link #write}, but gives the disk one small piece at a time, so that another file's fsync
   * never queues behind all of it. Nothing is durable before {@link #sync}.
   */
  default void writeGently(long offset, ByteBuffer bytes) {
    write(offset, bytes);
  }

  /** Holes, and whatever lies past the end, read as zeros. */
  byte[] read(long offset, int length);

  /** Like {@link #read}, but null if that would wait for the disk, or fail. */
  default byte @Nullable [] readIfInMemory(long offset, int length) {
    return null;
  }

  /** Like {@link #read}, but a page that the disk cannot read is zeros too, and is reported. */
  default byte[] readOrZeros(long offset, int length, LongConsumer onUnreadablePage) {
    try {
      return read(offset, length);
    } catch (UncheckedIOException _) {
      byte[] bytes = new byte[length];
      for (int done = 0; done < length; ) {
        long at = offset + done;
        int part = (int) Math.min(length - done, PAGE_BYTES - at % PAGE_BYTES);
        try {
          System.arraycopy(read(at, part), 0, bytes, done, part);
        } catch (UncheckedIOException _) {
          onUnreadablePage.accept(at - at % PAGE_BYTES);
        }
        done += part;
      }
      return bytes;
    }
  }

  /** Gives whole pages back to the file system. The size stays. */
  void punch(long offset, long length);

  void truncate(long size);

  void sync();

  @Override
  void close();
}
