package winnow.ledger.leader;

import com.google.common.collect.Comparators;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;
import winnow.model.message.InUseCalls;
import winnow.model.message.InUseCalls.Age;
import winnow.model.message.InUseCalls.Seen;
import winnow.model.message.InUseCalls.Sighting;

/**
 * The detached sets that uses keep alive, as collectors have lately reported them. The object that
 * keeps a set may move from one partition to another, so only the leader can tell for how long. It
 * keeps the oldest in the log. Ages belong to objects, so sets that overlap inherit none from each
 * other but those of the objects that they share.
 */
final class SetsInUse {
  private static final int MOST_SETS = 4_096;
  private static final int MOST_LOGGED = 64;

  /** Reports come about once a window, and sweeps take a while to make them. */
  private static final long SLACK_MS = 3_000;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final LongPredicate wasReclaimed;
  private final Set<Seen> sets = new LinkedHashSet<>();

  /** Reports come in bursts, on the loop that decides commits, so none may look at every set. */
  private final Map<Long, Seen> byObject = new HashMap<>();

  private List<Seen> logged;
  private long askedMs = Long.MIN_VALUE / 2;
  private long nextLongSearchMs;

  SetsInUse(Sequencer sequencer, LedgerState state, LongPredicate wasReclaimed) {
    this.sequencer = sequencer;
    this.state = state;
    this.wasReclaimed = wasReclaimed;
    logged = state.setsInUse();
    logged.forEach(this::add);
  }

  InUseCalls.Answer hear(InUseCalls.Report report) {
    forgetAges(report.back());
    report.sightings().forEach(this::note);
    return new InUseCalls.Answer(report.wantsLongSearch() && grantLongSearch(state.clockMs()));
  }

  private void forgetAges(IdSet back) {
    for (Seen seen : holding(back)) {
      remove(seen);
      List<Age> ages = seen.ages().stream().filter(age -> !back.contains(age.id())).toList();
      if (!ages.isEmpty()) {
        add(new Seen(seen.last(), ages, seen.lastMs()));
      }
    }
  }

  private List<Seen> holding(IdSet ids) {
    return Arrays.stream(ids.toArray())
        .mapToObj(byObject::get)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void add(Seen seen) {
    sets.add(seen);
    seen.ages().forEach(age -> byObject.put(age.id(), seen));
  }

  private void remove(Seen seen) {
    sets.remove(seen);
    seen.ages().forEach(age -> byObject.remove(age.id()));
  }

  /** Must run often, since the leader does not remember for long what was reclaimed. */
  void forgetEnded() {
    sets.stream()
        .filter(seen -> hasLapsed(seen.lastMs()) || wasReclaimed.test(seen.last().used()))
        .toList()
        .forEach(this::remove);
    List<Seen> oldest =
        sets.stream()
            .collect(Comparators.least(MOST_LOGGED, Comparator.comparingLong(Seen::sinceMs)));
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
    IdSet sample = sighting.sample();
    Map<Long, Long> sinceMs = new TreeMap<>();
    sample.forEach(id -> sinceMs.put(id, isAWindowOld ? now - windowMs() / 2 : now));
    List<Seen> earlier = holding(sample);
    earlier.stream()
        .filter(seen -> !wasCutAgain(seen.last(), sighting))
        .flatMap(seen -> seen.ages().stream())
        .filter(age -> sample.contains(age.id()))
        .forEach(age -> sinceMs.merge(age.id(), age.sinceMs(), Math::min));
    earlier.forEach(this::remove);
    if (sets.size() < MOST_SETS) {
      List<Age> ages =
          sinceMs.entrySet().stream().map(it -> new Age(it.getKey(), it.getValue())).toList();
      add(new Seen(sighting, ages, now));
    }
  }

  /** A set that is linked and cut off again is a new one, even if nobody saw it reachable. */
  private static boolean wasCutAgain(Sighting before, Sighting now) {
    return now.cuts().stream()
        .filter(cut -> !cut.byAMove())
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
