package winnow.testkit.graph.layout;

/**
 * A one-to-one map between a graph's slots, in which related objects are neighbours, and its
 * positions, in which objects are ordered by age. Both count from 0 and have no gaps.
 */
public interface Placement {
  long position(long slot);

  long slot(long position);
}
