package winnow.backup.folder;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.backup.storage.BadFile;

/**
 * A file of the log, of which the catalog counts the parts. Any later ones are passed over. Its
 * index only saves calls, and a file that is short, or whose writer was stopped, has none.
 */
record LogParts(BackupFiles files, String folder, Stretch.LogFile listed) implements BackupFile {
  private static final int PARTS_AT_ONCE = 8;
  private static final int COVERS_AT_ONCE = 32;

  @Override
  public void read(Selection wanted, Consumer<Piece> receiver) {
    List<String> names =
        wanted.equals(Selection.ALL)
            ? names().toList()
            : parts().stream()
                .map(Part::cover)
                .filter(cover -> wanted.parts().test(cover.summary()))
                .map(Cover::name)
                .toList();
    Sequels joined = new Sequels(wanted.joined(), receiver);
    names.reversed().stream()
        .gather(Gatherers.mapConcurrent(PARTS_AT_ONCE, files::read))
        .forEach(part -> part.pieces().reversed().forEach(joined));
    joined.requireAllJoined(files, folder);
  }

  @Override
  public void readBack(Consumer<Piece> receiver) {
    names().forEach(files.storage()::dropFromCache);
    read(Selection.ALL, receiver);
    if (index().isWhole()) {
      index().parts();
    }
  }

  @Override
  public void glance() {
    Map<String, Long> sizes = files.storage().list(folder);
    long bytes =
        names().mapToLong(it -> sizes.getOrDefault(it.substring(folder.length() + 1), 0L)).sum();
    if (bytes != listed.durable().bytes()) {
      // This says which part is wrong.
      read(Selection.ALL, _ -> {});
    }
  }

  @Override
  public void delete() {
    index().delete();
  }

  /** The first parts of a file, which have every commit through a TID. */
  record Steps(int parts, long through) {}

  /** Those before the first flaw. A file from before format 5 has none. */
  Steps soundSteps() {
    Steps sound = new Steps(0, listed.after());
    try {
      for (int number = 0; number < listed.parts(); number++) {
        if (files.read(PartWriter.nameOf(folder, number)).pieces().getLast()
            instanceof Piece.StepEnd(long through)) {
          sound = new Steps(number + 1, through);
        }
      }
    } catch (BadFile _) {
      // The steps before it need nothing that follows.
    }
    return sound;
  }

  private List<Part> parts() {
    try {
      return index().parts().subList(0, listed.parts());
    } catch (BadFile _) {
      return names().gather(Gatherers.mapConcurrent(COVERS_AT_ONCE, files::readCover)).toList();
    }
  }

  private IndexedFile index() {
    return new IndexedFile(files, folder);
  }

  private Stream<String> names() {
    return IntStream.range(0, listed.parts()).mapToObj(number -> PartWriter.nameOf(folder, number));
  }
}
