package winnow.server.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import winnow.database.backup.Courier;
import winnow.database.backup.Pass;
import winnow.database.backup.Passes;
import winnow.database.backup.TransferFailure;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.runtime.Loop;

/** Writes one snapshot of a running database to a file. */
public final class Export {
  /**
   * What was written.
   *
   * @param objects includes the orphans that were still inside their window
   * @param lost objects whose body is damaged in every copy, and is marked as lost
   */
  public record Result(long tid, long objects, IdSet lost) {}

  private final ExportFile file;
  private final Visit cluster;
  private final IdSet lost = new IdSet();
  private boolean replacesObjects;

  private Export(ExportFile file, Visit cluster) {
    this.file = file;
    this.cluster = cluster;
  }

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
    Export export = new Export(file, cluster);
    Pass last = cluster.call(courier -> Passes.run(courier, export.new Reader(courier.loop())));
    return new Result(last.tid(), file.objects(), export.lost);
  }

  private void readObjects(Pass pass) {
    if (pass.after() == 0) {
      file.start(pass.tid(), pass.nextId());
    } else {
      file.later(pass.tid(), pass.nextId());
    }
    forEachPartition(
        (courier, partition) ->
            pass.readObjects(
                courier,
                partition,
                (items, itsLost) -> courier.loop().awaitOffloaded(() -> add(items, itsLost))));
  }

  private void readReclaimed(Pass pass, long marker) {
    forEachPartition(
        (courier, partition) ->
            Passes.readReclaimed(
                courier,
                partition,
                marker,
                ids -> courier.loop().awaitOffloaded(() -> addReclaimed(ids, pass))));
  }

  private void add(List<BulkCalls.Item> items, IdSet itsLost) {
    file.addObjects(items, itsLost);
    synchronized (this) {
      if (!lost.isEmpty()) {
        items.forEach(item -> lost.remove(item.id()));
      }
      lost.addAll(itsLost);
    }
  }

  private synchronized void addReclaimed(IdSet ids, Pass pass) {
    if (!replacesObjects && file.hasAny(ids)) {
      replacesObjects = true;
      file.later(pass.tid(), pass.nextId());
    }
    file.addReclaimed(ids);
    lost.removeAll(ids);
  }

  /** Blocks. Runs the work in fibers on all the loops, and fails as soon as one does. */
  private void forEachPartition(ObjIntConsumer<Courier> work) {
    AtomicInteger next = new AtomicInteger();
    Function<Courier, Boolean> reader =
        courier -> {
          for (int p = next.getAndIncrement();
              p < courier.partitions();
              p = next.getAndIncrement()) {
            work.accept(courier, p);
          }
          return true;
        };
    List<CompletableFuture<Boolean>> readers =
        Stream.generate(() -> cluster.start(reader)).limit(Workers.READERS).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(readers.toArray(CompletableFuture[]::new));
    for (CompletableFuture<Boolean> each : readers) {
      var _ = each.exceptionally(all::completeExceptionally);
    }
    Visit.await(all);
  }

  /** Keeps the blocking work off the loop that runs the passes. */
  private final class Reader implements Passes.Reader {
    private final Loop loop;

    Reader(Loop loop) {
      this.loop = loop;
    }

    @Override
    public void objects(Pass pass) {
      loop.awaitOffloaded(() -> readObjects(pass));
    }

    @Override
    public void reclaimed(Pass pass, long marker) {
      loop.awaitOffloaded(() -> readReclaimed(pass, marker));
    }
  }
}
