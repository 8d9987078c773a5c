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

  private final LineLog log;
  private final IdSet moved = new IdSet();
  private final IdSet newSupports = new IdSet();

  private Reseating(LineLog log) {
    this.log = log;
  }

  /**
   * In a fiber: returns the objects that have new supports. The view must show every line and piece
   * that the attempt has found.
   */
  static IdSet run(SearchContext context, LineLog log, IdSet unseated) {
    long beganMs = context.replica().loop().millis();
    Reseating reseating = new Reseating(log);
    new Portions<>(
            context,
            context.limits().followRows(),
            ids -> Raises.find(context.copies(), context.limits(), context.view(), ids),
            (to, ids) -> new JudgeCalls.FindRaises(to, context.view(), ids))
        .run(unseated, reseating::take);
    log.flush();
    context.replica().counters().get("ranks_raised").add(reseating.moved.size());
    if (unseated.size() > context.limits().sweepCandidates()) {
      LOG.info(
          "of {} unseated objects, {} got new supports, with {} new ranks, in {} ms",
          unseated.size(),
          unseated.and(reseating.moved).size(),
          reseating.moved.size(),
          context.replica().loop().millis() - beganMs);
    }
    return reseating.moved;
  }

  private IdSet take(Raises.Found found) {
    for (Raises.Raise raise : found.raises()) {
      List<Lowered> lines = raise.lines();
      long support = lines.getFirst().support();
      if (!moved.contains(support) && lines.stream().allMatch(this::mayMove)) {
        newSupports.add(support);
        lines.forEach(line -> moved.add(line.id()));
        log.raise(lines);
      }
    }
    return found.rest();
  }

  private boolean mayMove(Lowered line) {
    return !moved.contains(line.id()) && !newSupports.contains(line.id());
  }
}
