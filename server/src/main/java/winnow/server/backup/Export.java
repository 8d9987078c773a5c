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
import winnow.model.IdSet;
import winnow.runtime.Loop;

/** Writes one snapshot of a running database to a file. */
public final class Export {
  private static final int READERS = 16;

  /**
   * What was written.
   *
   * @param objects includes the orphans that were still inside their window
   * @param lost objects whose body is damaged in every copy, and was written as empty
   */
  public record Result(long tid, long objects, IdSet lost) {}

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
    List<CompletableFuture<IdSet>> readers =
        Stream.generate(
                () -> cluster.start(courier -> read(courier, snapshot, nextPartition, file)))
            .limit(READERS)
            .toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(readers.toArray(CompletableFuture[]::new));
    readers.forEach(
        reader -> {
          var _ = reader.thenApply(_ -> true).exceptionally(all::completeExceptionally);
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
    IdSet lost = new IdSet();
    readers.forEach(reader -> lost.addAll(reader.join()));
    return new Result(snapshot.tid(), file.objects(), lost);
  }

  private static IdSet read(
      Courier courier, Frozen snapshot, AtomicInteger nextPartition, ExportFile file) {
    Loop loop = courier.loop();
    IdSet lost = new IdSet();
    for (int p = nextPartition.getAndIncrement();
        p < courier.partitions();
        p = nextPartition.getAndIncrement()) {
      lost.addAll(
          snapshot.readObjects(
              courier, p, items -> loop.awaitOffloaded(() -> file.addObjects(items))));
      snapshot.readReclaimed(courier, p, ids -> loop.awaitOffloaded(() -> file.addReclaimed(ids)));
    }
    return lost;
  }
}
