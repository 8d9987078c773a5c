package winnow.collector.judge;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord.Lowered;

/**
 * Logs the {@link Raises} that the collectors find for many unseated objects. Each was found
 * without the others, so it takes only those that move nothing which another has relied on.
 */
final class Reseating {
  private static final Logger LOG = LoggerFactory.getLogger(Reseating.class);

  /** A portion takes dozens of round trips, so each helper should need only one. */
  private static final int HELPERS = 64;

  /** Each also calls every partition in each of those, so it is this part of a request at least. */
  private static final int LEAST_PORTION_DIVISOR = 2;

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
   *
   * @param room how many references the objects of one raise may have
   */
  static IdSet run(SearchContext context, LineLog log, IdSet unseated, int room) {
    long beganMs = context.replica().loop().millis();
    var source =
        new RowSource(context.replica(), context.copies(), context.limits(), context.view(), 0);
    Reseating reseating = new Reseating(log);
    new Portions<>(
            context,
            portion(context.limits().followRows(), unseated.size()),
            HELPERS,
            ids -> Raises.find(source, ids, room),
            (to, ids) -> new JudgeCalls.FindRaises(to, context.view(), ids, room))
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

  /** It reckons with an eighth of the helpers being slow or down. */
  private static int portion(int requestRows, long objects) {
    return Math.clamp(
        Math.ceilDiv(objects, HELPERS - HELPERS / 8),
        Math.ceilDiv(requestRows, LEAST_PORTION_DIVISOR),
        3 * requestRows / 2);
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
