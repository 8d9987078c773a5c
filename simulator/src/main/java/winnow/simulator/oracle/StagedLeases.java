package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.LOST_COMMIT;
import static winnow.simulator.oracle.Violation.Kind.STUCK;
import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;

/**
 * Judges the leases of staged parts. Nothing else in the oracle knows of parts, so it also finds
 * any effect that one has before it is prepared.
 */
final class StagedLeases {
  /**
   * {@code sinceMs} is the time of the first part. {@code newestMs} is that of the last, plus the
   * pauses since.
   */
  private record Lease(long sinceMs, long newestMs, long untilMs, long pausedMs) {}

  /** By the first 64 bits of their hash, which is all that the log has of them. */
  private final Map<Long, String> requestIds = new HashMap<>();

  private final Map<String, Lease> open = new TreeMap<>();
  private final Map<String, Lease> ended = new HashMap<>();

  private final SetMultimap<String, Long> names = HashMultimap.create();
  private final Set<Api.Transaction> acknowledged = Sets.newIdentityHashSet();

  void sent(String requestId) {
    byte[] hash = Hashing.sha256().hashString(requestId, StandardCharsets.UTF_8).asBytes();
    requestIds.put(Longs.fromByteArray(hash), requestId);
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** The request id, if a client has sent a part under it. */
  Optional<String> idOf(RequestKey key) {
    return Optional.ofNullable(requestIds.get(key.high()));
  }

  void acknowledged(Api.Transaction part, long name) {
    if (names.containsEntry(part.requestId(), name)) {
      acknowledged.add(part);
    } else {
      throw new Violation(LOST_COMMIT, "the log lacks an acknowledged part of " + part.requestId());
    }
  }

  boolean wasAcknowledged(Api.Transaction part) {
    return acknowledged.contains(part);
  }

  void staged(String id, LedgerRecord.Staged record) {
    names.put(id, record.request().content());
    Lease old = open.getOrDefault(id, new Lease(record.sinceMs(), 0, 0, 0));
    open.put(id, new Lease(old.sinceMs(), record.sinceMs(), old.untilMs(), old.pausedMs()));
    renewed(record.request(), record.untilMs(), false, 0);
  }

  /**
   * Returns false if nothing is staged under the request's id. Pauses give back no more than the
   * time until {@code nowMs}.
   */
  boolean renewed(RequestKey key, long untilMs, boolean pause, long nowMs) {
    String id = idOf(key).orElse("");
    Lease old = open.get(id);
    if (old == null) {
      return false;
    }
    long moreMs = pause ? untilMs - old.untilMs() : 0;
    long pausedMs = old.pausedMs() + moreMs;
    long newestMs = old.newestMs() + moreMs;
    if (untilMs < old.untilMs()
        || (pause && pausedMs > nowMs - old.sinceMs())
        || untilMs > newestMs + Api.MAX_LEASE_MS) {
      throw new Violation(
          WRONG_ANSWER, "the lease of the parts of " + id + " is shortened or overdrawn");
    }
    open.put(id, new Lease(old.sinceMs(), newestMs, untilMs, pausedMs));
    return true;
  }

  /** Returns where the lease would have ended, or 0 if nothing was staged. */
  long end(String id) {
    Lease lease = open.remove(id);
    if (lease == null) {
      return 0;
    }
    ended.put(id, lease);
    return lease.untilMs();
  }

  void requireNoneEndedBefore(long clockMs) {
    open.forEach(
        (id, lease) -> {
          if (lease.untilMs() < clockMs) {
            throw new Violation(STUCK, id + " is staged long past its lease");
          }
        });
  }

  void told(String id, long askedMs, long leaseMs) {
    Lease lease = open.getOrDefault(id, ended.get(id));
    if (lease == null
        || lease.untilMs() < Math.min(askedMs + leaseMs, lease.sinceMs() + Api.MAX_LEASE_MS)) {
      throw new Violation(LOST_COMMIT, "the log lacks a part of " + id + ", or its lease");
    }
  }
}
