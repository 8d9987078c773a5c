package winnow.backup.folder;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
        soundStartOf(new StretchFiles(files, stretch, catalog.partitions()))
            .ifPresent(checked::add);
        checked.add(stretch.withDamage());
        // It may have expired meanwhile.
        if (Catalog.read(files).countsAsSound(stretch)) {
          flaws.add(String.valueOf(e.getMessage()));
        }
      }
    }
    return new FolderCheck(catalog.with(checked), flaws);
  }

  /** A flaw in the log leaves the TIDs before it covered. */
  private static Optional<Stretch> soundStartOf(StretchFiles whole) {
    Stretch start = whole.withSoundLog();
    try {
      new StretchFiles(whole.files(), start, whole.partitions())
          .readBack(Workers.READERS, _ -> {}, () -> {});
      return Optional.of(start);
    } catch (BadFile _) {
      return Optional.empty();
    }
  }
}
