package winnow.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import winnow.model.IdSet;
import winnow.model.message.Safeguards;
import winnow.runtime.Loop;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;
import winnow.transfer.Passes;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;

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
  private final DirectClient cluster;
  private final IdSet lost = new IdSet();
  private boolean replacesObjects;
  private int passes;

  private Export(ExportFile file, DirectClient cluster) {
    this.file = file;
    this.cluster = cluster;
  }

  public static Result write(DirectClient cluster, Path path, boolean binary, Progress progress) {
    return ExportFile.write(path, binary, progress, file -> fill(file, cluster));
  }

  /** If it fails, what was written lacks its last record, and no import takes it. */
  public static Result stream(
      DirectClient cluster, OutputStream out, boolean binary, Progress progress) {
    try {
      return ExportFile.stream(out, binary, progress, file -> fill(file, cluster));
    } catch (IOException e) {
      throw new TransferFailure("cannot write the export: " + e);
    }
  }

  private static Result fill(ExportFile file, DirectClient cluster) {
    Export export = new Export(file, cluster);
    Pass last =
        cluster.call(
            transferClient -> Passes.run(transferClient, export.new Reader(transferClient.loop())));
    if (cluster.declare(false)) {
      file.addBodiesHoldIds();
    }
    return new Result(last.tid(), file.objects(), export.lost);
  }

  private void readObjects(Pass pass) {
    synchronized (this) {
      passes++;
      replacesObjects = false;
    }
    if (pass.after() == 0) {
      file.start(pass.tid(), pass.nextId(), cluster.askLedger(new Safeguards.Get()));
    } else {
      file.later(pass.tid(), pass.nextId());
    }
    forEachPartition(
        (transferClient, partition) ->
            pass.readObjects(
                transferClient,
                partition,
                (items, itsLost) ->
                    transferClient.loop().awaitOffloaded(() -> add(items, itsLost))));
  }

  private void readReclaimed(Pass pass, long marker) {
    int number = passes;
    forEachPartition(
        (transferClient, partition) ->
            Passes.readReclaimed(
                transferClient,
                partition,
                marker,
                ids ->
                    transferClient.loop().awaitOffloaded(() -> addReclaimed(ids, pass, number))));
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

  private synchronized void addReclaimed(IdSet ids, Pass pass, int number) {
    // When one partition's reading fails, the others' may go on into the next pass.
    if (number != passes) {
      return;
    }
    if (!replacesObjects && file.hasAny(ids)) {
      replacesObjects = true;
      file.later(pass.tid(), pass.nextId());
    }
    file.addReclaimed(ids);
    lost.removeAll(ids);
  }

  /** Blocks. Runs the work in fibers on all the loops, and fails as soon as one does. */
  private void forEachPartition(ObjIntConsumer<TransferClient> work) {
    AtomicInteger next = new AtomicInteger();
    Function<TransferClient, Boolean> reader =
        transferClient -> {
          for (int p = next.getAndIncrement();
              p < transferClient.partitions();
              p = next.getAndIncrement()) {
            work.accept(transferClient, p);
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
    DirectClient.await(all);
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
