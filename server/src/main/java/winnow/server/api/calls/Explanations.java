package winnow.server.api.calls;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import winnow.gateway.Database;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.ActivityCalls.Noted;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Status;
import winnow.v1.ExplainReply;

/** The index's explanations as the API gives them, with what the ledger adds. */
final class Explanations {
  private static final int MAX_PATH = 1_000;
  private static final long SLACK_MS = 10_000;

  private final Database database;
  private final Status status;

  /** Where the log ends, or 0 until that is needed. */
  private long position;

  /** In a fiber, as are all its methods. */
  Explanations(Database database) {
    this.database = database;
    status = database.status();
  }

  ExplainReply explain(long id) {
    Explanation found = database.explain(id);
    long windowMs = found.lastUse() == 0 ? 0 : database.windowsLeftMs(found.lastUse())[0];
    ExplainReply.Builder reply =
        ExplainReply.newBuilder()
            .setId(id)
            .setFate(ExplainReply.Fate.valueOf(found.fate().name()))
            .setDetachedBy(found.detachedBy())
            .setAwaitsApproval(awaitsApproval(found.mark()))
            .setMark(found.mark())
            .setKeptBySweep(ifAwaited(found.keptBy()))
            .setLastUse(found.lastUse())
            .setReclaimedAt(found.reclaimedAt());
    long[] path = found.path();
    int omitted = Math.max(0, path.length - MAX_PATH);
    boolean knowsTop = found.detachment().cause() != Cause.UNKNOWN;
    if (knowsTop) {
      reply.setTop(found.detachment().top());
    }
    boolean isCutShort = (knowsTop || found.fate() == Fate.REACHABLE) && !beginsAtTheTop(found);
    reply.setOmittedSteps(omitted + (isCutShort ? 1 : 0));
    Arrays.stream(path, omitted, path.length).forEach(reply::addPath);
    if (found.detachment().cause() == Cause.CUT_OFF) {
      reply.setCutOff(found.detachment().top()).setFormerParent(found.detachment().parent());
    }
    if (found.lastUse() > 0) {
      reply.setDueInMs(dueInMs(found.lastUse(), windowMs));
    }
    for (Noted commit :
        database.activity(found.detachedBy() == 0 ? new IdSet() : IdSet.of(found.detachedBy()))) {
      reply.setAuthor(commit.activity().author()).setNote(Notes.of(commit.metadata()));
    }
    return reply.setSummary("Object " + id + " " + story(found, windowMs)).build();
  }

  private static boolean beginsAtTheTop(Explanation found) {
    return found.path()[0]
        == (found.fate() == Fate.REACHABLE ? Ids.ROOT : found.detachment().top());
  }

  private String story(Explanation found, long windowMs) {
    return switch (found.fate()) {
      case ABSENT -> "was never created.";
      case REACHABLE ->
          found.path()[found.path().length - 1] == Ids.ROOT
              ? "is the root."
              : "is reachable from the root.";
      case RECLAIMED ->
          found.reclaimedAt() == 0
              ? "was reclaimed, longer ago than the history goes back."
              : "was reclaimed at " + moment(found.reclaimedAt()) + ". " + detachment(found);
      case DETACHED -> "is detached. " + detachment(found) + " " + keeper(found, windowMs);
      case UNDECIDED ->
          "exists. Whether the root reaches it is not known: the newest commits are not yet counted, and there was too much to look at.";
    };
  }

  private String detachment(Explanation found) {
    Detachment how = found.detachment();
    return switch (how.cause()) {
      case UNKNOWN ->
          how.commit() == 0
              ? "What cut it off is not "
                  + (found.fate() == Fate.DETACHED && found.mark() == 0 ? "yet counted." : "known.")
              : "Commit "
                  + moment(how.commit())
                  + " was the last to detach it or something above it.";
      case NEVER_LINKED -> "No commit is known to have cut it off: " + drop(how);
      case DROPPED ->
          "It was detached when %s %s"
              .formatted(
                  drop(how),
                  beginsAtTheTop(found)
                      ? "The root is not known to reach " + how.parent() + " either."
                      : "Linking it there again is not known to be enough.");
      case CUT_OFF ->
          "%s cut object %d off from its parent, %s."
              .formatted(
                  "Commit " + moment(how.commit()),
                  how.top(),
                  how.parent() == Ids.ROOT ? "the root" : "object " + how.parent());
    };
  }

  private String drop(Detachment how) {
    return how.cause() == Cause.NEVER_LINKED
        ? "commit %s created object %d without a link to it."
            .formatted(moment(how.commit()), how.top())
        : "%s dropped the reference from %d to %d."
            .formatted("commit " + moment(how.commit()), how.parent(), how.top());
  }

  private String keeper(Explanation found, long windowMs) {
    Optional<Status.Hold> hold = longestHold(found.lastUse());
    String pause = status.pauseReason().isEmpty() ? "" : " Reclaiming is paused, too.";
    if (awaitsApproval(found.mark())) {
      return "It is past the sweep limit, so sweep %d awaits approval.%s"
          .formatted(found.mark(), pause);
    }
    if (awaitsApproval(found.keptBy())) {
      return "Orphans of sweep %d reach it, and that awaits approval.%s"
          .formatted(found.keptBy(), pause);
    }
    if (hold.isPresent() && hold.get().remainingMs() > windowMs) {
      return "The hold '%s' keeps it for another %s.%s"
          .formatted(hold.get().name(), span(hold.get().remainingMs()), pause);
    }
    if (windowMs > 0) {
      return "The grace window keeps it for another "
          + span(windowMs)
          + windowStart(found)
          + "."
          + pause;
    }
    if (!pause.isEmpty()) {
      return "Its window is over; only the pause keeps it.";
    }
    return status.sweeps().stream().anyMatch(Status.Sweep::awaitsApproval)
        ? "Its window is over. It goes with the next sweep, unless orphans that await approval refer to it."
        : "Its window is over, and the next sweep takes it.";
  }

  private String windowStart(Explanation found) {
    if (found.sinceBuild()) {
      return ", counted from the build of the index at " + moment(found.lastUse());
    }
    return found.lastUse() > found.detachedBy()
        ? ", counted from its last use in commit " + moment(found.lastUse())
        : "";
  }

  boolean awaitsApproval(long commit) {
    return status.awaitsApproval(commit);
  }

  /** The commit if it awaits approval, or else 0. */
  long ifAwaited(long commit) {
    return awaitsApproval(commit) ? commit : 0;
  }

  /** When the window that has so long left, and any hold, ends. */
  long dueInMs(long lastUse, long windowMs) {
    long heldMs = longestHold(lastUse).map(Status.Hold::remainingMs).orElse(0L);
    return Math.max(windowMs, heldMs);
  }

  private Optional<Status.Hold> longestHold(long lastUse) {
    return status.holds().stream()
        .filter(hold -> !hold.fromTid() || hold.floor() < lastUse)
        .max(Comparator.comparingLong(Status.Hold::remainingMs));
  }

  /**
   * A TID is no time of day: once a leader's clock has been ahead, TIDs stay ahead. The age is by
   * the windows' clock instead. That stands still in an outage, which shows as a jump of the TIDs.
   */
  private String moment(long tid) {
    LedgerCalls.Age age = database.age(tid);
    if (!age.known()) {
      return tid + " (before the upgrade)";
    }
    if (position == 0) {
      position = database.newTicket().position();
    }
    boolean hasJumped = (position - tid) / 1000 > age.ageMs() + age.ageMs() / 10 + SLACK_MS;
    return "%d (%s %s ago)".formatted(tid, hasJumped ? "at least" : "about", span(age.ageMs()));
  }

  private static String span(long millis) {
    long seconds = Math.ceilDiv(millis, 1000);
    if (seconds < 120) {
      return seconds + " s";
    }
    return seconds < 7_200 ? seconds / 60 + " min" : seconds / 3_600 + " h";
  }
}
