package winnow.gateway.read;

import java.util.List;
import java.util.Optional;
import winnow.gateway.Database;
import winnow.gateway.NewestPosition;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.ledger.CommitCalls;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * Reads at a TID that the log is known to have passed, without the ledger's leader.
 *
 * <p>A snapshot never changes, so any copy that has applied the log through its TID has it. The
 * history that came with the TID is held against the topology, and a copy answers only a caller
 * whose topology has its term. Whatever is in doubt becomes a plain read, which asks the leader.
 */
public record Fetches(
    Loop loop, Cluster cluster, NewestPosition newestPosition, SnapshotReads reads) {
  /**
   * A gateway and a store that are cut off hear of no recovery, so the leader's last answer lasts
   * only for less time than it takes to stop the ledger and bring it back with an older log.
   */
  private static final long TRUST_MS = 1_000;

  /** In a fiber. See {@link Database#fetchWithin}. */
  public Optional<Api.Snapshot> fetchWithin(Api.Fetch fetch, long maxBytes) {
    RequestChecks.checkFetch(fetch);
    Optional<List<Stored>> found;
    try {
      found = withoutTheLeader(fetch, maxBytes).or(() -> withTheLeader(fetch, maxBytes));
    } catch (Refusal refusal) {
      if (refusal.code() != Refusal.Code.TOO_LARGE) {
        throw refusal;
      }
      found = Optional.empty();
    }
    return found.map(objects -> withReferents(fetch, objects, maxBytes));
  }

  /** Only the leader can tell whether an answer with a missing object shows half of a sweep. */
  private Optional<List<Stored>> withoutTheLeader(Api.Fetch fetch, long maxBytes) {
    boolean clearOfImports =
        newestPosition
            .lastAnswer()
            .map(CommitCalls.Changes::lastImport)
            .filter(load -> !load.open() && fetch.at() >= load.tid())
            .isPresent();
    if (!clearOfImports
        || !newestPosition.isYoungerThan(TRUST_MS)
        || fetch.at() > newestPosition.known()
        || isForeign(fetch)) {
      return Optional.empty();
    }
    long need = need(fetch.at());
    return Optional.of(reads.askStores(fetch.ids(), fetch.at(), _ -> need, maxBytes, true))
        .filter(objects -> objects.stream().allMatch(it -> it.state() == StoreCalls.State.PRESENT));
  }

  private Optional<List<Stored>> withTheLeader(Api.Fetch fetch, long maxBytes) {
    return reads
        .readWithin(fetch.ids(), fetch.at(), fetch.history(), maxBytes, true)
        .map(Api.Snapshot::objects);
  }

  private Api.Snapshot withReferents(Api.Fetch fetch, List<Stored> asked, long maxBytes) {
    List<Stored> all =
        fetch.referents().objects() == 0
            ? asked
            : new ReferentWalk(loop, cluster, fetch, need(fetch.at())).from(asked, maxBytes);
    // The gateway may have learned of a recovery meanwhile, and stores have answered from after it.
    if (isForeign(fetch)) {
      throw Refusal.ofLostHistory(fetch.at());
    }
    return new Api.Snapshot(fetch.at(), all);
  }

  private boolean isForeign(Api.Fetch fetch) {
    return cluster.topology().lacks(fetch.at(), fetch.history());
  }

  /**
   * The position that a copy must have reached, which is never inside an import. Past the leader's
   * last answer, this loop has only heard of commits.
   */
  private long need(long at) {
    CommitCalls.Changes last = newestPosition.lastAnswer().orElseThrow();
    return Math.max(
        at, at > last.newest().position() ? newestPosition.known() : last.lastImport().end());
  }
}
