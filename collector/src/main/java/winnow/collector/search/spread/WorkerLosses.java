package winnow.collector.search.spread;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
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
 * blames that end of a failing link whose node has more of them, and otherwise the receiver.
 */
final class WorkerLosses {
  /** It waits for this fraction of the time that workers keep their marks. */
  private static final int WAIT_DIVISOR = 4;

  private final SearchContext context;

  /** By address, the links that have cost a worker. If the wrong one, the next will show it. */
  private final SetMultimap<String, String> blamedLinks = LinkedHashMultimap.create();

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
    SetMultimap<Plan.Contact, Plan.Contact> failing = LinkedHashMultimap.create();
    for (Plan.Contact worker : workers) {
      Report report = answers.get(worker);
      if (report != null) {
        IdSet missed = IdSet.of(report.unreachable()).without(gone);
        if (!missed.isEmpty()) {
          failing.putAll(worker, workers.stream().filter(it -> missed.contains(it.id())).toList());
        }
      } else if (!gone.contains(worker.id())) {
        silent.add(worker.id());
      }
    }
    SetMultimap<String, String> links = LinkedHashMultimap.create(blamedLinks);
    failing.forEach((from, to) -> links.put(from.address(), to.address()));
    Multiset<String> receivers = HashMultiset.create(links.values());
    failing.forEach(
        (from, to) ->
            suspects.add(
                links.get(from.address()).size() > receivers.count(to.address())
                    ? from.id()
                    : to.id()));
    IdSet lost = gone.copy();
    (isMost(silent, workers) ? suspects : lost).addAll(silent);
    suspects.removeAll(lost);

    long now = context.replica().loop().millis();
    long untilMs = waitsUntilMs.orElse(now + context.limits().spreading().marksMs() / WAIT_DIVISOR);
    boolean waits = !suspects.isEmpty() && now < untilMs;
    waitsUntilMs = waits ? OptionalLong.of(untilMs) : OptionalLong.empty();
    if (!waits) {
      lost.addAll(suspects);
      blamedLinks.putAll(links);
    }
    return lost;
  }

  private static boolean isMost(IdSet some, List<Plan.Contact> workers) {
    return 2 * some.size() > workers.size();
  }
}
