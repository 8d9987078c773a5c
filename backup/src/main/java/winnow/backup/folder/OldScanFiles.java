package winnow.backup.folder;

import winnow.model.PositionsSeen;

/**
 * A scan's files in format 4. Those do not say where the stores stood, so the catalog must learn
 * that before a file is published.
 */
public record OldScanFiles(BackupFiles files, Stretch stretch) {
  public boolean hasObjectsOf(int partition) {
    return files.storage().size(stretch.oldObjectsFile(partition)).isPresent();
  }

  public PieceWriter objects(int partition) {
    return OldFileWriter.whole(files, stretch.oldObjectsFile(partition));
  }

  public PieceWriter reclaimed() {
    return OldFileWriter.whole(files, stretch.oldReclaimedFile());
  }

  /** An assistant of 0.4.0 leaves the positions beside a file that it has written. */
  public void addSeenByAssistants(int partition, PositionsSeen seen) {
    String name = stretch.oldObjectsFile(partition) + ".seen";
    if (files.storage().size(name).isPresent()) {
      new OldFile(files, name)
          .read(Selection.ALL, piece -> ((Piece.Seen) piece).bounds().forEach(seen::add));
    }
  }
}
