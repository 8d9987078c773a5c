package winnow.ledger.leader.commit;

import com.google.common.collect.EvictingQueue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.gate.OpenSet;
import winnow.ledger.CommitMemory;
import winnow.ledger.LockSets;
import winnow.ledger.PrepareCalls.Prepare;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.PreparedRecords;
import winnow.ledger.state.StagedParts;
import winnow.model.IdSet;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord.Prepared;
import winnow.model.log.LedgerRecord.Renewed;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Status;

/**
 * The transactions that hold locks, as they will be once all that is appended has committed.
 *
 * <p>A prepared one is in the log, and a new leader takes it over. One that only keeps its locks
 * after a conflict is known to this leader alone: without them, it may just meet a conflict again.
 */
public final class LockHolders {
  private static final int MAX_LISTED = 100;
  private static final int SWEEPS_EACH = 16;
  private static final long BYTES_EACH = 2_048;

  /** Assumed until a node has reported its heap. */
  private static final long SMALL_HEAP_BYTES = 128 << 20;

  /** Times are on the log's clock. It has no {@code record} while it resolves a conflict. */
  private record Holder(
      String requestId,
      Locks.Claim claim,
      long weight,
      long sinceMs,
      long untilMs,
      long pausedMs,
      @Nullable Prepared record) {
    Holder extended(long wantedMs, long morePausedMs) {
      long paused = pausedMs + morePausedMs;
      long laterMs = Math.max(untilMs, Math.min(wantedMs, sinceMs + paused + Api.MAX_LEASE_MS));
      return new Holder(requestId, claim, weight, sinceMs, laterMs, paused, record);
    }
  }

  private final Locks locks;
  private final Backpressure backpressure;
  private final CommitMemory memory = new CommitMemory();

  /** By request id, oldest first. */
  private final Map<RequestKey, Holder> holders = new LinkedHashMap<>();

  /** For a holder, the latest sweeps that had members which it names. */
  private final Map<RequestKey, Queue<Long>> keptFrom = new HashMap<>();

  /** By request id, for the holders that are in parts. */
  private final Map<RequestKey, ValidatedParts> inParts = new HashMap<>();

  public LockHolders(LedgerState state, Locks locks, Backpressure backpressure) {
    this.locks = locks;
    this.backpressure = backpressure;
    for (PreparedRecords.Open open : state.prepared().all()) {
      Prepared record = open.record();
      RequestKey request = record.commit().request();
      Locks.Claim claim =
          record.commit().isInParts()
              ? takeOver(record, state.staged())
              : locks.claim(request, record.locked(), record.commit().writes().size());
      hold(record, claim, open.untilMs(), open.pausedMs());
    }
  }

  private Locks.Claim takeOver(Prepared record, StagedParts staged) {
    RequestKey request = record.commit().request();
    int written = record.commit().writes().size();
    long[] own = record.locked();
    var sets =
        new LockSets(
            IdSet.of(Arrays.copyOf(own, written)),
            IdSet.of(Arrays.copyOfRange(own, written, own.length)));
    ValidatedParts validated = new ValidatedParts();
    staged.forEachValidated(
        record.commit(),
        (graph, checked) -> {
          Arrays.stream(graph.ids()).forEach(sets.written()::add);
          Arrays.stream(checked).forEach(sets.checked()::add);
          validated.keep(graph);
        });
    inParts.put(request.withoutContent(), validated);
    return locks.claim(request, sets);
  }

  /** For a transaction in parts that is not prepared. */
  Locks.Claim claim(RequestKey request, LockSets sets) {
    if (locks.claimsOthers(request, sets)) {
      end(request);
    }
    return locks.claim(request, sets);
  }

  /** If the request keeps this claim, its parts may now be validated, and no other content's. */
  void beginParts(RequestKey request, Locks.Claim claim) {
    Holder holder = holders.get(request.withoutContent());
    if (holder != null && holder.record() == null && holder.claim().equals(claim)) {
      inParts
          .computeIfAbsent(request.withoutContent(), _ -> new ValidatedParts())
          .beginFor(request);
    }
  }

  /** Empty unless this very request has its locks, and is not prepared. */
  Optional<ValidatedParts> validatedParts(RequestKey request) {
    return Optional.ofNullable(inParts.get(request.withoutContent()))
        .filter(parts -> parts.areFor(request) && find(request).isEmpty());
  }

  /** Whether parts are being validated under this request's id, for any content. */
  boolean isValidating(RequestKey request) {
    return inParts.containsKey(request.withoutContent()) && find(request).isEmpty();
  }

  /** The request, which must not be prepared, keeps its locks. */
  void forgetValidated(RequestKey request) {
    inParts.computeIfPresent(request.withoutContent(), (_, parts) -> parts.withNone());
  }

  boolean hasValidated(Commit commit) {
    return validatedParts(commit.request()).filter(parts -> parts.hasAll(commit)).isPresent();
  }

  /** The request must hold its locks in parts. */
  LockSets setsOf(RequestKey request) {
    return Objects.requireNonNull(holders.get(request.withoutContent())).claim().sets();
  }

  /** Joins the queues. Locks that the request has kept serve it only if they are the same. */
  Locks.Claim claim(RequestKey request, long[] ids, int written) {
    if (locks.claimsOthers(request, ids, written) && find(request).isEmpty()) {
      end(request);
    }
    return locks.claim(request, ids, written);
  }

  boolean areFree(long[] ids, int written) {
    return locks.areFree(ids, written);
  }

  boolean isEmpty() {
    return holders.isEmpty();
  }

  boolean hasLocks(RequestKey request) {
    return holders.containsKey(request.withoutContent());
  }

  /** What is prepared under this request's id, with any content. */
  Optional<Prepared> find(RequestKey request) {
    return holders.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(holders.get(request.withoutContent())).map(Holder::record);
  }

  /** Takes the place of the locks that it has kept. Returns false if there is no memory for it. */
  boolean add(Prepared record, Locks.Claim claim) {
    claim.share();
    RequestKey id = record.commit().request().withoutContent();
    ValidatedParts parts = inParts.get(id);
    end(id);
    if (!hasRoomFor(weigh(record.bytes(), claim))) {
      claim.release();
      return false;
    }
    hold(record, claim, record.untilMs(), 0);
    if (record.commit().isInParts()) {
      inParts.put(id, Objects.requireNonNull(parts));
    }
    return true;
  }

  /** Keeps the locks of a request that cannot be prepared as it is, if there is memory for them. */
  void keepLocks(Prepare request, Locks.Claim claim, long nowMs) {
    RequestKey key = request.proposal().commit().request();
    long weight = weigh(2L * request.requestId().length(), claim);
    if (holders.containsKey(key.withoutContent())) {
      extend(key, nowMs + request.lease().ms());
    } else if (hasRoomFor(weight)) {
      put(
          key,
          new Holder(
              request.requestId(),
              claim.share(),
              weight,
              nowMs,
              nowMs + request.lease().ms(),
              0,
              null));
    }
  }

  /** Returns where the lease now ends. It is never shortened, so a late repeat does no harm. */
  long extend(RequestKey request, long wantedMs) {
    Holder holder =
        holders.computeIfPresent(request.withoutContent(), (_, old) -> old.extended(wantedMs, 0));
    return holder == null ? 0 : holder.untilMs();
  }

  /** Lengthens every lease, and reports where each prepared transaction's then ends. */
  void postpone(long byMs, Consumer<Renewed> report) {
    for (Map.Entry<RequestKey, Holder> entry : holders.entrySet()) {
      Holder holder = entry.getValue().extended(entry.getValue().untilMs() + byMs, byMs);
      entry.setValue(holder);
      if (holder.record() != null) {
        report.accept(new Renewed(entry.getKey(), holder.untilMs(), byMs));
      }
    }
  }

  /** Gives up whatever is held under this request's id. */
  void end(RequestKey request) {
    Holder holder = holders.isEmpty() ? null : holders.remove(request.withoutContent());
    if (holder != null) {
      keptFrom.remove(request.withoutContent());
      inParts.remove(request.withoutContent());
      holder.claim().release();
      memory.giveBack(holder.weight());
      if (holder.record() != null) {
        backpressure.releaseRoom(holder.record().commit());
      }
    }
  }

  /** The requests whose lease is over. */
  List<RequestKey> expiredAt(long clockMs) {
    return holders.entrySet().stream()
        .filter(entry -> entry.getValue().untilMs() <= clockMs)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * The members that prepared transactions or refused links name. It notes those for {@link
   * #keepersOf}.
   */
  public IdSet preparedAmong(OpenSet set) {
    IdSet found = backpressure.refusedLinks().keptAmong(set);
    holders.forEach(
        (request, holder) -> {
          IdSet own =
              membersAmong(holder.record() == null ? new long[0] : holder.record().kept(), set);
          if (inParts.containsKey(request)) {
            own.addAll(set.membersAmong(inParts.get(request).kept()));
            own.addAll(set.membersAmong(holder.claim().sets().checked()));
          }
          if (!own.isEmpty()) {
            found.addAll(own);
            keptFrom
                .computeIfAbsent(request, _ -> EvictingQueue.create(SWEEPS_EACH))
                .add(set.sweep());
          }
        });
    return found;
  }

  public LedgerCalls.Keepers keepersOf(long sweep) {
    return new LedgerCalls.Keepers(
        (int) keptFrom.values().stream().filter(sweeps -> sweeps.contains(sweep)).count()
            + (backpressure.refusedLinks().keptFrom(sweep) ? 1 : 0));
  }

  /** Either side may be millions, so it goes through the smaller. */
  private static IdSet membersAmong(long[] kept, OpenSet set) {
    IdSet found = new IdSet();
    if (kept.length <= set.condemned().size()) {
      Arrays.stream(kept).filter(set::hasMember).forEach(found::add);
    } else {
      set.condemned()
          .forEach(
              id -> {
                if (Arrays.binarySearch(kept, id) >= 0 && set.hasMember(id)) {
                  found.add(id);
                }
              });
    }
    return found;
  }

  public Status.Transactions describe(long clockMs) {
    return new Status.Transactions(
        holders.size(),
        holders.values().stream()
            .limit(MAX_LISTED)
            .map(
                holder ->
                    new Status.Prepared(
                        holder.requestId(),
                        holder.claim().size(),
                        Math.max(0, clockMs - holder.sinceMs()),
                        Math.max(0, holder.untilMs() - clockMs),
                        holder.record() == null))
            .toList());
  }

  private void hold(Prepared record, Locks.Claim claim, long untilMs, long pausedMs) {
    long weight = weigh(record.bytes(), claim);
    put(
        record.commit().request(),
        new Holder(record.requestId(), claim, weight, record.sinceMs(), untilMs, pausedMs, record));
    backpressure.reserveRoom(record.commit(), record.listBytes());
  }

  private void put(RequestKey request, Holder holder) {
    holders.put(request.withoutContent(), holder);
    memory.add(holder.weight());
  }

  private boolean hasRoomFor(long weight) {
    long heapBytes = backpressure.heapBytes();
    return memory.fits(
        weight, heapBytes == SmallestHeap.UNKNOWN.bytes() ? SMALL_HEAP_BYTES : heapBytes);
  }

  private static long weigh(long bytes, Locks.Claim claim) {
    return BYTES_EACH + bytes + claim.weight();
  }
}
