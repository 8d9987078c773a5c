package winnow.database.ledger.leader;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.database.ledger.state.LedgerState;
import winnow.model.message.LimitCalls;
import winnow.model.message.Status;
import winnow.runtime.Loop;

/** The commits whose orphans wait for approval, as collectors have lately reported them. */
final class AwaitedApprovals {
  private static final long FORGET_MS = 3 * LimitCalls.POLL_MS;

  private record Report(long objects, long firstMs, long lastMs) {}

  private final Loop loop;
  private final LedgerState state;
  private final Map<Long, Report> reports = new TreeMap<>();

  AwaitedApprovals(Loop loop, LedgerState state) {
    this.loop = loop;
    this.state = state;
  }

  LimitCalls.Terms hear(LimitCalls.GetTerms request) {
    long now = loop.millis();
    for (LimitCalls.Waiting waiting : request.waiting()) {
      reports.merge(
          waiting.commit(),
          new Report(waiting.objects(), now, now),
          (old, fresh) -> new Report(fresh.objects(), old.firstMs(), now));
    }
    forgetSettled();
    return state.sweepTerms();
  }

  /** Approving twice is allowed, so that scripts can be run again. */
  boolean mayApprove(long commit) {
    return reports.containsKey(commit) || state.sweepTerms().approves(commit);
  }

  List<Status.Sweep> describe() {
    forgetSettled();
    return reports.entrySet().stream()
        .map(
            entry ->
                new Status.Sweep(
                    entry.getKey(),
                    entry.getValue().objects(),
                    loop.millis() - entry.getValue().firstMs(),
                    false,
                    true))
        .toList();
  }

  private void forgetSettled() {
    reports
        .entrySet()
        .removeIf(
            entry ->
                loop.millis() - entry.getValue().lastMs() > FORGET_MS
                    || state.sweepTerms().allows(entry.getKey(), entry.getValue().objects()));
  }
}
