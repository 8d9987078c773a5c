package winnow.backup.folder;

import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;

/**
 * What a part has, so that a reader who wants a few objects can pass over it. The sets name blocks
 * of ids, which keeps them small.
 *
 * @param held has versions or edits here
 * @param referred is named by those versions, or added by those edits
 * @param highestId of the objects that are held, or -1
 * @param oldestTid of those versions and edits
 */
public record Summary(
    IdSet held, IdSet referred, IdSet reclaimed, long highestId, long oldestTid, long newestTid) {
  public static IdSet blocksOf(IdSet ids) {
    IdSet blocks = new IdSet();
    ids.forEachBlock(id -> blocks.add(Ids.block(id)));
    return blocks;
  }

  /** For one thread at a time. */
  static final class Builder {
    private final IdSet held = new IdSet();
    private final IdSet referred = new IdSet();
    private final IdSet reclaimed = new IdSet();
    private long highestId = -1;
    private long oldestTid = Long.MAX_VALUE;
    private long newestTid;

    void add(Piece piece) {
      switch (piece) {
        case Piece.Versions page ->
            page.versions().forEach(it -> add(it.item().id(), it.version(), it.item().refs()));
        case Piece.Edited(var page, var edits) -> {
          add(page);
          edits.forEach(edit -> add(page.versions().get(edit.base()).item().id(), edit));
        }
        case Piece.Sequel(long id, var edits) -> edits.forEach(edit -> add(id, edit));
        case Piece.Reclaimed gone -> reclaimed.addAll(blocksOf(gone.ids()));
        default -> {}
      }
    }

    Summary build() {
      return new Summary(held, referred, reclaimed, highestId, oldestTid, newestTid);
    }

    private void add(long id, BulkCalls.Edit edit) {
      add(id, edit.version(), edit.change().added());
    }

    private void add(long id, long tid, long[] refs) {
      held.add(Ids.block(id));
      for (long ref : refs) {
        referred.add(Ids.block(ref));
      }
      highestId = Math.max(highestId, id);
      oldestTid = Math.min(oldestTid, tid);
      newestTid = Math.max(newestTid, tid);
    }
  }
}
