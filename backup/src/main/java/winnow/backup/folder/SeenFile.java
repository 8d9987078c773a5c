package winnow.backup.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import winnow.model.PositionsSeen;
import winnow.platform.Folders;

/**
 * Where the stores stood when they gave an assistant one partition's objects. Only the backup
 * writes the catalog, so the positions wait here until it takes them.
 */
public record SeenFile(Path folder, Stretch stretch, int partition) {
  /** Adds to what earlier assistants left. The caller must have the partition's claim. */
  public void add(PositionsSeen seen) {
    readInto(seen);
    try (FrameWriter file = FrameWriter.unpublished(folder, name(), Extent.NONE)) {
      file.add(new Piece.Seen(seen.bounds()));
      file.publish();
    }
  }

  public void readInto(PositionsSeen seen) {
    if (Folders.exists(folder.resolve(name()))) {
      FrameReader.readWhole(
          folder, name(), piece -> ((Piece.Seen) piece).bounds().forEach(seen::add));
    }
  }

  /** Once the catalog has them. */
  public void delete() {
    try {
      Files.deleteIfExists(folder.resolve(name()));
    } catch (IOException e) {
      throw new BadFile(folder.resolve(name()), e);
    }
  }

  private String name() {
    return stretch.objectsFile(partition) + ".seen";
  }
}
