package winnow.collector.judge;

import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import winnow.model.SweepLimit;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.JudgeRecord.Pin;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.JudgeRecord.Verdict;
import winnow.model.message.DetachCalls;
import winnow.model.message.LimitCalls.Terms;

/**
 * Keeps pins from misleading the sweep limit. A pinned folder counts as reachable from its cut to
 * its paste. So a commit in between seems to take a smaller share, and its orphans may be given to
 * another commit.
 *
 * @param before what had been judged before the verdict
 * @param terms as they were at some time after the verdict's commits
 */
record Moves(Judged before, Terms terms) {
  /** With so many reachable objects for each orphan, a commit is within a share of 1%. */
  private static final int ENOUGH_FOR_AN_ORPHAN = 100;

  /** Whether the limit needs the truth about some commit that a new pin of the verdict spans. */
  boolean mislead(Verdict verdict) {
    return verdict.result().pins().stream()
        .filter(pin -> pin.cut() > before.through())
        .anyMatch(
            pin ->
                terms.questions().stream().anyMatch(question -> spans(pin, question.commit()))
                    || verdict.sizes().stream().anyMatch(size -> distorts(pin, size))
                    || (pin.isMove() && mayReviveWhatWaits(pin, verdict))
                    || (isShare(terms) && pin.paste() > verdict.result().through()));
  }

  /**
   * Replaces the number of reachable objects for each commit inside a move. A small one gets a
   * lower bound, in case a share is set later. The status shows the number of a large one, so that
   * is logged as not known, which the limit takes for the worst.
   *
   * @param leastReachable gives such a bound, and may stop once it has reached its argument
   */
  static Verdict withoutFalseShares(Verdict verdict, LongUnaryOperator leastReachable) {
    List<Pin> moves = verdict.result().moves();
    Predicate<Size> isInAMove =
        size -> moves.stream().anyMatch(pin -> pin.holdsAt(size.commit() - 1));
    Set<Size> inMoves = verdict.sizes().stream().filter(isInAMove).collect(Collectors.toSet());
    long most = inMoves.stream().filter(Moves::isSmall).mapToLong(Size::objects).max().orElse(0);
    long least = most == 0 ? 0 : leastReachable.applyAsLong(most * ENOUGH_FOR_AN_ORPHAN);
    List<Size> sizes =
        verdict.sizes().stream()
            .map(
                size ->
                    inMoves.contains(size)
                        ? new Size(size.commit(), size.objects(), isSmall(size) ? least : 0)
                        : size)
            .toList();
    return new Verdict(
        verdict.after(),
        verdict.result(),
        verdict.attempt(),
        sizes,
        verdict.orphans(),
        verdict.revived(),
        verdict.lines());
  }

  /** Under a share, even one orphan may be past the limit while a large folder is cut. */
  static boolean isShare(Terms terms) {
    return terms.limit().kind() == SweepLimit.Kind.SHARE;
  }

  /**
   * An orphan that is linked into a pinned folder seems reachable again, and would leave its
   * question. A new limit may be about to ask one.
   */
  private boolean mayReviveWhatWaits(Pin pin, Verdict verdict) {
    boolean someMayWait =
        !terms.forgotten().reviewed()
            || terms.questions().stream().anyMatch(question -> !terms.approves(question.commit()));
    boolean mayRevive = !verdict.revived().isEmpty() || pin.paste() > verdict.result().through();
    return (someMayWait && mayRevive)
        || verdict.sizes().stream()
            .filter(size -> size.commit() < pin.cut())
            .anyMatch(size -> terms.limit().isPassedBy(size.objects(), size.reachable()));
  }

  private boolean distorts(Pin pin, Size size) {
    return pin.isMove()
        && spans(pin, size.commit())
        && (!isSmall(size) || terms.limit().isPassedBy(size.objects(), 0));
  }

  private static boolean isSmall(Size size) {
    return size.objects() < DetachCalls.LEAST_LISTED;
  }

  private static boolean spans(Pin pin, long commit) {
    return pin.cut() <= commit && commit <= pin.paste();
  }
}
