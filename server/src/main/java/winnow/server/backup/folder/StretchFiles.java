package winnow.server.backup.folder;

import java.nio.file.Path;

/** Checks the files that the catalog lists for a stretch. A flaw is a {@link BadFile}. */
record StretchFiles(Path folder, Stretch stretch, int partitions) {
  /** Each is there, with its label and its length. */
  void glance() {
    stretch.scanFiles(partitions).forEach(name -> FrameReader.requireEnded(folder, name));
    for (int i = 0; i < stretch.log().size(); i++) {
      FrameReader.requireLength(folder, stretch.logFile(i), stretch.log().get(i).durable());
    }
  }

  /** Every frame is sound on the disk itself. */
  void readBack(Runnable goOn) {
    for (String name : stretch.scanFiles(partitions)) {
      String actual = LocalDigits.find(folder, name);
      FrameReader.readBack(folder.resolve(actual), actual, goOn);
    }
    for (int i = 0; i < stretch.log().size(); i++) {
      String name = stretch.logFile(i);
      FrameReader.dropFromPageCache(folder.resolve(LocalDigits.find(folder, name)));
      FrameReader.readBackwards(folder, name, stretch.log().get(i).durable(), _ -> goOn.run());
    }
  }
}
