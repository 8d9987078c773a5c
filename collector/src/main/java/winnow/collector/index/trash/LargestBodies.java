package winnow.collector.index.trash;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The commits that orphaned the largest single bodies, so that an order by bytes looks at those
 * first. It is only a hint: it stays in memory, and forgets the lesser ones for good.
 */
public final class LargestBodies {
  private static final long LEAST_BYTES = 16 << 10;
  private static final int MOST = 1_024;

  private record Body(long bytes, long id, long commit) {}

  private final NavigableSet<Body> bodies =
      new TreeSet<>(Comparator.comparingLong(Body::bytes).thenComparingLong(Body::id));

  /** Adds an orphan, or takes it out if {@code sign} is -1. */
  void count(long id, long commit, long bytes, int sign) {
    if (bytes < LEAST_BYTES) {
      return;
    }
    Body body = new Body(bytes, id, commit);
    if (sign < 0) {
      bodies.remove(body);
    } else if (bodies.add(body) && bodies.size() > MOST) {
      bodies.pollFirst();
    }
  }

  /** Largest first. */
  public Set<Long> commits() {
    return bodies.descendingSet().stream()
        .map(Body::commit)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
