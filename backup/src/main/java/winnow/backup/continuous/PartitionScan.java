package winnow.backup.continuous;

import java.nio.file.Path;
import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.folder.Extent;
import winnow.backup.folder.FrameReader;
import winnow.backup.folder.FrameWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanClaim;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;

/**
 * Writes the objects that a pass finds in one partition to a file, going on where any process left
 * it.
 *
 * @param goOn is run before each call to a store, and throws if the scan is no longer wanted
 */
record PartitionScan(
    DirectClient cluster, Path folder, Pass pass, Consumer<String> notes, Runnable goOn) {
  private static final long CONFIRM_EVERY_NANOS = 2_000_000_000;

  /**
   * Returns false if another process is writing the file.
   *
   * @param saveSeen makes the pass's positions durable, before the file keeps what was read there
   */
  boolean copy(int partition, String name, Runnable saveSeen) {
    return ScanClaim.publishOnce(folder, name, () -> write(partition, name, saveSeen));
  }

  private void write(int partition, String name, Runnable saveSeen) {
    long[] next = {0};
    Extent kept =
        FrameReader.readUnpublished(
            folder, name, piece -> next[0] = ((Piece.Versions) piece).next());
    try (FrameWriter file = FrameWriter.unpublished(folder, name, kept)) {
      long confirmedNanos = System.nanoTime();
      while (next[0] >= 0) {
        goOn.run();
        BulkCalls.Objects page =
            cluster.call(transferClient -> pass.read(transferClient, partition, next[0]));
        file.add(new Piece.Versions(page.versions(), page.lost(), page.next()));
        Backup.noteLost(page.lost(), notes);
        next[0] = page.next();
        if (next[0] >= 0 && System.nanoTime() - confirmedNanos >= CONFIRM_EVERY_NANOS) {
          saveSeen.run();
          file.confirm();
          confirmedNanos = System.nanoTime();
        }
      }
      saveSeen.run();
      file.publishChecked(goOn);
    }
  }
}
