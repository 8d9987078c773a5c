package winnow.replica;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import winnow.gate.OpenSet;
import winnow.model.IdSet;

/** Which of a partition's ids are reclaimed, for ever, and which are in an open sweep. */
public interface Reclaimed {
  boolean contains(long id);

  /** Whether it is reclaimed, and the partition's state has been told so. */
  boolean isFolded(long id);

  /** A new set of those of {@code ids} that are reclaimed. */
  IdSet among(IdSet ids);

  /** The reclaimed ids from {@code id} on, in the next {@code maxBlocks} blocks that have any. */
  IdSet from(long id, int maxBlocks);

  /** The partition's share of an open sweep. */
  Optional<OpenSet> openSet(long sweep);

  /**
   * Its share of each, oldest first. A record may change the collection, so do not wait inside it.
   */
  Collection<OpenSet> openSets();

  /**
   * The executed sets that the partition's state has not yet been told of whole. The same holds.
   */
  List<OpenSet> unfolded();
}
