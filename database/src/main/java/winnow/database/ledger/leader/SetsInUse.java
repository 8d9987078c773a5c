package winnow.database.ledger.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import winnow.database.ledger.state.LedgerState;
import winnow.model.log.LedgerRecord;
import winnow.model.message.InUseCalls;
import winnow.model.message.InUseCalls.Seen;
import winnow.model.message.InUseCalls.Sighting;

/**
 * The detached sets that uses keep alive, as collectors have lately reported them. The object that
 * keeps a set may move from one partition to another, so only the leader can tell for how long. It
 * keeps the oldest in the log.
 */
final class SetsInUse {
  private static final int MOST_SETS = 4_096;
  private static final int MOST_LOGGED = 64;

  /** Reports come about once a window, and sweeps take a while to make them. */
  private static final long SLACK_MS = 3_000;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final LongPredicate wasReclaimed;
  private final List<Seen> sets;
  private List<Seen> logged;
  private long askedMs = Long.MIN_VALUE / 2;
  private long nextLongSearchMs;

  SetsInUse(Sequencer sequencer, LedgerState state, LongPredicate wasReclaimed) {
    this.sequencer = sequencer;
    this.state = state;
    this.wasReclaimed = wasReclaimed;
    logged = state.setsInUse();
    sets = new ArrayList<>(logged);
  }

  InUseCalls.Answer hear(InUseCalls.Report report) {
    report.sightings().forEach(this::note);
    return new InUseCalls.Answer(report.wantsLongSearch() && grantLongSearch(state.clockMs()));
  }

  /** Must run often, since the leader does not remember for long what was reclaimed. */
  void forgetEnded() {
    sets.removeIf(seen -> hasLapsed(seen.lastMs()) || wasReclaimed.test(seen.last().used()));
    List<Seen> oldest =
        sets.stream().sorted(Comparator.comparingLong(Seen::sinceMs)).limit(MOST_LOGGED).toList();
    if (!oldest.equals(logged)) {
      logged = oldest;
      sequencer.append(new LedgerRecord.InUse(oldest));
    }
  }

  /** Those that have been in use for over two windows. */
  List<Sighting> lasting() {
    return sets.stream()
        .filter(seen -> seen.lastMs() - seen.sinceMs() >= 2 * windowMs())
        .map(Seen::last)
        .toList();
  }

  /**
   * A set whose cuts have all left the window is a window old. It gets half of that, so that its
   * third report counts even if that is a little early, and its second does not.
   */
  private void note(Sighting sighting) {
    long now = state.clockMs();
    boolean isAWindowOld =
        !sighting.cuts().isEmpty()
            && sighting.cuts().getLast().commit() <= state.clock().time().floor();
    long sinceMs = isAWindowOld ? now - windowMs() / 2 : now;
    for (Seen seen : sets) {
      if (overlap(seen.last(), sighting) && !wasCutAgain(seen.last(), sighting)) {
        sinceMs = Math.min(sinceMs, seen.sinceMs());
      }
    }
    sets.removeIf(seen -> overlap(seen.last(), sighting));
    if (sets.size() < MOST_SETS) {
      sets.add(new Seen(sighting, sinceMs, now));
    }
  }

  /** A set gains cuts when objects are moved into it, and forgets them when they move inside. */
  private static boolean overlap(Sighting before, Sighting now) {
    return before.lowestId() == now.lowestId()
        || before.used() == now.used()
        || !Collections.disjoint(before.cuts(), now.cuts());
  }

  /** A set that is linked and cut off again is a new one. */
  private static boolean wasCutAgain(Sighting before, Sighting now) {
    return now.cuts().stream()
        .anyMatch(
            cut ->
                before.cuts().stream()
                    .anyMatch(old -> old.id() == cut.id() && old.commit() < cut.commit()));
  }

  /** One may read a whole huge set. So they begin after a window of asking, and are spaced out. */
  private boolean grantLongSearch(long now) {
    if (hasLapsed(askedMs)) {
      nextLongSearchMs = now + windowMs();
    }
    askedMs = now;
    if (now < nextLongSearchMs) {
      return false;
    }
    nextLongSearchMs = now + windowMs() / 2;
    return true;
  }

  private boolean hasLapsed(long atMs) {
    return state.clockMs() - atMs > 2 * windowMs() + SLACK_MS;
  }

  private long windowMs() {
    return state.clock().graceMs();
  }
}
