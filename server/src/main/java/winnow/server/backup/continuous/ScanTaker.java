package winnow.server.backup.continuous;

import java.util.function.Consumer;
import winnow.database.backup.Passes;
import winnow.database.backup.TransferFailure;
import winnow.database.ledger.BackupCalls;
import winnow.database.store.BulkCalls;
import winnow.platform.Folders;
import winnow.server.backup.Visit;
import winnow.server.backup.Workers;
import winnow.server.backup.folder.BackupFolder;
import winnow.server.backup.folder.Extent;
import winnow.server.backup.folder.FrameReader;
import winnow.server.backup.folder.FrameWriter;
import winnow.server.backup.folder.Piece;
import winnow.server.backup.folder.Stretch;

/**
 * Takes a stretch's scan, or goes on with one that was interrupted.
 *
 * @param goOn is run before each call to a store, and throws if the backup has been stopped
 */
record ScanTaker(Visit cluster, BackupFolder folder, Consumer<String> notes, Runnable goOn) {
  void take(Stretch stretch) {
    int partitions = folder.catalog().partitions();
    if (stretch.hasObjects()) {
      Workers.each(partitions, Workers.READERS, partition -> copyObjects(stretch, partition));
    }
    long marker = cluster.call(Passes::mark);
    var onlyHistory = new BackupCalls.Place(stretch.head().place().position(), Long.MAX_VALUE);
    BackupCalls.News news = cluster.askLedger(new BackupCalls.GetNews(onlyHistory));
    if (news.link() == BackupCalls.Link.BROKEN) {
      throw new TransferFailure("the database was recovered to an earlier state during a scan");
    }
    // No version that was replaced after this has expired, and nothing reachable here is reclaimed.
    long wholeFrom = Math.max(stretch.start().tid(), news.newest().oldestSnapshot());
    try (FrameWriter file =
        FrameWriter.unpublished(folder.path(), stretch.reclaimedFile(), Extent.NONE)) {
      cluster.readReclaimed(marker, ids -> file.add(new Piece.Reclaimed(wholeFrom, ids)));
      file.publish();
    }
    folder.update(stretch, it -> it.scanned(wholeFrom, System.currentTimeMillis()));
    if (stretch.start().base()) {
      notes.accept("A base is done. It restores the TIDs from %d on.".formatted(wholeFrom));
    } else if (wholeFrom > stretch.start().after()) {
      notes.accept(
          "Caught up. The TIDs after %d and before %d are not covered."
              .formatted(stretch.start().after(), wholeFrom));
    }
  }

  private void copyObjects(Stretch stretch, int partition) {
    String name = stretch.objectsFile(partition);
    if (Folders.exists(folder.path().resolve(name))) {
      return;
    }
    long[] next = {0};
    Extent kept =
        FrameReader.readUnpublished(
            folder.path(), name, piece -> next[0] = ((Piece.Versions) piece).next());
    try (FrameWriter file = FrameWriter.unpublished(folder.path(), name, kept)) {
      while (next[0] >= 0) {
        goOn.run();
        BulkCalls.Objects page =
            cluster.call(courier -> stretch.pass().read(courier, partition, next[0]));
        file.add(new Piece.Versions(page.versions(), page.lost(), page.next()));
        Backup.noteLost(page.lost(), notes);
        next[0] = page.next();
      }
      file.publish();
    }
  }
}
