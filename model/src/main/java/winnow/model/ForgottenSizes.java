package winnow.model;

import java.util.Optional;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Size;

/**
 * A build may forget the sizes of commits through its base. If the sweep limit has been set since
 * they were last looked at, their orphans count as the largest commit before that setting.
 *
 * @param through the last build's base
 * @param largest no judged commit had more objects, or a greater share
 * @param inDoubt the same for the commits that may not have been compared with the present limit
 * @param reviewed whether the present index's commits have been
 * @param madeUp the commits that stand for those which that build forgot. If there are none, it has
 *     forgotten all
 */
public record ForgottenSizes(
    long through, Size largest, Size inDoubt, boolean reviewed, @Since(5) IdSet madeUp) {
  private static final Size NOTHING = new Size(0, 0, 0);
  public static final ForgottenSizes NONE =
      new ForgottenSizes(0, NOTHING, NOTHING, true, new IdSet());

  public ForgottenSizes judged(Size size) {
    return new ForgottenSizes(through, covering(size, largest), inDoubt, reviewed, madeUp);
  }

  public ForgottenSizes limitSet() {
    return new ForgottenSizes(through, largest, largest, largest.objects() == 0, madeUp);
  }

  public ForgottenSizes limitReviewed() {
    return new ForgottenSizes(through, largest, inDoubt, true, madeUp);
  }

  public ForgottenSizes builtFrom(long base) {
    return new ForgottenSizes(base, largest, reviewed ? NOTHING : inDoubt, reviewed, new IdSet());
  }

  public ForgottenSizes onlyOf(IdSet commits) {
    return new ForgottenSizes(through, largest, inDoubt, reviewed, commits);
  }

  /** What a mark's size counts as, under the limit. */
  public Size atWorst(Size size) {
    boolean isForgotten =
        madeUp.isEmpty() ? size.commit() <= through : madeUp.contains(size.commit());
    return isForgotten ? covering(size, inDoubt) : size;
  }

  /**
   * A size that is within the present limit, and that covers every judged commit which is. It is
   * empty if some orphans may not have been compared with that limit, as before the first verdict.
   */
  public Optional<Size> largestWithin(SweepLimit limit, long commit) {
    long objects = largest.objects();
    long reachable = largest.reachable();
    if (limit.kind() == SweepLimit.Kind.SHARE) {
      reachable = Math.max(reachable, limit.leastReachableFor(objects));
    } else if (objects > limit.asObjects(reachable)) {
      objects = limit.asObjects(reachable);
      reachable = reachableFor(objects, largest);
    }
    return reviewed && objects > 0 && !limit.isPassedBy(objects, reachable)
        ? Optional.of(new Size(commit, objects, reachable))
        : Optional.empty();
  }

  private static Size covering(Size size, Size other) {
    if (other.objects() == 0 || size.objects() == 0) {
      return size;
    }
    long objects = Math.max(size.objects(), other.objects());
    return new Size(
        size.commit(),
        objects,
        Math.min(reachableFor(objects, size), reachableFor(objects, other)));
  }

  /** Among so many, the objects are at least the size's share. */
  private static long reachableFor(long objects, Size size) {
    return (long) ((double) objects / size.objects() * size.reachable());
  }
}
