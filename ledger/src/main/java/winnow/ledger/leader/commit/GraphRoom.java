package winnow.ledger.leader.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.StagedParts.Open;
import winnow.model.log.LedgerRecord.Validated;
import winnow.model.log.RequestKey;

/**
 * The memory in which every member keeps the graphs of validated parts. All transactions share it.
 *
 * <p>Only validation finds how much a transaction needs, so the room is given out part by part.
 * When it runs short, the youngest unprepared transaction gives way to an older one. It loses its
 * validations but keeps its parts and locks, so its client only has to repeat the prepare.
 */
public final class GraphRoom {
  private final Sequencer sequencer;
  private final LedgerState state;
  private final LockHolders holders;
  private final Backpressure backpressure;

  /** By request id, to whom it gave way. It waits for that one, or it would take the room again. */
  private final Map<RequestKey, RequestKey> gaveWayTo = new HashMap<>();

  public GraphRoom(
      Sequencer sequencer, LedgerState state, LockHolders holders, Backpressure backpressure) {
    this.sequencer = sequencer;
    this.state = state;
    this.holders = holders;
    this.backpressure = backpressure;
  }

  /** What the request's other parts take. */
  long takenBy(RequestKey request, long besidePart) {
    return takenBy(request) - state.staged().graphBytes(request).getOrDefault(besidePart, 0L);
  }

  /** Why the request cannot have so much in all just now. */
  Optional<String> objectionTo(RequestKey request, long bytes) {
    return !isWaiting(request) && fits(bytes + takenBeside(request))
        ? Optional.empty()
        : Optional.of("the ledger has no memory for this transaction until others have ended");
  }

  /** In a fiber: has others give way until this part fits, as far as they must. */
  void makeFor(RequestKey request, long part, long partBytes) {
    long own = takenBy(request, part) + partBytes;
    long all = own + takenBeside(request);
    if (fits(all) || !fits(own) || isWaiting(request)) {
      return;
    }
    for (RequestKey other : givingWayTo(request.withoutContent())) {
      if (!fits(all) && takenBy(other) > 0) {
        all -= takenBy(other);
        giveWay(other);
        gaveWayTo.put(other, request);
      }
    }
    sequencer.confirm();
  }

  /**
   * In order. First come those of any age that have lost their locks, since all their parts must be
   * validated again anyway.
   */
  private List<RequestKey> givingWayTo(RequestKey request) {
    List<RequestKey> withoutLocks = new ArrayList<>();
    List<RequestKey> younger = new ArrayList<>();
    boolean isYounger = false;
    for (Open open : state.staged().all()) {
      RequestKey other = open.request();
      if (other.equals(request)) {
        isYounger = true;
      } else if (holders.isValidating(other)) {
        if (isYounger) {
          younger.add(other);
        }
      } else if (holders.find(other).isEmpty() && state.prepared().find(other).isEmpty()) {
        withoutLocks.add(other);
      }
    }
    withoutLocks.addAll(younger.reversed());
    return withoutLocks;
  }

  private void giveWay(RequestKey request) {
    holders.forgetValidated(request);
    state.staged().graphBytes(request).entrySet().stream()
        .filter(part -> part.getValue() > 0)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(part -> sequencer.append(Validated.ofNothing(request.withContent(part))));
  }

  private boolean isWaiting(RequestKey request) {
    gaveWayTo.values().removeIf(older -> !holders.isValidating(older));
    return gaveWayTo.containsKey(request.withoutContent());
  }

  private boolean fits(long bytes) {
    return backpressure.excessOfGraph(bytes).isEmpty();
  }

  private long takenBy(RequestKey request) {
    return state.staged().graphBytes(request).values().stream().mapToLong(it -> it).sum();
  }

  private long takenBeside(RequestKey request) {
    return state.staged().all().stream().mapToLong(open -> takenBy(open.request())).sum()
        - takenBy(request);
  }
}
