package winnow.ledger.leader.commit;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Ground;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.CommitMemory;
import winnow.ledger.PartCalls;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.RecentRequests;
import winnow.ledger.state.StagedParts;
import winnow.ledger.state.StagedParts.Open;
import winnow.ledger.state.StagedParts.Part;
import winnow.model.log.Amount;
import winnow.model.log.LedgerRecord;
import winnow.model.log.PartContent;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

/**
 * Takes the parts of transactions, and gives them to the gateway that prepares one. A part locks
 * nothing and keeps nothing from a sweep until its {@link PartValidation}.
 *
 * <p>Each request id has at most one record of this class on its way into the log, so all is
 * decided from the committed state.
 */
public final class Staging {
  /** Of all unprepared transactions together, but for the largest. */
  private static final int SHARED_PARTS = 2 * Api.MAX_PARTS;

  /** Their list is one row. */
  private static final int MOST_PARTS = SHARED_PARTS + Api.MAX_PARTS;

  private static final int MOST_PARTS_AT_ONCE = 4;
  private static final long MOST_BYTES_AT_ONCE = 16 << 20;

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final StagedParts staged;
  private final RecentRequests requests;
  private final Admission admission;
  private final Backpressure backpressure;
  private final LongSupplier clockMs;
  private final Counters counters;
  private final Set<RequestKey> inFlight = new HashSet<>();

  public Staging(
      Loop loop,
      Sequencer sequencer,
      LedgerState state,
      Admission admission,
      Backpressure backpressure,
      LongSupplier clockMs,
      Counters counters) {
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    staged = state.staged();
    requests = state.requests();
    this.admission = admission;
    this.backpressure = backpressure;
    this.clockMs = clockMs;
    this.counters = counters;
  }

  /** In a fiber. */
  public Verdict stage(PartCalls.Stage call) {
    return backpressure.withinMemory(
        call.content().length,
        () -> {
          String delay = backpressure.awaitTurn();
          if (!delay.isEmpty()) {
            return new CommitCalls.Overloaded(delay);
          }
          return awaitUndecided(call.request())
                  && !admission.horizon().doubts(call.request(), call.after())
              ? add(call)
              : answerLate(call);
        });
  }

  /** In a fiber. {@code IdReused} says that the part may be a repeat, whose transaction went on. */
  private Verdict answerLate(PartCalls.Stage call) {
    RequestKey key = call.request();
    Verdict verdict = admission.recall(key, call.after());
    if (!(verdict instanceof CommitCalls.IdReused(long tid)) || mayHaveHad(key, tid)) {
      return verdict;
    }
    // A commit may just have been forgotten, together with its parts.
    Verdict again = admission.recall(key, call.after());
    return again instanceof CommitCalls.IdReused
        ? admission.refusing(
            key,
            call.after() == 0,
            Ground.ID_REUSED,
            new CommitCalls.RefusedBefore(Ground.ID_REUSED))
        : again;
  }

  /** In a fiber: whether what is prepared or has committed at this TID may have had the part. */
  private boolean mayHaveHad(RequestKey part, long tid) {
    var prepared = state.prepared().find(part);
    if (prepared.isPresent()) {
      LedgerRecord.Prepared record = prepared.get().record();
      return !record.namesItsParts() || Longs.contains(record.parts(), part.content());
    }
    RecentRequests.Lookup noted = requests.lookUp(part.ofPart());
    noted.readRows(loop);
    return !staged.wereNamedAt(tid) || noted.known() != null;
  }

  /** In a fiber. A missing part may yet arrive, so a refusal is logged to make it final. */
  public PartCalls.Gathered gather(PartCalls.Gather call) {
    String delay = backpressure.awaitTurn();
    if (!delay.isEmpty()) {
      return new PartCalls.Decided(new CommitCalls.Overloaded(delay));
    }
    RequestKey key = call.request();
    if (!awaitUndecided(key)) {
      return new PartCalls.Decided(admission.recall(key));
    }
    Map<Long, Part> byName =
        Maps.uniqueIndex(staged.find(key).map(Open::parts).orElse(List.of()), Part::name);
    List<Part> parts =
        Arrays.stream(call.parts()).mapToObj(byName::get).filter(Objects::nonNull).toList();
    if (parts.size() < call.parts().length) {
      // The parts of a transaction that has committed are gone too.
      Ground ground =
          admission.horizon().mayHaveForgotten(key) ? Ground.TOO_OLD : Ground.PART_MISSING;
      return new PartCalls.Decided(
          admission.refusing(
              key, /* undated= */ true, ground, new CommitCalls.RefusedBefore(ground)));
    }
    Amount total = sum(parts, call.own());
    PartCalls.Ready ready = ready(parts, total);
    Optional<String> excess =
        backpressure.excess(total).or(() -> backpressure.excessAtOnce(ready.atOnce()));
    if (excess.isPresent()) {
      return new PartCalls.Decided(
          admission.refusing(
              key, /* undated= */ true, Ground.TOO_LARGE, new CommitCalls.TooLarge(excess.get())));
    }
    renew(key, call.leaseMs());
    return ready;
  }

  private PartCalls.Ready ready(List<Part> parts, Amount total) {
    Amount largest = parts.stream().map(Part::amount).reduce(Amount.NONE, Amount::max);
    Amount atOnce = largest;
    int count = 1;
    for (; count < Math.min(parts.size(), MOST_PARTS_AT_ONCE); count++) {
      Amount more = atOnce.plus(largest);
      if (more.bytes() > MOST_BYTES_AT_ONCE || backpressure.excessAtOnce(more).isPresent()) {
        break;
      }
      atOnce = more;
    }
    return new PartCalls.Ready(total, atOnce, count);
  }

  /** In a fiber. */
  public PartCalls.Ids ids(PartCalls.GetIds call) {
    byte[] bytes = read(new PartCalls.GetPart(call.request(), call.part())).bytes();
    return loop.offload(
            () -> {
              PartContent part = PartContent.decode(bytes);
              return new PartCalls.Ids(
                  part.writes().stream().mapToLong(Api.Put::id).toArray(),
                  part.checks().stream().mapToLong(Api.Check::id).toArray());
            })
        .await();
  }

  /** In a fiber. */
  public PartCalls.Content read(PartCalls.GetPart call) {
    Part part = find(call.request(), call.part()).orElseThrow(Staging::gone);
    // It is held as it was read, in the encoder's buffer, and as it is sent.
    ServedCall.charge(3 * CommitMemory.weigh(part.amount().bytes(), (int) part.amount().writes()));
    return new PartCalls.Content(staged.content(part, loop).orElseThrow(Staging::gone));
  }

  /** Aborts the transactions whose parts' lease ended by this reading of the log's clock. */
  public void expire(long loggedMs) {
    for (Open open : staged.all()) {
      RequestKey request = open.request();
      if (open.untilMs() <= loggedMs && isAtRest(request)) {
        counters.get("leases_expired").increment();
        admission.abort(request, 0);
      }
    }
  }

  /** Lengthens the lease of each transaction's parts. */
  void postpone(long byMs) {
    for (Open open : staged.all()) {
      if (isAtRest(open.request())) {
        long untilMs = Math.min(open.untilMs() + byMs, lastMsOf(open) + byMs);
        append(open.request(), new LedgerRecord.Renewed(open.request(), untilMs, byMs));
      }
    }
  }

  private boolean isAtRest(RequestKey request) {
    return !inFlight.contains(request) && !admission.isBeingDecided(request);
  }

  /**
   * In a fiber: waits until the state has all that is staged under the request's id. Returns false
   * if that id is prepared or has ended.
   */
  private boolean awaitUndecided(RequestKey key) {
    RecentRequests.Lookup earlier = requests.lookUp(key);
    do {
      while (inFlight.contains(key.withoutContent())) {
        sequencer.confirm();
      }
    } while (earlier.readRows(loop));
    admission.refuseWhileImporting();
    return admission.isNew(key, earlier);
  }

  private Verdict add(PartCalls.Stage call) {
    RequestKey key = call.request();
    if (find(key, key.content()).isPresent()) {
      return renew(key, call.leaseMs());
    }
    List<Part> earlier = staged.find(key).map(Open::parts).orElse(List.of());

    Optional<String> excess =
        earlier.size() < Api.MAX_PARTS
            ? backpressure
                .excess(sum(earlier, call.amount()))
                .or(() -> backpressure.excessAtOnce(call.amount()))
            : Optional.of("a transaction may have at most " + Api.MAX_PARTS + " parts");
    if (excess.isPresent()) {
      return new CommitCalls.TooLarge(excess.get());
    }
    if (!hasPlaceFor(earlier.size())) {
      renewIfShort(key, call.leaseMs());
      return new CommitCalls.Overloaded(
          "the ledger holds as many parts as it can, until other transactions have ended");
    }
    Optional<String> objection =
        backpressure.admitPart(call.content().length, sum(earlier, Amount.NONE).bytes());
    if (objection.isPresent()) {
      return new CommitCalls.Overloaded(objection.get());
    }
    counters.get("parts_staged").increment();
    // Each new part begins the longest lease again, so a transaction may take long to send.
    long sinceMs = clockMs.getAsLong();
    long untilMs =
        Math.max(sinceMs + call.leaseMs(), staged.find(key).map(Open::untilMs).orElse(0L));
    return log(
        key,
        new LedgerRecord.Staged(key, call.amount(), call.content(), sinceMs, untilMs),
        untilMs);
  }

  /**
   * Whether a transaction that has so many parts may have one more. The places that are left must
   * be enough for the largest unprepared transaction to reach the limit. So one can always end, and
   * transactions never wait for each other's places.
   */
  private boolean hasPlaceFor(int own) {
    int all = inFlight.size();
    int growing = inFlight.size();
    int largest = 0;
    for (Open open : staged.all()) {
      int parts = open.parts().size();
      all += parts;
      if (state.prepared().find(open.request()).isEmpty()) {
        growing += parts;
        largest = Math.max(largest, parts + (inFlight.contains(open.request()) ? 1 : 0));
      }
    }
    return all < MOST_PARTS && (own >= largest || growing - largest < SHARED_PARTS);
  }

  /** A client that waits for a place has not gone away. */
  private void renewIfShort(RequestKey key, long leaseMs) {
    if (staged
        .find(key)
        .filter(it -> extended(it, leaseMs) - it.untilMs() > leaseMs / 4)
        .isPresent()) {
      renew(key, leaseMs);
    }
  }

  private Verdict renew(RequestKey key, long leaseMs) {
    long untilMs = extended(staged.find(key).orElseThrow(), leaseMs);
    return log(key, new LedgerRecord.Renewed(key, untilMs, 0), untilMs);
  }

  private long extended(Open open, long leaseMs) {
    return Math.clamp(clockMs.getAsLong() + leaseMs, open.untilMs(), lastMsOf(open));
  }

  private static long lastMsOf(Open open) {
    return Math.max(open.untilMs(), open.sinceMs() + Api.MAX_LEASE_MS);
  }

  private Sequencer.Appended append(RequestKey key, LedgerRecord record) {
    Sequencer.Appended appended = sequencer.append(record);
    inFlight.add(key.withoutContent());
    appended.durable().whenDone(() -> inFlight.remove(key.withoutContent()));
    return appended;
  }

  private Verdict log(RequestKey key, LedgerRecord record, long untilMs) {
    append(key, record).await();
    return new CommitCalls.Leased(Math.max(1, untilMs - clockMs.getAsLong()));
  }

  private Optional<Part> find(RequestKey request, long name) {
    return staged.find(request).flatMap(open -> open.part(name));
  }

  private static Amount sum(List<Part> parts, Amount more) {
    return parts.stream().map(Part::amount).reduce(more, Amount::plus);
  }

  private static Unavailable gone() {
    return new Unavailable("the transaction was prepared or ended while its parts were read");
  }
}
