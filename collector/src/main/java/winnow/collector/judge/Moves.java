package winnow.collector.judge;

import java.util.List;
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
  /** Whether the limit needs the truth about some commit that a new pin of the verdict spans. */
  boolean mislead(Verdict verdict) {
    return verdict.result().pins().stream()
        .filter(pin -> pin.cut() > before.through())
        .anyMatch(
            pin ->
                terms.questions().stream().anyMatch(question -> spans(pin, question.commit()))
                    || verdict.sizes().stream().anyMatch(size -> distorts(pin, size))
                    || (isShare(terms) && pin.paste() > verdict.result().through()));
  }

  /**
   * An earlier verdict's pin cannot be taken back. Under it, the number of reachable objects is
   * logged as not known, which the limit takes for the worst.
   */
  Verdict withoutFalseShares(Verdict verdict) {
    List<Size> sizes =
        verdict.sizes().stream()
            .map(
                size ->
                    before.standingPins().stream().anyMatch(pin -> distorts(pin, size))
                        ? new Size(size.commit(), size.objects(), 0)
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

  private boolean distorts(Pin pin, Size size) {
    return pin.isMove()
        && spans(pin, size.commit())
        && (size.objects() >= DetachCalls.LEAST_LISTED
            || terms.limit().isPassedBy(size.objects(), 0));
  }

  private static boolean spans(Pin pin, long commit) {
    return pin.cut() <= commit && commit <= pin.paste();
  }
}
