package winnow.testkit.graph;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.testkit.graph.layout.Layout;
import winnow.testkit.graph.layout.Placement;
import winnow.testkit.graph.layout.Slots;

/**
 * Two forests whose ids are mixed: the subject of a benchmark, and live neighbours that share its
 * blocks and its disk pages.
 */
public record Region(Forest subject, Forest neighbours, Bodies bodies, Placement placement) {
  private static final int STRIPES_A_BRANCH = 50;
  private static final int BRANCH_SIZE = STRIPES_A_BRANCH * Slots.STRIPE;

  /** An object of either forest. */
  public record Member(Forest forest, long number, boolean inSubject) {
    public long id() {
      return forest.id(number);
    }
  }

  /**
   * A region before it has ids.
   *
   * @param objects the least size of the subject
   * @param live the neighbours for each object of the subject, of which there is at least 1 in 30
   */
  public record Plan(Shape shape, long objects, Layout layout, double live, Bodies bodies) {
    private int branches() {
      return (int) Math.max(1, Math.ceilDiv(objects, BRANCH_SIZE));
    }

    private Slots slots() {
      int gap = (int) Math.max(1, Math.round(live * Slots.STRIPE / 2));
      return new Slots((long) branches() * STRIPES_A_BRANCH, gap, Forest.trunkSize(branches()));
    }

    public long ids() {
      return slots().total();
    }

    /** The region whose positions, below {@link #ids}, have these ids. */
    public Region at(LongUnaryOperator ids, long parent, long hub) {
      Placement placement = layout.placement(bodies.seed(), slots());
      LongUnaryOperator idOfSlot = slot -> ids.applyAsLong(placement.position(slot));
      long subjectSize = (long) branches() * BRANCH_SIZE + slots().trunk();
      var neighbours =
          new Forest(
              shape == Shape.DOCUMENTS ? Shape.PAGES : Shape.PARENTS,
              branches(),
              STRIPES_A_BRANCH * 2 * slots().gap(),
              parent,
              _ -> hub,
              number -> idOfSlot.applyAsLong(subjectSize + number));
      LongUnaryOperator outside =
          shape == Shape.HUB ? _ -> hub : number -> neighbourOf(number, neighbours);
      var subject = new Forest(shape, branches(), BRANCH_SIZE, parent, outside, idOfSlot);
      return new Region(subject, neighbours, bodies, placement);
    }

    /**
     * The object's picture, or else a random one, in the branch that is made in the same commit.
     */
    private long neighbourOf(long number, Forest neighbours) {
      long place =
          shape.showsPicture(number)
              ? new Pages(neighbours.branchSize()).picture(Documents.among(number))
              : Math.floorMod(
                  HashCommon.murmurHash3(bodies.seed() + number), neighbours.branchSize());
      return neighbours.id(neighbours.first((int) (number / BRANCH_SIZE)) + place);
    }
  }

  public List<Forest> forests() {
    return List.of(subject, neighbours);
  }

  public long size() {
    return subject.size() + neighbours.size();
  }

  /** The object at a position below {@link #size}. Unless ids are sparse, they rise with it. */
  public Member at(long position) {
    long slot = placement.slot(position);
    return slot < subject.size()
        ? new Member(subject, slot, true)
        : new Member(neighbours, slot - subject.size(), false);
  }

  public Draft draft(Forest forest, long number, int revision) {
    long id = forest.id(number);
    return new Draft(id, forest.refs(number, revision), bodies.of(id, revision, Bodies.UNMARKED));
  }

  /** The object as it is once loading is over. */
  public Draft last(Forest forest, long number) {
    return draft(forest, number, forest.revision(number));
  }
}
