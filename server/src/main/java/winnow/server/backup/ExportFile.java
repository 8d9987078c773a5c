package winnow.server.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import winnow.database.backup.TransferFailure;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.platform.Folders;

/**
 * An export as it is written, from any number of threads. The file gets its name only once it is
 * whole, is readable by its owner alone, and never replaces another.
 */
final class ExportFile {
  private final Format format;
  private final OutputStream file;
  private final Progress progress;
  private final AtomicLong objects = new AtomicLong();
  private long bytes;

  private ExportFile(Format format, OutputStream file, Progress progress) {
    this.format = format;
    this.file = file;
    this.progress = progress;
  }

  /** {@code filler} calls {@link #start} first. */
  static <T> T write(Path path, boolean binary, Progress progress, Function<ExportFile, T> filler) {
    if (Files.exists(path)) {
      throw new TransferFailure(path + " exists; choose another name, or remove it");
    }
    Path folder = Folders.parent(path);
    if (!Files.isDirectory(folder)) {
      throw new TransferFailure("the folder " + folder + " does not exist; create it first");
    }
    Format format = binary ? new BinaryFrames() : new JsonLines();
    try {
      Path partial = Files.createTempFile(folder, path.getFileName() + ".", ".partial");
      partial.toFile().deleteOnExit();
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        ExportFile export = new ExportFile(format, Channels.newOutputStream(channel), progress);
        format.writePreamble(export.file);
        T result = filler.apply(export);
        export.append(List.of(new Part.End(export.objects())));
        channel.force(true);
        Files.move(partial, path);
        Folders.sync(folder);
        return result;
      } finally {
        Files.deleteIfExists(partial);
      }
    } catch (IOException e) {
      throw new TransferFailure("cannot write " + path + ": " + e);
    }
  }

  void start(long tid, long nextId) {
    append(List.of(new Part.Start(tid, nextId)));
  }

  void addObjects(List<BulkCalls.Item> items) {
    objects.addAndGet(items.size());
    append(items.stream().<Part>map(Part.Stored::new).toList());
  }

  void addReclaimed(IdSet ids) {
    List<Part> runs = new ArrayList<>();
    ids.forEachRun((first, count) -> runs.add(new Part.Gone(first, count)));
    append(runs);
  }

  long objects() {
    return objects.get();
  }

  private void append(List<Part> parts) {
    byte[] encoded = format.encode(parts);
    synchronized (this) {
      try {
        file.write(encoded);
      } catch (IOException e) {
        throw new TransferFailure("cannot write the export: " + e);
      }
      bytes += encoded.length;
      progress.at("exporting", bytes, 0);
    }
  }
}
