package winnow.runtime;

import java.io.UncheckedIOException;
import java.util.List;
import winnow.model.message.Heartbeat;

/**
 * A node's folder. Paths are relative, with "/" between names. Thread-safe, as is all that it
 * opens.
 *
 * <p>Damage throws {@link Damaged}. Any other failure, such as a failed fsync, throws {@link
 * java.io.UncheckedIOException}, which stops the node unless it comes from reading a body, or a
 * partition's copy {@link #ranOutOfSpace}.
 */
public interface Disk {
  /** Opens the sorted table in this folder, creating it if need be. */
  KeyValues openKeyValues(String path);

  /** Opens the file, durably creating it and its folders if need be. */
  DataFile openFile(String path);

  /** Durably creates an empty file, unless it exists. False if there is no space even for that. */
  default boolean tryCreate(String path) {
    try {
      openFile(path).close();
      return true;
    } catch (UncheckedIOException failure) {
      if (ranOutOfSpace(failure)) {
        return false;
      }
      throw failure;
    }
  }

  /** The names in a folder, sorted; none if it does not exist. */
  List<String> list(String path);

  /** Durably removes a file, or a folder and all in it, if it exists. All of it must be closed. */
  void delete(String path);

  /** The same for several, which share an fsync. A crash can leave any of them. */
  default void deleteAll(List<String> paths) {
    paths.forEach(this::delete);
  }

  /** The length of a file; 0 if it does not exist. */
  long size(String path);

  /** The space that a file, or a folder and all in it, takes up, as the file system counts it. */
  long allocatedBytes(String path);

  /** Has the next reads of a folder's files come from the device, as far as they are fsynced. */
  default void dropFromPageCache(String folder) {}

  long freeBytes();

  long totalBytes();

  /**
   * What the tables hold only in their write-ahead logs. They will write it once more, as files.
   */
  default long unflushedBytes() {
    return 0;
  }

  /** With less free space than this, the node has to spend its ballast to start. */
  default long startBytes() {
    return 0;
  }

  /** The space that is kept for the records and work that free space. */
  default long reserveBytes() {
    return reserveOf(totalBytes());
  }

  static long reserveOf(long totalBytes) {
    return Math.min(totalBytes / 20, 4L << 30);
  }

  /**
   * Whether the last bytes have gone, which no work of Winnow's takes. A write would stop the node,
   * so saves wait.
   */
  default boolean isExhausted() {
    return isExhausted(freeBytes(), reserveBytes());
  }

  static boolean isExhausted(long freeBytes, long reserveBytes) {
    return freeBytes < Math.min(reserveBytes / 64, 1 << 20);
  }

  /** Whether an operation failed only for want of space, so that its owner may wait for some. */
  boolean ranOutOfSpace(UncheckedIOException failure);

  /** Throws a failure of the disk again, and so stops the node, unless it only lacked space. */
  default void rethrowIfFatal(RuntimeException failure) {
    if (failure instanceof UncheckedIOException ofDisk && !ranOutOfSpace(ofDisk)) {
      throw failure;
    }
  }

  default Heartbeat.Space space() {
    long reserve = reserveBytes();
    long free = freeBytes();
    if (free < reserve) {
      return Heartbeat.Space.FULL;
    }
    return free < 2 * reserve ? Heartbeat.Space.LOW : Heartbeat.Space.AMPLE;
  }

  /** A table's new files are written before the old go, and others write meanwhile. */
  default boolean hasRoomToRewrite(long bytes) {
    return 2 * bytes <= freeBytes();
  }

  default boolean isFull() {
    return space() == Heartbeat.Space.FULL;
  }
}
