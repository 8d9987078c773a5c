package winnow.backup.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import winnow.model.Ids;
import winnow.platform.Folders;
import winnow.store.BulkCalls;

/** Checks the files that the catalog lists for a stretch. A flaw is a {@link BadFile}. */
record StretchFiles(Path folder, Stretch stretch, int partitions) {
  /** One of the files, and the way to read all its pieces. */
  record Listed(Path path, Consumer<Consumer<Piece>> reading) {
    /** Passes over the rest of a file that is damaged. */
    void readWhatIsSound(Consumer<Piece> receiver) {
      unlessDamaged(() -> reading.accept(receiver));
    }

    void delete() {
      try {
        Files.deleteIfExists(path);
      } catch (IOException e) {
        throw new BadFile(path, e);
      }
    }
  }

  /** Each is there, with its label and its length. */
  void glance() {
    endedFiles().forEach(name -> FrameReader.requireEnded(folder, name));
    for (int i = 0; i < stretch.log().size(); i++) {
      FrameReader.requireLength(folder, stretch.logFile(i), stretch.log().get(i).durable());
    }
  }

  /**
   * Every frame is sound on the disk itself. {@code scanned} gets the pieces of the scan. The files
   * are read in random order, so that readings which are cut short do not all miss the same ones.
   */
  void readBack(Consumer<Piece> scanned, Runnable goOn) {
    List<Runnable> readings = new ArrayList<>();
    for (String name : endedFiles()) {
      readings.add(() -> readBack(name, scanned.andThen(_ -> goOn.run())));
    }
    IntStream.range(0, stretch.log().size())
        .forEach(number -> readings.add(() -> readLogBack(number, goOn)));
    Collections.shuffle(readings);
    readings.forEach(Runnable::run);
  }

  private void readBack(String name, Consumer<Piece> receiver) {
    String actual = LocalDigits.find(folder, name);
    FrameReader.readBack(folder.resolve(actual), actual, receiver);
  }

  private void readLogBack(int number, Runnable goOn) {
    String name = stretch.logFile(number);
    FrameReader.dropFromPageCache(folder.resolve(LocalDigits.find(folder, name)));
    FrameReader.readBackwards(folder, name, stretch.log().get(number).durable(), _ -> goOn.run());
  }

  /** All but the log. */
  private List<String> endedFiles() {
    List<String> names = new ArrayList<>(stretch.scanFiles(partitions));
    if (stretch.hasRescued() || Folders.exists(folder.resolve(stretch.rescuedFile()))) {
      names.add(stretch.rescuedFile());
    }
    return names;
  }

  List<Listed> all() {
    List<Listed> all = new ArrayList<>();
    for (String name : endedFiles()) {
      all.add(new Listed(folder.resolve(name), to -> FrameReader.readWhole(folder, name, to)));
    }
    for (int i = 0; i < stretch.log().size(); i++) {
      String name = stretch.logFile(i);
      Extent durable = stretch.log().get(i).durable();
      all.add(
          new Listed(
              folder.resolve(name), to -> FrameReader.readBackwards(folder, name, durable, to)));
    }
    return all;
  }

  /** Hands over the sound pieces of those files that may have one of these versions. */
  void readWhatMayHave(Collection<BulkCalls.Version> wanted, Consumer<Piece> receiver) {
    unlessDamaged(() -> RescuedBodies.read(folder, stretch, receiver));
    if (stretch.isScanned() && stretch.hasObjects()) {
      wanted.stream()
          .filter(it -> it.version() <= stretch.start().tid())
          .map(it -> stretch.objectsFile(Ids.partition(it.item().id(), partitions)))
          .distinct()
          .toList()
          .forEach(name -> unlessDamaged(() -> FrameReader.readWhole(folder, name, receiver)));
    }
    List<Stretch.LogFile> log = stretch.log();
    for (int i = 0; i < log.size(); i++) {
      String name = stretch.logFile(i);
      Stretch.LogFile file = log.get(i);
      long through = i + 1 < log.size() ? log.get(i + 1).after() : stretch.head().through();
      if (wanted.stream().anyMatch(it -> file.after() < it.version() && it.version() <= through)) {
        unlessDamaged(() -> FrameReader.readBackwards(folder, name, file.durable(), receiver));
      }
    }
  }

  private static void unlessDamaged(Runnable reading) {
    try {
      reading.run();
    } catch (BadFile e) {
      // Another file may have what is wanted.
    }
  }
}
