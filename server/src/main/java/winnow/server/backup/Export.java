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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.database.backup.Calls;
import winnow.database.backup.Frozen;
import winnow.database.backup.TransferFailure;

/**
 * Writes one snapshot of a running database to a file, which gets its name only once it is whole.
 */
public final class Export {
  private static final int READERS = 16;

  /** {@code objects} includes the orphans that were still inside their window. */
  public record Result(long tid, long objects) {}

  private final Format format;
  private final OutputStream file;
  private final Progress progress;
  private final AtomicLong objects = new AtomicLong();
  private long bytes;

  private Export(Format format, OutputStream file, Progress progress) {
    this.format = format;
    this.file = file;
    this.progress = progress;
  }

  /** The file is readable by its owner alone, and never replaces another. */
  public static Result write(Visit cluster, Path path, boolean binary, Progress progress) {
    if (Files.exists(path)) {
      throw new TransferFailure(path + " exists; choose another name, or remove it");
    }
    Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder)) {
      throw new TransferFailure("the folder " + folder + " does not exist; create it first");
    }
    Format format = binary ? new BinaryFrames() : new JsonLines();
    try {
      Path partial = Files.createTempFile(folder, path.getFileName() + ".", ".partial");
      partial.toFile().deleteOnExit();
      try (FileChannel file = FileChannel.open(partial, StandardOpenOption.WRITE);
          FileChannel names = FileChannel.open(folder)) {
        Result result = new Export(format, Channels.newOutputStream(file), progress).run(cluster);
        file.force(true);
        Files.move(partial, path);
        names.force(true);
        return result;
      } finally {
        Files.deleteIfExists(partial);
      }
    } catch (IOException e) {
      throw new TransferFailure("cannot write " + path + ": " + e);
    }
  }

  private Result run(Visit cluster) throws IOException {
    format.writePreamble(file);
    Frozen snapshot = cluster.call(Frozen::take);
    append(List.of(new Part.Start(snapshot.tid(), snapshot.nextId())));
    AtomicInteger nextPartition = new AtomicInteger();
    List<CompletableFuture<Boolean>> readers =
        Stream.generate(() -> cluster.start(calls -> read(calls, snapshot, nextPartition)))
            .limit(READERS)
            .toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(readers.toArray(CompletableFuture[]::new));
    readers.forEach(
        reader -> {
          var _ = reader.exceptionally(all::completeExceptionally);
        });
    var _ =
        cluster.start(
            calls -> {
              while (!all.isDone()) {
                snapshot.keep(calls);
                calls.loop().sleep(Frozen.KEEP_EVERY_MS);
              }
              return true;
            });
    Visit.await(all);
    append(List.of(new Part.End(objects.get())));
    return new Result(snapshot.tid(), objects.get());
  }

  private boolean read(Calls calls, Frozen snapshot, AtomicInteger nextPartition) {
    Consumer<List<Part>> write = parts -> calls.loop().awaitOffloaded(() -> append(parts));
    for (int p = nextPartition.getAndIncrement();
        p < calls.partitions();
        p = nextPartition.getAndIncrement()) {
      snapshot.readObjects(
          calls,
          p,
          items -> {
            objects.addAndGet(items.size());
            write.accept(items.stream().<Part>map(Part.Stored::new).toList());
          });
      snapshot.readReclaimed(
          calls,
          p,
          ids -> {
            List<Part> runs = new ArrayList<>();
            ids.forEachRun((first, count) -> runs.add(new Part.Gone(first, count)));
            write.accept(runs);
          });
    }
    return true;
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
