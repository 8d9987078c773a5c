package winnow.backup.continuous;

import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.Workers;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanWriter;
import winnow.backup.folder.Stretch;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;

/**
 * Copies the objects of a stretch's scan, one partition to a file, beside any other processes.
 *
 * @param goOn is run before each call to a store, and throws if the scan is no longer wanted
 */
record PartitionScan(
    DirectClient cluster,
    BackupFiles files,
    Stretch stretch,
    Pass pass,
    ReadLimit limit,
    Consumer<String> notes,
    Runnable goOn) {

  /** Copies each partition that no process has begun. */
  void copyUnclaimed(int partitions) {
    Workers.each(
        partitions,
        Workers.READERS,
        partition -> {
          goOn.run();
          if (writerOf(partition).claim()) {
            copy(partition);
          }
        });
  }

  /** Finishes the partition. If another process is at it, both only do the same work. */
  void copy(int partition) {
    ScanWriter file = writerOf(partition);
    for (long next = file.isDone() ? -1 : file.resume(); next >= 0; ) {
      next = file.add(read(partition, next));
    }
  }

  ScanWriter writerOf(int partition) {
    return new ScanWriter(files, stretch, partition, pass.seen());
  }

  private Piece.Versions read(int partition, long from) {
    goOn.run();
    BulkCalls.Objects page =
        cluster.call(transferClient -> pass.read(transferClient, partition, from));
    limit.pay(page.versions().stream().mapToLong(it -> it.item().bytes()).sum(), goOn);
    Backup.noteLost(page.lost(), notes);
    return new Piece.Versions(page.versions(), page.lost(), page.next());
  }
}
