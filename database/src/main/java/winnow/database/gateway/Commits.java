package winnow.database.gateway;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import winnow.database.ledger.CommitCalls;
import winnow.model.log.RequestKey;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/** Takes a commit through validation and the ledger, validating again as often as it must. */
final class Commits {
  private static final long GIVE_UP_MS = 20_000;

  private final Loop loop;
  private final Cluster cluster;
  private final NewestPosition newestPosition;
  private final Sightings sightings;

  Commits(Loop loop, Cluster cluster, NewestPosition newestPosition, Sightings sightings) {
    this.loop = loop;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
    this.sightings = sightings;
  }

  long commit(Api.Transaction transaction) {
    Limits.checkCommit(transaction);
    RequestKey key = keyOf(transaction);
    long deadline = loop.millis() + GIVE_UP_MS;
    Newest fresh = null;
    while (loop.millis() < deadline) {
      Validation validation =
          fresh == null
              ? firstValidation(transaction)
              : new Validation(
                  new Inspector(loop, cluster, sightings, fresh.position(), _ -> null),
                  transaction,
                  fresh.nextId());
      Refusal refusal = null;
      Request<CommitCalls.Verdict> request;
      try {
        request = validation.run(key);
      } catch (Refusal e) {
        // The fault may be a stale answer, or the work of this very request, sent before.
        refusal = fresh == null ? null : e;
        request = new CommitCalls.Recall(key);
      }
      switch (cluster.askLedger(request)) {
        case CommitCalls.Committed committed -> {
          newestPosition.heardOf(committed.tid());
          return committed.tid();
        }
        case CommitCalls.NotCommitted answer -> {
          if (refusal != null) {
            throw refusal;
          }
          fresh = answer.newest();
        }
        case CommitCalls.IdReused reused ->
            throw new Refusal(
                Refusal.Code.INVALID,
                "this requestId committed at "
                    + reused.tid()
                    + " with other content; give each commit its own");
        case CommitCalls.Overloaded overloaded -> throw new Unavailable(overloaded.reason());
      }
    }
    throw new Unavailable("the commit could not be validated in time");
  }

  /** It takes whatever answers come soonest, so its refusal is not final. */
  private Validation firstValidation(Api.Transaction transaction) {
    Inspector inspector =
        new Inspector(
            loop,
            cluster,
            sightings,
            firstNeed(transaction),
            id -> sightings.find(id, newestPosition.known()));
    return new Validation(inspector, transaction, Long.MAX_VALUE);
  }

  /**
   * A store that is behind a version that the client has seen would only report a false conflict.
   */
  private long firstNeed(Api.Transaction transaction) {
    long newestSeen = 0;
    for (Api.Put put : transaction.writes()) {
      newestSeen = Math.max(newestSeen, put.version());
    }
    for (Api.Check check : transaction.checks()) {
      newestSeen = Math.max(newestSeen, check.version());
    }
    return Math.min(newestSeen, newestPosition.known());
  }

  private static RequestKey keyOf(Api.Transaction transaction) {
    ByteBuffer id =
        ByteBuffer.wrap(
            Hashing.sha256().hashString(transaction.requestId(), StandardCharsets.UTF_8).asBytes());
    Hasher content = Hashing.murmur3_128().newHasher().putInt(transaction.writes().size());
    for (Api.Put put : transaction.writes()) {
      content
          .putLong(put.id())
          .putLong(put.version())
          .putInt(put.refs().length)
          .putInt(put.body().length);
      for (long ref : put.refs()) {
        content.putLong(ref);
      }
      content.putBytes(put.body());
    }
    transaction.checks().forEach(check -> content.putLong(check.id()).putLong(check.version()));
    return new RequestKey(id.getLong(), id.getLong(), content.hash().asLong());
  }
}
