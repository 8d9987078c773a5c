package winnow.gateway.commit;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import winnow.gateway.GatewayTuning;
import winnow.gateway.NewestPosition;
import winnow.gateway.ObjectCache;
import winnow.gateway.RecentReadCache;
import winnow.gateway.RecentReadCache.Sighting;
import winnow.model.Position;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.StoreCalls.State;
import winnow.model.message.StoreCalls.Stored;
import winnow.replica.Cluster;

/** What a validation can learn without asking a store. */
public record KnownHeads(
    Cluster cluster,
    NewestPosition newestPosition,
    RecentReadCache sightings,
    ObjectCache cache,
    GatewayTuning tuning) {

  /** For a first validation: the newest version that was seen lately, if any. */
  @Nullable Sighting recent(long id) {
    long newest = newestPosition.known();
    long term = cluster.topology().term();
    Sighting cached = cache.sighting(id, new Position(newest - tuning.cache().maxAgeTids(), term));
    Sighting seen = sightings.find(id, newest, term);
    if (cached == null || seen == null) {
      return cached == null ? seen : cached;
    }

    int order = Long.compare(cached.head().version(), seen.head().version());
    return order > 0 || (order == 0 && cached.withRefs()) ? cached : seen;
  }

  /**
   * In a fiber. For a final validation: only what a store that has reached {@code fresh} might say.
   * One round of news is cheaper than making the stores hurry there.
   */
  LongFunction<@Nullable Sighting> since(Newest fresh, Api.Transaction transaction) {
    if (transaction.writes().size() <= tuning.locatedIds()
        && transaction.writes().stream().anyMatch(put -> cache.follows(put.id()))) {
      newestPosition.ask();
    }
    return id -> cache.sightingOrAbsence(id, fresh.end());
  }

  /** A client often links or rewrites at once what it has written, before any store has it. */
  void noteWritten(List<Api.Put> puts, Position commit) {
    // The leader of a later term may have answered, and from another history.
    if (puts.size() <= tuning.writesNoted() && cluster.topology().term() == commit.term()) {
      for (Api.Put put : puts) {
        var object = new Stored(put.id(), State.PRESENT, commit.tid(), put.refs(), put.body());
        if (!cache.note(object, commit)) {
          sightings.note(Sighting.of(object, commit));
        }
      }
    }
  }
}
