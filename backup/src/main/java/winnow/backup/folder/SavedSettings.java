package winnow.backup.folder;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A backup's small file of settings. It is kept twice, as the catalog is. */
public final class SavedSettings {
  private static final List<String> FILES = List.of("settings", "settings-copy");

  private SavedSettings() {}

  /** Nothing if an earlier release wrote the backup, or if both files are damaged. */
  public static Optional<Piece.Settings> read(Path folder) {
    return FILES.stream().flatMap(name -> read(folder, name).stream()).findFirst();
  }

  /** Names each file that is damaged or missing. A backup of an earlier release has neither. */
  public static void check(Path folder, Consumer<String> notes) {
    if (FILES.stream().anyMatch(name -> Files.exists(folder.resolve(name)))) {
      FILES.stream()
          .filter(name -> read(folder, name).isEmpty())
          .forEach(
              name ->
                  notes.accept(
                      folder.resolve(name) + " is damaged or missing; it holds only settings"));
    }
  }

  /** Writes only a file that differs or is damaged. The caller holds the folder. */
  public static void save(BackupFolder folder, Piece.Settings settings) {
    for (String name : FILES) {
      if (!read(folder.path(), name).equals(Optional.of(settings))) {
        try (FrameWriter file = FrameWriter.unpublished(folder.path(), name, Extent.NONE)) {
          file.add(settings);
          file.publish();
        }
      }
    }
  }

  private static Optional<Piece.Settings> read(Path folder, String name) {
    List<Piece> pieces = new ArrayList<>();
    try {
      FrameReader.readWhole(folder, name, pieces::add);
    } catch (BadFile e) {
      return Optional.empty();
    }
    return pieces.size() == 1 && pieces.getFirst() instanceof Piece.Settings settings
        ? Optional.of(settings)
        : Optional.empty();
  }
}
