package winnow.server.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import winnow.database.backup.Courier;
import winnow.database.backup.Frozen;
import winnow.database.backup.TransferFailure;
import winnow.runtime.Loop;

/** Writes one snapshot of a running database to a file. */
public final class Export {
  private static final int READERS = 16;

  /** {@code objects} includes the orphans that were still inside their window. */
  public record Result(long tid, long objects) {}

  private Export() {}

  public static Result write(Visit cluster, Path path, boolean binary, Progress progress) {
    return ExportFile.write(path, binary, progress, file -> fill(file, cluster));
  }

  /** If it fails, what was written lacks its last record, and no import takes it. */
  public static Result stream(Visit cluster, OutputStream out, boolean binary, Progress progress) {
    try {
      return ExportFile.stream(out, binary, progress, file -> fill(file, cluster));
    } catch (IOException e) {
      throw new TransferFailure("cannot write the export: " + e);
    }
  }

  private static Result fill(ExportFile file, Visit cluster) {
    Frozen snapshot = cluster.call(Frozen::take);
    file.start(snapshot.tid(), snapshot.nextId());
    AtomicInteger nextPartition = new AtomicInteger();
    List<CompletableFuture<Boolean>> readers =
        Stream.generate(
                () -> cluster.start(courier -> read(courier, snapshot, nextPartition, file)))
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
            courier -> {
              while (!all.isDone()) {
                snapshot.keep(courier);
                courier.loop().sleep(Frozen.KEEP_EVERY_MS);
              }
              return true;
            });
    Visit.await(all);
    return new Result(snapshot.tid(), file.objects());
  }

  private static boolean read(
      Courier courier, Frozen snapshot, AtomicInteger nextPartition, ExportFile file) {
    Loop loop = courier.loop();
    for (int p = nextPartition.getAndIncrement();
        p < courier.partitions();
        p = nextPartition.getAndIncrement()) {
      snapshot.readObjects(courier, p, items -> loop.awaitOffloaded(() -> file.addObjects(items)));
      snapshot.readReclaimed(courier, p, ids -> loop.awaitOffloaded(() -> file.addReclaimed(ids)));
    }
    return true;
  }
}
