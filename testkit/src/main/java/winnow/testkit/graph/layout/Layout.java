package winnow.testkit.graph.layout;

import java.util.function.LongUnaryOperator;

/** How the ids of a large graph are spread. */
public enum Layout {
  /** A branch lies in a few neighbouring blocks, as objects that were made together do. */
  YOUNG,
  /** Runs of 1 to 20 ids lie at random places, as years of editing leave them. */
  AGED,
  /** Every id lies at a random place. */
  SHUFFLED,
  /** Ids are random 61-bit numbers, as hashes are. Only an import can create them. */
  SPARSE;

  private static final long SPARSE_IDS = 1L << 61;

  public Placement placement(long seed, Slots slots) {
    return switch (this) {
      case YOUNG -> new Stripes(seed, slots);
      case AGED -> new Runs(seed, slots.total());
      case SHUFFLED, SPARSE -> new Shuffle(seed, slots.total());
    };
  }

  /** The id of each position in an import whose ids start at {@code first}. */
  public LongUnaryOperator ids(long seed, long first) {
    if (this != SPARSE) {
      return position -> first + position;
    }
    var hashes = new Shuffle(~seed, SPARSE_IDS);
    return position -> first + hashes.position(position);
  }

  /** How many ids an import of so many objects uses up. */
  public long span(long objects) {
    return this == SPARSE ? SPARSE_IDS : objects;
  }
}
