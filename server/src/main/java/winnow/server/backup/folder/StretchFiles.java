package winnow.server.backup.folder;

import java.nio.file.Path;
import java.util.function.Consumer;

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

  private static void unlessDamaged(Runnable reading) {
    try {
      reading.run();
    } catch (BadFile e) {
      // Another file may have what is wanted.
    }
  }
}
