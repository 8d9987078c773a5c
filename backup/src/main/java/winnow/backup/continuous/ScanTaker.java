package winnow.backup.continuous;

import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.Workers;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Extent;
import winnow.backup.folder.FrameReader;
import winnow.backup.folder.FrameWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Stretch;
import winnow.model.Position;
import winnow.model.message.LedgerCalls;
import winnow.platform.Folders;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;
import winnow.transfer.Passes;
import winnow.transfer.TransferFailure;

/**
 * Takes a stretch's scan, or goes on with one that was interrupted.
 *
 * <p>The catalog learns where the stores stood before a file keeps what they gave. So a scan counts
 * only if all its runs read the history that the ledger has at its end, and that the log follows.
 *
 * @param goOn is run before each call to a store, and throws if the backup has been stopped
 */
record ScanTaker(DirectClient cluster, BackupFolder folder, Consumer<String> notes, Runnable goOn) {
  private static final long CONFIRM_EVERY_NANOS = 2_000_000_000;

  void take(Stretch stretch) {
    Pass pass = stretch.pass();
    stretch.scan().seen().forEach(pass.seen()::add);
    int partitions = folder.catalog().partitions();
    if (stretch.hasObjects()) {
      Workers.each(partitions, Workers.READERS, partition -> copyObjects(stretch, pass, partition));
    }
    long marker = cluster.call(Passes::mark);
    LedgerCalls.Newest newest = cluster.askLedger(new LedgerCalls.GetNewest());
    // No version that was replaced after this has expired, and nothing reachable here is reclaimed.
    long wholeFrom = Math.max(stretch.start().tid(), newest.oldestSnapshot());
    try (FrameWriter file =
        FrameWriter.unpublished(folder.path(), stretch.reclaimedFile(), Extent.NONE)) {
      cluster.readReclaimed(marker, ids -> file.add(new Piece.Reclaimed(wholeFrom, ids)));
      file.publishChecked(goOn);
    }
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
          requireWanted(it);
          return it.scanned(wholeFrom, System.currentTimeMillis(), marker, clockMs);
        });
    if (stretch.start().base()) {
      notes.accept("A base is done. " + folder.catalog().describeProgress());
    } else if (wholeFrom > stretch.start().after()) {
      notes.accept(
          "Caught up. The TIDs after %d and before %d are not covered."
              .formatted(stretch.start().after(), wholeFrom));
    }
  }

  private void copyObjects(Stretch stretch, Pass pass, int partition) {
    String name = stretch.objectsFile(partition);
    if (Folders.exists(folder.path().resolve(name))) {
      return;
    }
    long[] next = {0};
    Extent kept =
        FrameReader.readUnpublished(
            folder.path(), name, piece -> next[0] = ((Piece.Versions) piece).next());
    try (FrameWriter file = FrameWriter.unpublished(folder.path(), name, kept)) {
      long confirmedNanos = System.nanoTime();
      while (next[0] >= 0) {
        goOn.run();
        requireWanted(stretch);
        BulkCalls.Objects page =
            cluster.call(transferClient -> pass.read(transferClient, partition, next[0]));
        file.add(new Piece.Versions(page.versions(), page.lost(), page.next()));
        Backup.noteLost(page.lost(), notes);
        next[0] = page.next();
        if (next[0] >= 0 && System.nanoTime() - confirmedNanos >= CONFIRM_EVERY_NANOS) {
          saveSeen(stretch, pass);
          file.confirm();
          confirmedNanos = System.nanoTime();
        }
      }
      saveSeen(stretch, pass);
      file.publishChecked(goOn);
    }
  }

  private void saveSeen(Stretch stretch, Pass pass) {
    folder.update(stretch, it -> it.scanning(pass.seen().bounds()));
  }

  private void requireWanted(Stretch stretch) {
    if (folder.catalog().toScan().stream().noneMatch(it -> it.start().equals(stretch.start()))) {
      throw new TransferFailure("a new base takes the place of a scan");
    }
  }
}
