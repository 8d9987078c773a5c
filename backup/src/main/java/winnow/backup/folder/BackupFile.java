package winnow.backup.folder;

import java.util.function.Consumer;
import winnow.backup.storage.BadFile;

/**
 * One of the files that a catalog lists, whether it is stored whole or in parts. A flaw is a {@link
 * BadFile}, which names the stored file.
 */
public interface BackupFile {
  /** Hands over only pieces that are sound and belong here. Those of a log come newest first. */
  void read(Selection wanted, Consumer<Piece> receiver);

  /** Reads all of it from the medium itself. */
  void readBack(Consumer<Piece> receiver);

  /** Checks that all of it is there, at its length. It reads little. */
  void glance();

  void delete();

  /** Passes over the rest of a file that is damaged. */
  default void readWhatIsSound(Selection wanted, Consumer<Piece> receiver) {
    try {
      read(wanted, receiver);
    } catch (BadFile _) {
      // Another file may have what is wanted.
    }
  }
}
