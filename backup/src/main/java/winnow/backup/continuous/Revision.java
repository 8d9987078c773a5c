package winnow.backup.continuous;

import java.util.stream.Stream;
import winnow.backup.folder.Piece;
import winnow.store.BulkCalls;

/**
 * What one version says about an object's references. An edit names only those that it changed, so
 * reading a history costs no more for a wide list.
 *
 * @param refs the whole list, or what an edit added
 * @param dropped what an edit took out
 */
record Revision(long id, long tid, boolean isWhole, long[] refs, long[] dropped) {
  static Stream<Revision> in(Piece piece) {
    return switch (piece) {
      case Piece.Versions page -> page.versions().stream().map(Revision::of);
      case Piece.Edited(Piece.Versions page, var edits) ->
          Stream.concat(
              in(page),
              edits.stream().map(edit -> of(page.versions().get(edit.base()).item().id(), edit)));
      case Piece.Sequel(long id, var edits) -> edits.stream().map(edit -> of(id, edit));
      default -> Stream.empty();
    };
  }

  private static Revision of(BulkCalls.Version whole) {
    return new Revision(whole.item().id(), whole.version(), true, whole.item().refs(), new long[0]);
  }

  private static Revision of(long id, BulkCalls.Edit edit) {
    return new Revision(id, edit.version(), false, edit.change().added(), edit.change().dropped());
  }
}
