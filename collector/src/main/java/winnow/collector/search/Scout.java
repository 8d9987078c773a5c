package winnow.collector.search;

import winnow.collector.index.Limits;
import winnow.collector.reading.Copies;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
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
    Copies copies,
    Stamps stamps,
    Limits limits,
    Viewpoint view,
    long sweep,
    long startedAt,
    long queuedAt) {

  public Scout with(Viewpoint other) {
    return new Scout(replica, copies, stamps, limits, other, sweep, startedAt, queuedAt);
  }

  /** A claim goes to the sweep that began first, so one that is tried again displaces nobody. */
  SearchCalls.Walker walker(boolean claims) {
    return new SearchCalls.Walker(sweep, view.position(), queuedAt, claims);
  }

  /** Ends a long search whose result could not be used. */
  void checkStillWanted() {
    if (!replica.leads() || replica.paused()) {
      throw new Unavailable("this copy no longer sweeps, or reclaiming is paused");
    }
  }

  /** When the object was reachable from the root, if that is recent enough to rely on. */
  long stamp(long id) {
    return id == Ids.ROOT ? view.position() : stamps.since(id, queuedAt);
  }

  /** Tells the partitions of a path to an object whose stamp is {@code reliedOn}. */
  void stamp(IdSet path, long reliedOn) {
    long stamp = Math.min(view.position(), reliedOn);
    copies.askEach(path, view, (partition, ids) -> new SearchCalls.Vouch(partition, ids, stamp));
  }

  /** Notes, for this copy alone, one object on such a path. */
  void stamp(long id, long reliedOn) {
    stamps.put(id, Math.min(view.position(), reliedOn));
  }
}
