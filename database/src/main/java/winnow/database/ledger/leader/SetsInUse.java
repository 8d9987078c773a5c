package winnow.database.ledger.leader;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import winnow.database.ledger.state.LedgerState;
import winnow.model.message.InUseCalls;
import winnow.model.message.InUseCalls.Sighting;
import winnow.runtime.Loop;

/**
 * The detached sets that uses keep alive, as collectors have lately reported them. The object that
 * keeps a set may move from one partition to another, so only the leader can tell for how long.
 */
final class SetsInUse {
  private static final int MOST_SETS = 4_096;

  /** Reports come about once a window, and sweeps take a while to make them. */
  private static final long SLACK_MS = 3_000;

  /** A set that is linked and cut off again is a new one. */
  private record Name(long detachedBy, long lowestId) {}

  private record Seen(Sighting last, long firstMs, long lastMs) {}

  private final Loop loop;
  private final LedgerState state;
  private final LongPredicate wasReclaimed;
  private final Map<Name, Seen> sets = new LinkedHashMap<>();
  private long askedMs = Long.MIN_VALUE / 2;
  private long nextLongSearchMs;

  SetsInUse(Loop loop, LedgerState state, LongPredicate wasReclaimed) {
    this.loop = loop;
    this.state = state;
    this.wasReclaimed = wasReclaimed;
  }

  InUseCalls.Answer hear(InUseCalls.Report report) {
    long now = loop.millis();
    for (Sighting sighting : report.sightings()) {
      Name name =
          new Name(sighting.detachedBy(), sighting.detachedBy() == 0 ? sighting.lowestId() : 0);
      Seen before = sets.get(name);
      if (before != null || sets.size() < MOST_SETS) {
        sets.put(name, new Seen(sighting, before == null ? now : before.firstMs(), now));
      }
    }
    return new InUseCalls.Answer(report.wantsLongSearch() && grantLongSearch(now));
  }

  /** Must run often, since the leader does not remember for long what was reclaimed. */
  void forgetEnded() {
    sets.values()
        .removeIf(seen -> hasLapsed(seen.lastMs()) || wasReclaimed.test(seen.last().used()));
  }

  /**
   * Those that have been in use for over two windows. The first report comes a window after the
   * detach, and later ones about a window apart, so the third counts even if it is a little early.
   */
  List<Sighting> lasting() {
    return sets.values().stream()
        .filter(seen -> seen.lastMs() - seen.firstMs() >= 3 * windowMs() / 2)
        .map(Seen::last)
        .toList();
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
    return loop.millis() - atMs > 2 * windowMs() + SLACK_MS;
  }

  private long windowMs() {
    return state.clock().graceMs();
  }
}
