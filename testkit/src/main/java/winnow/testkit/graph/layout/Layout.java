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

  /** For two forests. */
  public Placement placement(long seed, Slots slots) {
    return this == YOUNG ? new Stripes(seed, slots) : placement(seed, slots.total());
  }

  /** For one graph that has its ids to itself. */
  public Placement placement(long seed, long size) {
    return switch (this) {
      case YOUNG -> new InOrder();
      case AGED -> new Runs(seed, size);
      case SHUFFLED, SPARSE -> new Shuffle(seed, size);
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

  private record InOrder() implements Placement {
    @Override
    public long position(long slot) {
      return slot;
    }

    @Override
    public long slot(long position) {
      return position;
    }
  }
}
