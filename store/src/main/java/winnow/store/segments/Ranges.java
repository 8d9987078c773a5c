package winnow.store.segments;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A set of addresses, as ranges that neither touch nor overlap.
 *
 * @param bounds ascending: the start of each range, then the address after its last
 */
public record Ranges(long[] bounds) {
  public static final Ranges NONE = new Ranges(new long[0]);

  /** Gathers ranges in any order, and joins those that touch. */
  public static final class Builder {
    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList ends = new LongArrayList();
    private boolean inOrder = true;

    public Builder add(long start, long end) {
      if (!ends.isEmpty() && ends.topLong() == start) {
        ends.set(ends.size() - 1, end);
      } else if (start < end) {
        inOrder &= ends.isEmpty() || ends.topLong() < start;
        starts.add(start);
        ends.add(end);
      }
      return this;
    }

    public Builder add(Ranges ranges) {
      for (int i = 0; i < ranges.count(); i++) {
        add(ranges.start(i), ranges.end(i));
      }
      return this;
    }

    /** A union does not depend on which start was paired with which end, so each sorts alone. */
    public Ranges build() {
      if (!inOrder) {
        Arrays.sort(starts.elements(), 0, starts.size());
        Arrays.sort(ends.elements(), 0, ends.size());
      }
      LongArrayList bounds = new LongArrayList(2 * starts.size());
      for (int i = 0; i < starts.size(); i++) {
        if (i == 0 || starts.getLong(i) > ends.getLong(i - 1)) {
          bounds.add(starts.getLong(i));
          bounds.add(ends.getLong(i));
        } else {
          bounds.set(bounds.size() - 1, ends.getLong(i));
        }
      }
      return new Ranges(bounds.toLongArray());
    }
  }

  /** Receives the ranges inside one unit. */
  public interface UnitConsumer {
    void accept(long unit, Ranges inside);
  }

  public static Ranges of(long start, long end) {
    return new Builder().add(start, end).build();
  }

  public int count() {
    return bounds.length / 2;
  }

  public long start(int range) {
    return bounds[2 * range];
  }

  public long end(int range) {
    return bounds[2 * range + 1];
  }

  public long bytes() {
    long bytes = 0;
    for (int i = 0; i < count(); i++) {
      bytes += end(i) - start(i);
    }
    return bytes;
  }

  /** The addresses of this set that are not in the other. */
  public Ranges without(Ranges other) {
    if (other.count() == 0) {
      return this;
    }
    Builder rest = new Builder();
    for (int i = 0; i < count(); i++) {
      long from = start(i);
      for (int j = other.firstEndingAfter(from);
          j < other.count() && other.start(j) < end(i);
          j++) {
        rest.add(from, Math.max(from, other.start(j)));
        from = other.end(j);
      }
      rest.add(from, Math.max(from, end(i)));
    }
    return rest.build();
  }

  public boolean overlaps(long from, long to) {
    int first = firstEndingAfter(from);
    return first < count() && start(first) < to;
  }

  /** The set in parts of at most so many ranges. */
  public List<Ranges> split(int ranges) {
    List<Ranges> parts = new ArrayList<>();
    for (int from = 0; from < bounds.length; from += 2 * ranges) {
      int to = Math.min(bounds.length, from + 2 * ranges);
      parts.add(new Ranges(Arrays.copyOfRange(bounds, from, to)));
    }
    return parts;
  }

  /** Cuts the set at multiples of {@code unitBytes}, and visits the units that hold any of it. */
  public void forEachUnit(long unitBytes, UnitConsumer action) {
    int next = 0;
    for (long to = 0; next < count(); next = firstEndingAfter(to)) {
      long from = Math.max(to, start(next) / unitBytes * unitBytes);
      to = from + unitBytes;
      Builder inside = new Builder();
      for (int i = next; i < count() && start(i) < to; i++) {
        inside.add(Math.max(start(i), from), Math.min(end(i), to));
      }
      action.accept(from / unitBytes, inside.build());
    }
  }

  private int firstEndingAfter(long address) {
    int at = Arrays.binarySearch(bounds, address);
    return (at < 0 ? -at - 1 : at + 1) / 2;
  }
}
