package winnow.backup.folder;

import java.util.function.LongPredicate;
import java.util.function.Predicate;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * What a reader needs of a file. It may be given more: the rest of those parts, and all of a file
 * from before format 5.
 *
 * @param parts may be asked on several threads at once
 * @param joined the objects whose {@link Piece.Sequel}s are joined to their lists. {@code parts}
 *     must take every part that holds them
 */
public record Selection(Predicate<Summary> parts, LongPredicate joined) {
  public static final Selection ALL = new Selection(_ -> true, _ -> true);

  /** The ids that were reclaimed. */
  public static final Selection SWEEPS = ofParts(part -> !part.reclaimed().isEmpty());

  /** Every version of the objects in these blocks, and when they were reclaimed. */
  public static Selection ofBlocks(IdSet blocks) {
    return new Selection(
        part -> part.held().intersects(blocks) || part.reclaimed().intersects(blocks),
        id -> blocks.contains(Ids.block(id)));
  }

  /** For one who needs no list to be made from its edits. */
  public static Selection ofParts(Predicate<Summary> parts) {
    return new Selection(parts, _ -> false);
  }
}
