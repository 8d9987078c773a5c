package winnow.collector.judge;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.search.Raises;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord.Lowered;

/**
 * Logs the {@link Raises} that the collectors find for many unseated objects. Each was found
 * without the others, so it takes only those that move nothing which another has relied on.
 */
final class Reseating {
  private static final Logger LOG = LoggerFactory.getLogger(Reseating.class);

  /** Their portions are a quarter of a check's, so the partitions have no more to do at once. */
  private static final int HELPERS = 32;

  private final LineLog log;
  private final IdSet seated = new IdSet();
  private final IdSet raised = new IdSet();
  private final IdSet moved = new IdSet();
  private final IdSet newSupports = new IdSet();

  private Reseating(LineLog log) {
    this.log = log;
  }

  /**
   * In a fiber: returns the objects that now have sound supports. The view must show every line and
   * piece that the attempt has found.
   */
  static IdSet run(SearchContext context, LineLog log, IdSet unseated) {
    long beganMs = context.replica().loop().millis();
    Reseating reseating = new Reseating(log);
    new Portions<>(
            context,
            context.limits().followRows(),
            HELPERS,
            ids -> Raises.find(context.copies(), context.limits(), context.view(), ids),
            (to, ids) -> new JudgeCalls.FindRaises(to, context.view(), ids))
        .run(unseated, reseating::take);
    log.flush();
    context.replica().counters().get("ranks_raised").add(reseating.raised.size());
    context.replica().counters().get("objects_reseated").add(reseating.moved.size());
    if (unseated.size() > context.limits().sweepCandidates()) {
      LOG.info(
          "of {} unseated objects, {} got new supports, with {} new ranks, in {} ms",
          unseated.size(),
          unseated.and(reseating.moved).size(),
          reseating.raised.size(),
          context.replica().loop().millis() - beganMs);
    }
    reseating.moved.addAll(reseating.seated);
    return reseating.moved;
  }

  private IdSet take(Raises.Found found) {
    for (Raises.Raise raise : found.raises()) {
      List<Lowered> lines = raise.lines();
      long support = lines.getFirst().support();
      if (!raised.contains(support) && mayMove(raise)) {
        newSupports.add(support);
        for (Lowered line : lines) {
          moved.add(line.id());
          if (!raise.keepsRank()) {
            raised.add(line.id());
          }
        }
        log.raise(lines);
      }
    }
    seated.addAll(found.seated());
    return found.rest();
  }

  private boolean mayMove(Raises.Raise raise) {
    for (Lowered line : raise.lines()) {
      if (moved.contains(line.id()) || (!raise.keepsRank() && newSupports.contains(line.id()))) {
        return false;
      }
    }
    return true;
  }
}
