package winnow.testkit.chaos.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.AddHoldRequest;
import winnow.v1.Done;
import winnow.v1.PauseRequest;
import winnow.v1.ReleaseHoldRequest;
import winnow.v1.ResumeRequest;
import winnow.v1.SetGraceRequest;
import winnow.v1.StatusReply;

/**
 * The operator's pauses, holds and changes of the window. Each is a setting whose value is how much
 * longer than the first window it keeps things. The status must show a value that the setting can
 * have had, and while a value is certain, it must be obeyed.
 */
final class Controls {
  /** A gateway works on a call for at most this long, whether or not its client still waits. */
  private static final long LONGEST_CALL = 120 * Entry.SECOND;

  private static final long WITHOUT_LIMIT = Long.MAX_VALUE / 2;
  private static final String PAUSE = "pause";
  private static final String GRACE = "grace";
  private static final String HOLD = "hold ";

  /** It took effect between the two times, or if it is not certain, perhaps never. */
  private record Change(long value, long earliest, long latest, boolean certain) {}

  /** A time in which a setting certainly had at least this value. */
  private record Reprieve(String setting, long value, long from, long until) {}

  private final Map<String, List<Change>> settings = new LinkedHashMap<>();
  private final NavigableMap<Long, Reprieve> reprieves = new TreeMap<>();
  private final Map<Reprieve, Long> countsWhilePaused = new LinkedHashMap<>();
  private final long window;
  private final Verdict verdict;

  Controls(List<Entry.Call> calls, long window, Verdict verdict) {
    this.window = window;
    this.verdict = verdict;
    calls.forEach(this::add);
    settings.forEach(
        (setting, changes) ->
            changes.stream()
                .filter(change -> change.certain && change.value > 0)
                .map(change -> reprieve(setting, change, changes))
                .filter(reprieve -> reprieve.from < reprieve.until)
                .forEach(reprieve -> reprieves.put(reprieve.from, reprieve)));
    verdict.figure(
        "pauses, holds and longer windows: %d certainly in force, for %.0f s in all"
            .formatted(
                reprieves.size(),
                reprieves.values().stream()
                    .filter(reprieve -> reprieve.until != Life.NEVER)
                    .mapToDouble(reprieve -> (reprieve.until - reprieve.from) / 1e6)
                    .sum()));
  }

  static boolean isControl(Entry.Call call) {
    return switch (call.request()) {
      case PauseRequest _, ResumeRequest _, AddHoldRequest _, ReleaseHoldRequest _ -> true;
      case SetGraceRequest _ -> true;
      default -> false;
    };
  }

  /** An object whose window would have ended no sooner than {@code end} was seen reclaimed. */
  void reclaimed(long id, long end, long seen) {
    Reprieve reprieve = inForceAt(end);
    if (reprieve != null) {
      requireKept("object " + id, reprieve, end, seen);
    }
  }

  /** Likewise a snapshot was refused. A pause keeps no snapshots. */
  void expired(long tid, long end, long seen) {
    Reprieve reprieve = inForceAt(end);
    if (reprieve != null && !reprieve.setting.equals(PAUSE)) {
      requireKept("snapshot " + tid, reprieve, end, seen);
    }
  }

  void status(Entry.Call call, StatusReply status) {
    settings.forEach(
        (setting, changes) -> {
          long shown = shown(setting, status);
          verdict.test(
              Promise.CONTROLS_LAST,
              canBe(shown, changes, call),
              () ->
                  "the status at %s shows '%s' as %s"
                      .formatted(
                          Verdict.time(call.received()), setting, shown == 0 ? "lifted" : "set"));
        });
    Reprieve reprieve = inForceAt(call.sent());
    if (reprieve != null && reprieve.setting.equals(PAUSE) && call.received() < reprieve.until) {
      long first = countsWhilePaused.computeIfAbsent(reprieve, _ -> status.getObjectsReclaimed());
      verdict.test(
          Promise.CONTROLS_OBEYED,
          status.getObjectsReclaimed() == first,
          () ->
              "at %s the count of reclaimed objects had gone from %d to %d, in a pause since %s"
                  .formatted(
                      Verdict.time(call.received()),
                      first,
                      status.getObjectsReclaimed(),
                      Verdict.time(reprieve.from)));
    }
  }

  private void add(Entry.Call call) {
    switch (call.request()) {
      case PauseRequest _ -> set(PAUSE, WITHOUT_LIMIT, call);
      case ResumeRequest _ -> set(PAUSE, 0, call);
      case SetGraceRequest grace -> set(GRACE, grace.getGraceMs() * 1000 - window, call);
      case ReleaseHoldRequest release -> set(HOLD + release.getName(), 0, call);
      case AddHoldRequest hold -> {
        set(HOLD + hold.getName(), WITHOUT_LIMIT, call);
        changes(HOLD + hold.getName())
            .add(new Change(0, call.sent() + hold.getLifetimeMs() * 1000, Life.NEVER, false));
      }
      default -> throw new IllegalArgumentException("not a control: " + call.request());
    }
  }

  private void set(String setting, long value, Entry.Call call) {
    boolean done = call.reply() instanceof Done;
    changes(setting)
        .add(new Change(value, call.sent(), call.received() + (done ? 0 : LONGEST_CALL), done));
  }

  private List<Change> changes(String setting) {
    return settings.computeIfAbsent(
        setting, _ -> new ArrayList<>(List.of(new Change(0, 0, 0, true))));
  }

  private static Reprieve reprieve(String setting, Change change, List<Change> changes) {
    long until =
        changes.stream()
            .filter(other -> other.value < change.value && other.latest >= change.earliest)
            .mapToLong(Change::earliest)
            .min()
            .orElse(Life.NEVER);
    return new Reprieve(setting, change.value, change.latest, until);
  }

  private @Nullable Reprieve inForceAt(long time) {
    var newest = reprieves.lowerEntry(time);
    return newest != null && time < newest.getValue().until ? newest.getValue() : null;
  }

  private void requireKept(String what, Reprieve reprieve, long end, long seen) {
    long kept = Math.min(reprieve.until, end + reprieve.value);
    verdict.test(
        Promise.CONTROLS_OBEYED,
        kept <= seen,
        () ->
            "at %s %s was gone, though '%s' kept it from %s to %s"
                .formatted(
                    Verdict.time(seen),
                    what,
                    reprieve.setting,
                    Verdict.time(reprieve.from),
                    Verdict.time(kept)));
  }

  private long shown(String setting, StatusReply status) {
    if (setting.equals(GRACE)) {
      return status.getGraceMs() * 1000 - window;
    }
    boolean set =
        setting.equals(PAUSE)
            ? !status.getPauseReason().isEmpty()
            : status.getHoldsList().stream()
                .anyMatch(hold -> setting.equals(HOLD + hold.getName()));
    return set ? WITHOUT_LIMIT : 0;
  }

  /** Whether a change to this value can have been the last one before the status was taken. */
  private static boolean canBe(long value, List<Change> changes, Entry.Call status) {
    long replaced =
        changes.stream()
            .filter(change -> change.certain && change.latest < status.sent())
            .mapToLong(Change::earliest)
            .max()
            .orElse(0);
    return changes.stream()
        .anyMatch(
            change ->
                change.value == value
                    && change.earliest <= status.received()
                    && change.latest >= replaced);
  }
}
