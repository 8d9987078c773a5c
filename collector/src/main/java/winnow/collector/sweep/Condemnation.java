package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Puts a set that a search found dead into the log, and closes it. */
final class Condemnation {
  private static final Logger LOG = LoggerFactory.getLogger(Condemnation.class);
  private static final long HELD_PAUSE_MS = 50;

  /** How often a quick sweep waits for a younger one, which may be long, before it gives way. */
  private static final int QUICK_WAITS = 4;

  private static final int LEAST_PIECE_IDS = 8_192;

  private final SearchContext context;
  private final Steps steps;
  private long condemned;

  /** Of the last refusal or failure. */
  private String cause = "";

  private Condemnation(SearchContext context) {
    this.context = context;
    steps = new Steps(context.replica(), context.sweep(), 0);
  }

  /**
   * In a fiber. Returns the TID of the Close, or nothing if another sweep or a question holds some
   * of the members or the ledger has no room for them. Unless the set is closed, it is ended.
   */
  static OptionalLong run(SearchContext context, IdSet members, SweepRecord.Handover handover) {
    Condemnation condemnation = new Condemnation(context);
    OptionalLong closedAt = OptionalLong.empty();
    try {
      closedAt = condemnation.condemnAndClose(members, handover);
      return closedAt;
    } catch (Unavailable e) {
      condemnation.cause = e.getMessage();
      throw e;
    } finally {
      condemnation.steps.stop();
      if (closedAt.isEmpty()) {
        condemnation.steps.sendAside(new SweepStep.End());
        condemnation.warnIfLong(members);
      }
    }
  }

  private void warnIfLong(IdSet members) {
    if (condemned > context.limits().quickRows()) {
      LOG.warn(
          "sweep {} gave up after it had condemned {} of {} objects, and will begin again: {}",
          context.sweep(),
          condemned,
          members.size(),
          cause);
    }
  }

  private OptionalLong condemnAndClose(IdSet members, SweepRecord.Handover handover) {
    IdSet rest = members.copy();
    int pieceIds = pieceIds(members);
    long pieces = Math.ceilDiv(rest.size(), pieceIds);
    // Inside the window there is time, and one piece after another delays commits least.
    long atOnce =
        context.isEarly() ? 1 : Math.min(pieces, context.limits().sweeping().condemnPieces());
    List<Promise<Boolean>> senders = new ArrayList<>();
    while (senders.size() < atOnce) {
      senders.add(context.replica().loop().fork(() -> condemnFrom(rest, pieceIds)));
    }
    // A piece that arrived after the End would open the set again.
    senders.forEach(sender -> sender.doneWithin(SweepStep.LEASE_MS));
    if (Promise.awaitAll(senders).contains(false)) {
      return OptionalLong.empty();
    }
    var close =
        new SweepStep.Close(members.size(), context.view().allowance().limitSetAt(), handover);
    Optional<Outcome.Reason> refusal = context.copies().insistOn(() -> steps.attempt(close));
    if (refusal.isPresent()) {
      throw steps.refused(refusal.get());
    }
    return OptionalLong.of(steps.newest());
  }

  /** Commits queue behind the pieces, and ids that lie far apart take ten times the bytes. */
  private int pieceIds(IdSet members) {
    int most = context.limits().condemnIds();
    long bytesEach = Math.max(1, members.bytes() / Math.max(1, members.size()));
    return Math.clamp(most / bytesEach, Math.min(most, LEAST_PIECE_IDS), most);
  }

  /** Takes one piece after another. If one fails, it leaves none for the other senders. */
  private boolean condemnFrom(IdSet rest, int pieceIds) {
    try {
      while (!rest.isEmpty()) {
        IdSet chunk = rest.take(pieceIds);
        if (!condemn(chunk)) {
          return false;
        }
      }
      return true;
    } finally {
      rest.removeAll(rest.copy());
    }
  }

  /** The older of two sweeps waits and the younger gives way, so they cannot wait on each other. */
  private boolean condemn(IdSet chunk) {
    var step = new SweepStep.Condemn(context.startedAt(), context.view().horizon(), chunk);
    for (int waits = 0; context.view().background() || waits <= QUICK_WAITS; waits++) {
      context.checkStillWanted();
      Optional<Outcome.Reason> refusal = context.copies().insistOn(() -> steps.attempt(step));
      if (refusal.isEmpty()) {
        condemned += chunk.size();
        return true;
      }
      cause = steps.refused(refusal.get()).getMessage();
      switch (refusal.get()) {
        case YOUNGER_HOLDS -> context.replica().loop().sleep(HELD_PAUSE_MS);
        case OLDER_HOLDS, NO_ROOM, AWAITS_APPROVAL -> {
          return false;
        }
        default -> throw steps.refused(refusal.get());
      }
    }
    return false;
  }
}
