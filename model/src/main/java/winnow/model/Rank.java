package winnow.model;

/**
 * An object's place in an order in which each object has a referrer before it, unless the collector
 * has yet to look at it. It is a 128-bit number.
 *
 * @param minor the lower half, unsigned
 */
public record Rank(long major, long minor) implements Comparable<Rank> {
  /** Of the root, and of reclaimed objects. */
  public static final Rank BOTTOM = new Rank(Long.MIN_VALUE, 0);

  /** Shared by all objects that are older than the index's ranks. Their true order is not known. */
  public static final Rank OLD = new Rank(0, 0);

  /** Stands for a rank that could not be read. */
  public static final Rank TOP = new Rank(Long.MAX_VALUE, 0);

  /** The distance between a new object and its new child, which leaves room for others. */
  public static final long GAP = 1L << Integer.SIZE;

  /** Of an object that a commit creates, so many references below an older one or below nothing. */
  public static Rank born(long tid, int depth) {
    return new Rank(tid, depth * GAP);
  }

  public Rank plus(long distance) {
    long sum = minor + distance;
    long carry = Long.compareUnsigned(sum, minor) < 0 ? 1 : 0;
    return new Rank(major + carry + (distance < 0 ? -1 : 0), sum);
  }

  /** How far it lies above the other: 0 if it does not, and at most {@link Long#MAX_VALUE}. */
  public long above(Rank other) {
    if (!other.isBelow(this)) {
      return 0;
    }
    long borrow = Long.compareUnsigned(minor, other.minor) < 0 ? 1 : 0;
    long distance = minor - other.minor;
    return major - borrow == other.major && distance > 0 ? distance : Long.MAX_VALUE;
  }

  public boolean isBelow(Rank other) {
    return compareTo(other) < 0;
  }

  /** Whether an object of this rank may be the support of one of that. A build ranks all alike. */
  public boolean maySupport(Rank other) {
    return isBelow(other) || (equals(OLD) && other.equals(OLD));
  }

  public Rank min(Rank other) {
    return isBelow(other) ? this : other;
  }

  @Override
  public int compareTo(Rank other) {
    return major != other.major
        ? Long.compare(major, other.major)
        : Long.compareUnsigned(minor, other.minor);
  }
}
