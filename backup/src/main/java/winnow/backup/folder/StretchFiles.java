package winnow.backup.folder;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import winnow.model.Ids;
import winnow.store.BulkCalls;

/** Checks the files that the catalog lists for a stretch. A flaw is a {@link BadFile}. */
record StretchFiles(Path folder, Stretch stretch, int partitions) {
  /** Each is there, with its label and its length. */
  void glance() {
    stretch.scanFiles(partitions).forEach(name -> FrameReader.requireEnded(folder, name));
    RescuedBodies.glance(folder, stretch);
    for (int i = 0; i < stretch.log().size(); i++) {
      FrameReader.requireLength(folder, stretch.logFile(i), stretch.log().get(i).durable());
    }
  }

  /** Every frame is sound on the disk itself. {@code scanned} gets the pieces of the scan. */
  void readBack(Consumer<Piece> scanned, Runnable goOn) {
    for (String name : stretch.scanFiles(partitions)) {
      String actual = LocalDigits.find(folder, name);
      FrameReader.readBack(folder.resolve(actual), actual, scanned.andThen(_ -> goOn.run()));
    }
    for (int i = 0; i < stretch.log().size(); i++) {
      String name = stretch.logFile(i);
      FrameReader.dropFromPageCache(folder.resolve(LocalDigits.find(folder, name)));
      FrameReader.readBackwards(folder, name, stretch.log().get(i).durable(), _ -> goOn.run());
    }
  }

  /** Hands over all pieces, in no order, and passes over the rest of a file that is damaged. */
  void readWhatIsSound(Consumer<Piece> receiver) {
    unlessDamaged(() -> RescuedBodies.read(folder, stretch, receiver));
    for (String name : stretch.scanFiles(partitions)) {
      unlessDamaged(() -> FrameReader.readWhole(folder, name, receiver));
    }
    for (int i = 0; i < stretch.log().size(); i++) {
      String name = stretch.logFile(i);
      Extent durable = stretch.log().get(i).durable();
      unlessDamaged(() -> FrameReader.readBackwards(folder, name, durable, receiver));
    }
  }

  /** The same for only those files that may have one of these versions. */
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
