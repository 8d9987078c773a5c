package winnow.backup.storage;

import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Files that never change once they are written. Slashes in their names divide them into folders.
 * Thread-safe, and several processes may use one at once.
 *
 * <p>Every call sees all that has returned before it. A file that is missing or unreadable, finds
 * no room, or cannot be deleted is a {@link BadFile}. A store that does not answer, or refuses the
 * caller, is a {@link StorageFailure}.
 */
public interface Storage {
  /** The size that a listing gives for what is no file. */
  long NO_FILE = -1;

  /**
   * Durably stores the whole file, or none of it. Returns false, and changes nothing, if another
   * file has the name.
   */
  boolean create(String name, byte[] bytes);

  /** Gives fewer bytes only where the file ends. */
  byte[] read(String name, long offset, int length);

  byte[] read(String name);

  /** Empty if there is no such file. */
  OptionalLong size(String name);

  /** The sizes of all that is directly in a folder, by name. The top folder's name is empty. */
  SortedMap<String, Long> list(String folder);

  /** Erases the files directly in a folder whose own names are chosen, and no folder. */
  void deleteFiles(String folder, Predicate<String> chosen);

  default void deleteFile(String name) {
    int slash = name.lastIndexOf('/');
    deleteFiles(name.substring(0, Math.max(0, slash)), name.substring(slash + 1)::equals);
  }

  /** Erases a folder that the backup has made, with all that is in it. */
  void deleteFolder(String name);

  /** Makes the next reading of the file come from the medium itself. */
  void dropFromCache(String name);

  /** Whether calls take long and cost money, and the store guards the files against decay. */
  boolean isRemote();

  /** For an operator: a file's path or URL. */
  String describe(String name);

  /** Differs between any two places. */
  String identity();

  /** Throws unless it is safe to write here. */
  void requireTrusted();

  /** Makes ready for the process that writes the catalog. */
  Writer openForWriting();

  /** What that process keeps while it runs. */
  interface Writer extends AutoCloseable {
    /**
     * Notes under which name this run reports to the ledger. If the last run had another, {@code
     * withdraw} gets that one first.
     */
    void reportAs(long name, LongConsumer withdraw);

    /** Whether the place itself has gone, as when its disk is unmounted. */
    default boolean isGone() {
      return false;
    }

    default boolean isFull() {
      return false;
    }

    @Override
    default void close() {}
  }
}
