package winnow.backup.continuous;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import winnow.backup.DirectClient;
import winnow.backup.Workers;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.PartWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Stretch;
import winnow.backup.storage.BadFile;
import winnow.model.Position;
import winnow.model.message.LedgerCalls;
import winnow.transfer.Pass;
import winnow.transfer.Passes;
import winnow.transfer.TransferFailure;

/**
 * Takes a stretch's scan, or goes on with one that was interrupted.
 *
 * <p>Each part of a file says where the stores stood when they gave it. So a scan counts only if
 * all its runs read the history that the ledger has at its end, and that the log follows.
 *
 * @param goOn is run before each call to a store, and throws if the backup has been stopped
 */
record ScanTaker(
    DirectClient cluster,
    BackupFolder folder,
    ReadLimit limit,
    Consumer<String> notes,
    Runnable goOn) {
  void take(Stretch stretch) {
    Pass pass = stretch.pass();
    stretch.scan().seen().forEach(pass.seen()::add);

    long bytes = stretch.hasObjects() ? copyObjects(stretch, pass) : 0;
    long marker = cluster.call(Passes::mark);
    LedgerCalls.Newest newest = cluster.askLedger(new LedgerCalls.GetNewest());
    // No version that was replaced after this has expired, and nothing reachable here is reclaimed.
    long wholeFrom = Math.max(stretch.start().tid(), newest.oldestSnapshot());
    long key = BackupFiles.newNameKey();
    var file = new PartWriter(folder.files(), stretch.reclaimedFolder(key));
    cluster.readReclaimed(
        marker,
        ids -> {
          goOn.run();
          file.add(new Piece.Reclaimed(wholeFrom, ids));
        });
    file.publish();
    long clockMs = cluster.askLedger(LedgerCalls.GetMoment.NOW).clockMs();
    pass.seen().add(new Position(marker, newest.term()));
    pass.seen().add(newest.end());
    pass.seen().add(folder.catalog().stretches().getLast().head().position());
    if (cluster.call(transferClient -> transferClient.verify(pass.seen()))
        != LedgerCalls.Continuity.KEPT) {
      throw new TransferFailure("the database's history changed during a scan");
    }
    folder.update(
        stretch,
        it -> {
          requireAmong(folder.catalog().toScan(), it);
          var done = new Stretch.Scan(List.of(), marker, clockMs, key, bytes);
          return it.scanned(wholeFrom, System.currentTimeMillis(), done);
        });
    if (stretch.start().base()) {
      notes.accept("A base is done. " + folder.catalog().describeProgress());
    } else if (wholeFrom > stretch.start().after()) {
      notes.accept(
          "Caught up. The TIDs after %d and before %d are not covered."
              .formatted(stretch.start().after(), wholeFrom));
    }
  }

  /** Returns their size. It waits for no {@link Assistant}, but joins those that are not done. */
  private long copyObjects(Stretch stretch, Pass pass) {
    Runnable ifWanted =
        () -> {
          goOn.run();
          requireAmong(folder.catalog().toScan(), stretch);
        };
    var scan = new PartitionScan(cluster, folder.files(), stretch, pass, limit, notes, ifWanted);
    int partitions = folder.catalog().partitions();
    AtomicLong bytes = new AtomicLong();
    try {
      scan.copyUnclaimed(partitions);
      Workers.each(
          partitions,
          Workers.READERS,
          partition -> {
            scan.copy(partition);
            bytes.addAndGet(scan.writerOf(partition).collect());
          });
    } catch (BadFile e) {
      folder.markIfFails(
          stretch,
          () -> IntStream.range(0, partitions).forEach(p -> scan.writerOf(p).requireSound()));
      // A file that is damaged takes a new base. One that cannot be written ends the backup.
      requireAmong(folder.catalog().toScan(), stretch);
      throw e;
    }
    // If these are of a lost history, the log's next step begins anew.
    folder.update(stretch, it -> it.scanning(pass.seen().bounds()));
    return bytes.get();
  }

  static void requireAmong(List<Stretch> wanted, Stretch stretch) {
    if (wanted.stream().noneMatch(it -> it.start().equals(stretch.start()))) {
      throw new TransferFailure("a new base takes the place of a scan");
    }
  }
}
