package winnow.runtime;

import java.nio.ByteBuffer;

/** A file of raw bytes. A crash may drop any write or punch since the last {@link #sync}. */
public interface DataFile extends AutoCloseable {
  int PAGE_BYTES = 4096;

  long size();

  void write(long offset, ByteBuffer bytes);

  /** Holes, and whatever lies past the end, read as zeros. */
  byte[] read(long offset, int length);

  /** Gives whole pages back to the file system. The size stays. */
  void punch(long offset, long length);

  void truncate(long size);

  void sync();

  @Override
  void close();
}
