package winnow.collector.search;

import java.util.List;
import java.util.function.BooleanSupplier;
import winnow.collector.index.Alarm;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Records;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * One sweep's view of the index, or the judge's: what all parts of its search share.
 *
 * @param objects about how many the database has
 * @param startedAt its age at the ledger, which it keeps from one attempt to the next
 * @param ceiling a flood toward the root ends at an object that ranks lower
 * @param wanted turns false once the sweep can find nothing. It may not wait
 * @param ranks takes the ranks that it lowers
 */
public record SearchContext(
    Replica replica,
    Alarm alarm,
    IndexClient copies,
    CollectorTuning limits,
    long objects,
    Viewpoint view,
    long sweep,
    long startedAt,
    Rank ceiling,
    BooleanSupplier wanted,
    RankLog ranks) {

  public SearchContext with(Viewpoint other) {
    return new SearchContext(
        replica, alarm, copies, limits, objects, other, sweep, startedAt, ceiling, wanted, ranks);
  }

  public SearchContext loggingTo(RankLog other) {
    return new SearchContext(
        replica, alarm, copies, limits, objects, view, sweep, startedAt, ceiling, wanted, other);
  }

  SearchContext below(Rank other) {
    return new SearchContext(
        replica, alarm, copies, limits, objects, view, sweep, startedAt, other, wanted, ranks);
  }

  /** Whether the sweep's horizon is still inside the grace window. */
  public boolean isEarly() {
    return !view.judges() && view.horizon() > replica.time().floor();
  }

  /**
   * A claim goes to the sweep that began first, so one that is tried again displaces nobody. Early
   * sweeps come after all that are due, in the order in which they will be.
   */
  public SearchCalls.Walker walker(boolean claims) {
    long age = isEarly() ? Long.MAX_VALUE / 2 + view.horizon() : view.position();
    return new SearchCalls.Walker(
        sweep,
        replica.partition(),
        copies.run(),
        age,
        view.horizon(),
        ceiling,
        claims && !view.judges());
  }

  /** Ends long work whose result could not be used. The judge goes on under a pause or a hold. */
  public void checkStillWanted() {
    boolean stopped = !view.judges() && (replica.paused() || replica.time().held());
    if (!replica.leads() || stopped || !wanted.getAsBoolean()) {
      throw new Unavailable("this copy no longer sweeps, or the sweep has lost its purpose");
    }
  }

  /** In a fiber: queues these recently used objects for their own turn. It empties the set. */
  public void suspect(IdSet used) {
    while (!used.isEmpty()) {
      var record = new CollectorRecord.Suspect(used.take(limits.paging().recordIds()));
      // Until this copy has them in its queue, only their present turn shows in the lag.
      Records.submitAndApply(replica, record, copies::insistOn);
    }
  }

  /** In a fiber: reads the objects' rows. */
  List<SearchCalls.Sketch> sketch(IdSet ids) {
    return copies
        .askEach(ids, view, (to, share) -> new SearchCalls.Read(to, view, walker(false), share))
        .stream()
        .flatMap(reply -> reply.rows().stream())
        .toList();
  }
}
