package winnow.collector.search;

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
    long queuedAt) {

  public Scout with(Viewpoint other) {
    return new Scout(replica, alarm, copies, stamps, limits, other, sweep, startedAt, queuedAt);
  }

  /** A claim goes to the sweep that began first, so one that is tried again displaces nobody. */
  SearchCalls.Walker walker(boolean claims) {
    return new SearchCalls.Walker(sweep, view.position(), queuedAt, claims);
  }

  /** Ends a long search whose result could not be used. */
  void checkStillWanted() {
    if (!replica.leads() || replica.paused() || replica.time().held()) {
      throw new Unavailable("this copy no longer sweeps, or reclaiming is paused");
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
