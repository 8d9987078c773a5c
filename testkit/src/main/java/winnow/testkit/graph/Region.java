package winnow.testkit.graph;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Two forests whose ids are interleaved: the subject of a benchmark, and live neighbours that share
 * its blocks and its disk pages.
 *
 * @param mark opens the last bodies of a sample of the subject's runs
 */
public record Region(Forest subject, Forest neighbours, Bodies bodies, long mark) {
  private static final int STRIPES_A_BRANCH = 50;
  private static final int BRANCH_SIZE = STRIPES_A_BRANCH * Stripes.PAIR;
  private static final int MARKED_OBJECTS = 30_000;

  /**
   * A region before it has ids.
   *
   * @param objects the least size of the subject
   * @param gap the neighbours after each of the subject's runs
   */
  public record Plan(Shape shape, long objects, int gap, Bodies bodies) {
    private int branches() {
      return (int) Math.max(1, Math.ceilDiv(objects, BRANCH_SIZE));
    }

    private Stripes stripes() {
      return new Stripes(bodies.seed(), gap);
    }

    private long striped() {
      return (long) branches() * STRIPES_A_BRANCH * stripes().width();
    }

    public long ids() {
      return striped() + 2L * Forest.trunkSize(branches());
    }

    /** The region whose positions, below {@link #ids}, have these ids. */
    public Region at(LongUnaryOperator ids, long parent, long hub) {
      Stripes stripes = stripes();
      long secondTrunk = striped() + Forest.trunkSize(branches());
      int neighbours = STRIPES_A_BRANCH * 2 * gap;
      return new Region(
          new Forest(
              shape,
              branches(),
              BRANCH_SIZE,
              parent,
              hub,
              numbering(BRANCH_SIZE, stripes::subject, striped()).andThen(ids)),
          new Forest(
              Shape.PARENTS,
              branches(),
              neighbours,
              parent,
              hub,
              numbering(neighbours, stripes::neighbour, secondTrunk).andThen(ids)),
          bodies,
          HashCommon.murmurHash3(bodies.seed() + ids.applyAsLong(0)));
    }

    private LongUnaryOperator numbering(int branchSize, LongUnaryOperator position, long trunk) {
      long foliage = (long) branches() * branchSize;
      return number -> number < foliage ? position.applyAsLong(number) : trunk + number - foliage;
    }
  }

  public List<Forest> forests() {
    return List.of(subject, neighbours);
  }

  public long size() {
    return subject.size() + neighbours.size();
  }

  public Draft draft(Forest forest, long number, int revision) {
    long id = forest.id(number);
    boolean marked =
        forest.equals(subject)
            && number < forest.foliage()
            && revision == forest.revision(number)
            && number / Stripes.PAIR % Math.ceilDiv(forest.foliage(), MARKED_OBJECTS) == 0;
    return new Draft(
        id,
        forest.refs(number, revision),
        bodies.of(id, revision, marked ? mark : Bodies.UNMARKED));
  }

  /** The object as it is once loading is over. */
  public Draft last(Forest forest, long number) {
    return draft(forest, number, forest.revision(number));
  }
}
