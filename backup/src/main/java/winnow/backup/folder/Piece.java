package winnow.backup.folder;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Tag;
import winnow.store.BulkCalls;

/** What one frame of a backup's file holds. A change here changes the folder's format. */
public sealed interface Piece {
  /** Comes first in every file: its path in the folder, which no other backup's file has. */
  @Tag(0)
  record Label(String name) implements Piece {}

  /**
   * @param lost those whose body was damaged in every copy, and is empty here
   * @param next in a scan, the id at which it goes on, or -1
   */
  @Tag(1)
  record Versions(List<BulkCalls.Version> versions, IdSet lost, long next) implements Piece {
    public boolean isLost(BulkCalls.Version version) {
      return version.isLost(versions, lost);
    }
  }

  /** Reclaimed ids. The root reached none of them at the TID {@code after}, or later. */
  @Tag(2)
  record Reclaimed(long after, IdSet ids) implements Piece {}

  /** Comes last in a scan's files, so that one which was cut short is noticed. */
  @Tag(3)
  record End() implements Piece {}

  @Tag(4)
  record Contents(Catalog catalog) implements Piece {}

  /** In a scan's file: an fsync has confirmed all that comes before. */
  @Tag(5)
  record Synced() implements Piece {}
}
