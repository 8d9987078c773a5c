package winnow.collector.sweep;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import winnow.collector.judge.Judge;
import winnow.collector.limit.Approvals;
import winnow.collector.reading.IndexClient;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.LimitCalls;

/** Takes the orphans of commits that overtake the judge through the gate, like any other set. */
final class OvertakingSets implements Judge.Reclaimer {
  private final BooleanSupplier maySweep;
  private final Approvals approvals;
  private final SearchContexts contexts;
  private final Reclamations reclamations;

  OvertakingSets(
      BooleanSupplier maySweep,
      Approvals approvals,
      SearchContexts contexts,
      Reclamations reclamations) {
    this.maySweep = maySweep;
    this.approvals = approvals;
    this.contexts = contexts;
    this.reclamations = reclamations;
  }

  @Override
  public Optional<LimitCalls.Allowance> allowance() {
    return maySweep.getAsBoolean() ? Optional.of(approvals.allowance()) : Optional.empty();
  }

  @Override
  public boolean reclaim(
      IdSet ids, long due, long horizon, IndexClient searched, LimitCalls.Allowance allowance) {
    SearchContext context = contexts.forFound(horizon, searched, allowance);
    var handover =
        new SweepRecord.Handover(
            context.replica().partition(), 0, new IdSet(), searched.asked(), due);
    return reclamations.run(context, ids, handover, 0);
  }
}
