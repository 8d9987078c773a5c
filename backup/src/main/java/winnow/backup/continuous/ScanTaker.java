package winnow.backup.continuous;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import winnow.backup.DirectClient;
import winnow.backup.Workers;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.BadFile;
import winnow.backup.folder.Extent;
import winnow.backup.folder.FrameWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.SeenFile;
import winnow.backup.folder.StalledScans;
import winnow.backup.folder.Stretch;
import winnow.model.Position;
import winnow.model.message.LedgerCalls;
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
  private static final Duration ASSISTANTS_POLL = Duration.ofMillis(500);

  void take(Stretch stretch) {
    Pass pass = stretch.pass();
    stretch.scan().seen().forEach(pass.seen()::add);
    if (stretch.hasObjects()) {
      copyObjects(stretch, pass);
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
          requireAmong(folder.catalog().toScan(), it);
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

  private void copyObjects(Stretch stretch, Pass pass) {
    var scan =
        new PartitionScan(
            cluster,
            folder.path(),
            pass,
            notes,
            () -> {
              goOn.run();
              requireAmong(folder.catalog().toScan(), stretch);
            });
    StalledScans stalled = new StalledScans(folder.path());
    while (!copyWhatIsLeft(scan, stretch, stalled)) {
      scan.goOn().run();
      Uninterruptibles.sleepUninterruptibly(ASSISTANTS_POLL);
    }
    List<SeenFile> ofAssistants =
        IntStream.range(0, folder.catalog().partitions())
            .mapToObj(partition -> new SeenFile(folder.path(), stretch, partition))
            .toList();
    try {
      ofAssistants.forEach(file -> file.readInto(pass.seen()));
    } catch (BadFile e) {
      folder.update(stretch, Stretch::withDamage);
      throw new TransferFailure(String.valueOf(e.getMessage()));
    }
    saveSeen(stretch, pass);
    ofAssistants.forEach(SeenFile::delete);
  }

  /** False if an {@link Assistant} is still at some partition. */
  private boolean copyWhatIsLeft(PartitionScan scan, Stretch stretch, StalledScans stalled) {
    AtomicBoolean done = new AtomicBoolean(true);
    Workers.each(
        folder.catalog().partitions(),
        Workers.READERS,
        partition -> {
          String name = stretch.objectsFile(partition);
          Runnable saveSeen = () -> saveSeen(stretch, scan.pass());
          if (scan.copy(partition, name, saveSeen)) {
            return;
          }
          if (stalled.hasStalled(name)) {
            scan.takeOver(partition, name, saveSeen);
          } else {
            done.set(false);
          }
        });
    return done.get();
  }

  private void saveSeen(Stretch stretch, Pass pass) {
    folder.update(stretch, it -> it.scanning(pass.seen().bounds()));
  }

  static void requireAmong(List<Stretch> wanted, Stretch stretch) {
    if (wanted.stream().noneMatch(it -> it.start().equals(stretch.start()))) {
      throw new TransferFailure("a new base takes the place of a scan");
    }
  }
}
