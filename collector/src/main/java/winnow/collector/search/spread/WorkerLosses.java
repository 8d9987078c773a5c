package winnow.collector.search.spread;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import winnow.collector.search.SearchContext;
import winnow.collector.search.spread.SpreadCalls.Report;
import winnow.model.IdSet;

/**
 * Decides which workers of a flood must be replaced, which costs all that they have walked.
 *
 * <p>One that is down or silent goes at once. If most are silent, or only deliveries fail, the
 * fault may well be the caller's or the network's, so the flood first waits for some time. It then
 * blames a sender that reaches few others, and otherwise the receiver.
 */
final class WorkerLosses {
  /** It waits for this fraction of the time that workers keep their marks. */
  private static final int WAIT_DIVISOR = 4;

  private final SearchContext context;
  private OptionalLong waitsUntilMs = OptionalLong.empty();

  WorkerLosses(SearchContext context) {
    this.context = context;
  }

  /**
   * After each poll.
   *
   * @param gone those that are known to have lost their marks, or whose copies are down
   * @param unreachable those that the coordinator cannot deliver to
   */
  IdSet among(
      List<Plan.Contact> workers,
      IdSet gone,
      Map<Plan.Contact, Report> answers,
      long[] unreachable) {
    IdSet silent = new IdSet();
    IdSet suspects = IdSet.of(unreachable);
    for (Plan.Contact worker : workers) {
      Report report = answers.get(worker);
      if (report != null) {
        IdSet missed = IdSet.of(report.unreachable()).without(gone);
        suspects.addAll(isMost(missed, workers) ? IdSet.of(worker.id()) : missed);
      } else if (!gone.contains(worker.id())) {
        silent.add(worker.id());
      }
    }
    IdSet lost = gone.copy();
    (isMost(silent, workers) ? suspects : lost).addAll(silent);
    suspects.removeAll(lost);

    long now = context.replica().loop().millis();
    long untilMs = waitsUntilMs.orElse(now + context.limits().spreading().marksMs() / WAIT_DIVISOR);
    boolean waits = !suspects.isEmpty() && now < untilMs;
    waitsUntilMs = waits ? OptionalLong.of(untilMs) : OptionalLong.empty();
    if (!waits) {
      lost.addAll(suspects);
    }
    return lost;
  }

  private static boolean isMost(IdSet some, List<Plan.Contact> workers) {
    return 2 * some.size() > workers.size();
  }
}
