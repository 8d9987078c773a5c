package winnow.backup.continuous;

import java.nio.file.Path;
import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.folder.Extent;
import winnow.backup.folder.FrameReader;
import winnow.backup.folder.FrameWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.ScanClaim;
import winnow.platform.Folders;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;
import winnow.transfer.TransferFailure;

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
    return ScanClaim.publishOnce(
        folder,
        name,
        () -> {
          long[] next = {0};
          Extent kept =
              FrameReader.readUnpublished(
                  folder, name, piece -> next[0] = ((Piece.Versions) piece).next());
          FrameWriter file = FrameWriter.unpublished(folder, name, kept, /* forImported= */ true);
          race(partition, name, file, next[0], saveSeen);
        });
  }

  /** Writes the file although another process has claimed it. Only the backup may do that. */
  void takeOver(int partition, String name, Runnable saveSeen) {
    race(partition, name, FrameWriter.beside(folder, name, /* forImported= */ true), 0, saveSeen);
  }

  /**
   * A writer saves its positions, and publishes only if it then still finds no file. So the backup,
   * which reads the positions once the file is there, has those of whichever writer wins.
   */
  private void race(int partition, String name, FrameWriter file, long from, Runnable saveSeen) {
    Runnable goOnAlone =
        () -> {
          goOn.run();
          if (Folders.exists(folder.resolve(name))) {
            throw new TransferFailure("another process has written " + name);
          }
        };
    try (file) {
      long confirmedNanos = System.nanoTime();
      for (long next = from; next >= 0; ) {
        goOnAlone.run();
        BulkCalls.Objects page = read(partition, next);
        file.add(new Piece.Versions(page.versions(), page.lost(), page.next()));
        Backup.noteLost(page.lost(), notes);
        next = page.next();
        if (next >= 0 && System.nanoTime() - confirmedNanos >= CONFIRM_EVERY_NANOS) {
          saveSeen.run();
          file.confirm();
          confirmedNanos = System.nanoTime();
        }
      }
      saveSeen.run();
      file.publishChecked(goOnAlone);
    } catch (RuntimeException e) {
      if (file.hasItsName() || !Folders.exists(folder.resolve(name))) {
        throw e;
      }
    }
    FrameWriter.discardPartials(folder, name);
  }

  private BulkCalls.Objects read(int partition, long from) {
    return cluster.call(transferClient -> pass.read(transferClient, partition, from));
  }
}
