package winnow.collector.search;

import java.util.function.BooleanSupplier;
import winnow.collector.index.Alarm;
import winnow.collector.index.Limits;
import winnow.collector.reading.Copies;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * One sweep's view of the index: what all parts of its search share.
 *
 * @param startedAt its age at the ledger, which it keeps from one attempt to the next
 * @param queuedAt the newest record that queued one of the sweep's candidates
 * @param wanted turns false once the sweep can find nothing. It may not wait
 */
public record Scout(
    Replica replica,
    Alarm alarm,
    Copies copies,
    Stamps stamps,
    Limits limits,
    Viewpoint view,
    long sweep,
    long startedAt,
    long queuedAt,
    BooleanSupplier wanted) {

  public Scout with(Viewpoint other) {
    return new Scout(
        replica, alarm, copies, stamps, limits, other, sweep, startedAt, queuedAt, wanted);
  }

  /** Whether the sweep's horizon is still inside the grace window. */
  public boolean isEarly() {
    return view.horizon() > replica.time().floor();
  }

  /**
   * A claim goes to the sweep that began first, so one that is tried again displaces nobody. Early
   * sweeps come after all that are due, in the order in which they will be.
   */
  public SearchCalls.Walker walker(boolean claims) {
    long age = isEarly() ? Long.MAX_VALUE / 2 + view.horizon() : view.position();
    return new SearchCalls.Walker(
        sweep, replica.partition(), copies.run(), age, view.horizon(), queuedAt, claims);
  }

  /** Ends long work whose result could not be used. */
  public void checkStillWanted() {
    if (!replica.leads() || replica.paused() || replica.time().held() || !wanted.getAsBoolean()) {
      throw new Unavailable("this copy no longer sweeps, or the sweep has lost its purpose");
    }
  }

  /** In a fiber: queues these recently used objects for their own turn. It empties the set. */
  public void suspect(IdSet used) {
    while (!used.isEmpty()) {
      replica.cluster().submit(new CollectorRecord.Suspect(used.take(limits.paging().recordIds())));
    }
  }

  /** The object's stamp, if this copy has one that this sweep may rely on. */
  Stamp stamp(long id) {
    return id == Ids.ROOT ? Stamp.ofTheRoot(view) : stamps.settling(id, queuedAt, view.horizon());
  }

  /** Tells the partitions of objects that are reached from one whose stamp is {@code reliedOn}. */
  void stamp(IdSet reached, Stamp reliedOn) {
    Stamp stamp = reliedOn.noLaterThan(view.position());
    copies.askEach(reached, view, (partition, ids) -> new SearchCalls.Vouch(partition, ids, stamp));
  }

  /** Notes, for this copy alone, one such object. */
  void stamp(long id, Stamp reliedOn) {
    stamps.put(id, reliedOn.noLaterThan(view.position()));
  }
}
