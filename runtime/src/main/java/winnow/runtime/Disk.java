package winnow.runtime;

import java.util.List;
import winnow.model.message.Heartbeat;

/**
 * A node's folder. Paths are relative, with "/" between names. Thread-safe, as is all that it
 * opens.
 *
 * <p>Damage throws {@link Damaged}. Any other failure, such as a failed fsync, throws {@link
 * java.io.UncheckedIOException}, which stops the node unless it comes from reading a body.
 */
public interface Disk {
  /** Opens the sorted table in this folder, creating it if need be. */
  KeyValues openKeyValues(String path);

  /** Opens the file, durably creating it and its folders if need be. */
  DataFile openFile(String path);

  /** The names in a folder, sorted; none if it does not exist. */
  List<String> list(String path);

  /** Durably removes a file, or a folder and all in it, if it exists. All of it must be closed. */
  void delete(String path);

  /** The length of a file; 0 if it does not exist. */
  long size(String path);

  /** The space that a file, or a folder and all in it, takes up, as the file system counts it. */
  long allocatedBytes(String path);

  long freeBytes();

  long totalBytes();

  default Heartbeat.Space space() {
    long reserve = Math.min(totalBytes() / 20, 4L << 30);
    long free = freeBytes();
    if (free < reserve) {
      return Heartbeat.Space.FULL;
    }
    return free < 2 * reserve ? Heartbeat.Space.LOW : Heartbeat.Space.AMPLE;
  }

  default boolean isFull() {
    return space() == Heartbeat.Space.FULL;
  }
}
