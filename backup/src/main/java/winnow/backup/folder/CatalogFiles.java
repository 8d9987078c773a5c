package winnow.backup.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.platform.Folders;

/** Nothing can be restored without the catalog, so a folder has it twice. */
final class CatalogFiles {
  static final String FIRST = "catalog";
  static final String COPY = "catalog-copy";

  private CatalogFiles() {}

  static boolean exist(Path folder) {
    return Folders.exists(folder.resolve(FIRST)) || Folders.exists(folder.resolve(COPY));
  }

  static Catalog read(Path folder, Consumer<String> notes) {
    try {
      return readOne(folder, FIRST);
    } catch (BadFile first) {
      try {
        Catalog copy = readOne(folder, COPY);
        notes.accept("%s, so %s is used.".formatted(first.getMessage(), COPY));
        return copy;
      } catch (BadFile second) {
        first.addSuppressed(second);
        throw first;
      }
    }
  }

  /** Nothing is reported or deleted until both are durable, so either of them will do. */
  static void write(Path folder, Catalog catalog) {
    writeOne(folder, FIRST, catalog);
    writeOne(folder, COPY, catalog);
  }

  static boolean bothHold(Path folder, Catalog catalog) {
    try {
      return readOne(folder, FIRST).equals(catalog) && readOne(folder, COPY).equals(catalog);
    } catch (BadFile e) {
      return false;
    }
  }

  /** Gives the copy's room to a catalog that is smaller. The next write brings the copy back. */
  static void writeOnAFullDisk(Path folder, Catalog catalog) {
    readOne(folder, FIRST);
    try {
      Files.deleteIfExists(FrameWriter.partial(folder, COPY));
      Files.deleteIfExists(folder.resolve(COPY));
      Folders.sync(folder);
    } catch (IOException e) {
      throw new BadFile(folder.resolve(COPY), e);
    }
    writeOne(folder, FIRST, catalog);
  }

  private static void writeOne(Path folder, String name, Catalog catalog) {
    int version = catalog.replaced().isEmpty() ? Frames.USUAL_VERSION : Frames.VERSION;
    try (FrameWriter file = FrameWriter.unpublished(folder, name, version)) {
      file.add(new Piece.Contents(catalog));
      file.publish();
    }
  }

  private static Catalog readOne(Path folder, String name) {
    List<Piece> pieces = new ArrayList<>();
    FrameReader.readWhole(folder, name, pieces::add);
    if (pieces.size() == 1 && pieces.getFirst() instanceof Piece.Contents(Catalog catalog)) {
      return catalog;
    }
    throw new BadFile(folder.resolve(name), "is not a backup's catalog");
  }
}
