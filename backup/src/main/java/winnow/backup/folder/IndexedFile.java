package winnow.backup.folder;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import winnow.backup.storage.BadFile;

/** A file in parts, which is whole once it has an index of them. */
record IndexedFile(BackupFiles files, String folder) implements BackupFile {
  static final String INDEX = "/index";

  @Override
  public void read(Selection wanted, Consumer<Piece> receiver) {
    for (Part part : parts()) {
      if (wanted.parts().test(part.cover().summary())) {
        piecesOf(part).forEach(receiver);
      }
    }
  }

  @Override
  public void readBack(Consumer<Piece> receiver) {
    files.storage().dropFromCache(folder + INDEX);
    for (Part part : parts()) {
      files.storage().dropFromCache(part.cover().name());
      piecesOf(part).forEach(receiver);
    }
  }

  @Override
  public void glance() {
    Map<String, Long> sizes = files.storage().list(folder);
    for (Part part : parts()) {
      String name = part.cover().name();
      if (sizes.getOrDefault(name.substring(folder.length() + 1), 0L) != part.bytes()) {
        // This says what is wrong with it.
        piecesOf(part);
      }
    }
  }

  @Override
  public void delete() {
    files.storage().deleteFolder(folder);
  }

  boolean isWhole() {
    return files.storage().size(folder + INDEX).isPresent();
  }

  /** Another process may have been quicker, and has then listed the same parts. */
  void writeIndex(List<Part> parts) {
    var _ = files.create(folder + INDEX, Draft.of(parts.stream().map(Piece.Indexed::new).toList()));
  }

  List<Part> parts() {
    return files.read(folder + INDEX).pieces().stream()
        .map(piece -> ((Piece.Indexed) piece).part())
        .toList();
  }

  private List<Piece> piecesOf(Part part) {
    BackupFiles.Contents found = files.read(part.cover().name());
    if (!found.cover().equals(part.cover())) {
      throw files.bad(part.cover().name(), BadFile.FOREIGN);
    }
    return found.pieces();
  }
}
