package winnow.backup.folder;

import java.util.ArrayList;
import java.util.List;
import winnow.backup.Workers;
import winnow.backup.storage.BadFile;

/**
 * What a reading of all a backup's files has found.
 *
 * @param proven the catalog, which covers only the TIDs whose files were read and are sound
 * @param flaws names an unsound file of each stretch that the folder's own catalog counts as sound
 */
public record FolderCheck(Catalog proven, List<String> flaws) {
  /** It changes nothing, and the backup may be running. */
  public static FolderCheck of(BackupFiles files) {
    Catalog catalog = Catalog.read(files);
    List<Stretch> checked = new ArrayList<>();
    List<String> flaws = new ArrayList<>();
    for (Stretch stretch : catalog.stretches()) {
      try {
        if (!stretch.damaged()) {
          new StretchFiles(files, stretch, catalog.partitions())
              .readBack(Workers.READERS, _ -> {}, () -> {});
        }
        checked.add(stretch);
      } catch (BadFile e) {
        checked.add(stretch.withDamage());
        // It may have expired meanwhile.
        if (Catalog.read(files).countsAsSound(stretch)) {
          flaws.add(String.valueOf(e.getMessage()));
        }
      }
    }
    return new FolderCheck(catalog.with(checked), flaws);
  }
}
