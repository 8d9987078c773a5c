package winnow.testkit.chaos.check;

import java.util.List;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Space;
import winnow.v1.AuditReply;
import winnow.v1.StatusReply;

/** Compares what the cluster says about itself with the history. */
final class StatusCheck {
  private final History history;
  private final Controls controls;
  private final Verdict verdict;
  private final long[] windowEnds;
  private final long orphanBytes;
  private final HighWater objects = new HighWater();
  private final HighWater bytes = new HighWater();
  private HighWater analysed = new HighWater();
  private boolean lookedAtLast;
  private Space space = Space.of(StatusReply.getDefaultInstance());
  private long reachableAtLastAudit;

  StatusCheck(History history, Controls controls, Verdict verdict) {
    this.controls = controls;
    this.history = history;
    this.verdict = verdict;
    List<Life> orphans =
        history.lives().stream().filter(life -> life.protectedAt != Life.NEVER).toList();
    windowEnds = orphans.stream().mapToLong(history::earliestEnd).sorted().toArray();
    orphanBytes = orphans.stream().mapToLong(life -> Digest.bodyLength(life.last().digest())).sum();
  }

  /** How many objects a status had called reclaimed before that time. */
  long reclaimedBefore(long time) {
    return objects.before(time);
  }

  /** How many orphans' windows can have ended by that time. */
  long dueBy(long time) {
    return Timeline.countThrough(windowEnds, time);
  }

  void status(Entry.Call call, StatusReply status, boolean lastLook) {
    String when = "the status at " + Verdict.time(call.received());
    verdict.test(
        Promise.READS_FRESH,
        history.timeline.latestAfter(status.getTid()) >= call.sent(),
        () -> "%s has the old TID %d".formatted(when, status.getTid()));
    controls.status(call, status);
    neverBack(call, objects, status.getObjectsReclaimed(), "objectsReclaimed");
    neverBack(call, bytes, status.getBytesReclaimed(), "bytesReclaimed");
    if (status.getBlockersList().stream().anyMatch(blocker -> blocker.contains("built"))) {
      analysed = new HighWater();
    } else {
      neverBack(call, analysed, status.getAnalysedTid(), "analysedTid");
    }
    long due = dueBy(call.received());
    verdict.test(
        Promise.COUNTED_ONCE,
        status.getObjectsReclaimed() <= due,
        () ->
            "%s counts %d objects, and only %d were due"
                .formatted(when, status.getObjectsReclaimed(), due));
    long alarms =
        status.getNodesList().stream()
            .mapToLong(node -> node.getCountersOrDefault("safety_alarms", 0))
            .sum();
    if (alarms > 0 || !status.getAuditFindings().isEmpty()) {
      verdict.test(
          Promise.AUDITS_CLEAN,
          false,
          () ->
              "%s has %d safety alarms, and the findings '%s'"
                  .formatted(when, alarms, status.getAuditFindings()));
    }
    if (lastLook) {
      lookedAtLast = true;
      space = Space.of(status);
      int reachable = history.lives().size() - windowEnds.length;
      verdict.test(
          Promise.JUDGED_EXACTLY,
          status.getReachableObjects() == reachable,
          () ->
              "in the end the status has %d reachable objects, not %d"
                  .formatted(status.getReachableObjects(), reachable));
      verdict.test(
          Promise.COUNTED_ONCE,
          status.getObjectsReclaimed() == windowEnds.length
              && status.getBytesReclaimed() == orphanBytes,
          () ->
              "in the end the status counts %d objects and %d bytes, not %d and %d"
                  .formatted(
                      status.getObjectsReclaimed(),
                      status.getBytesReclaimed(),
                      windowEnds.length,
                      orphanBytes));
    }
  }

  void audit(Entry.Call call, AuditReply audit) {
    long findings =
        audit.getMissedOrphans()
            + audit.getDanglingReferences()
            + audit.getIndexMismatches()
            + audit.getReplicaMismatches()
            + audit.getLostBodies();
    verdict.test(
        Promise.AUDITS_CLEAN,
        findings == 0,
        () -> "the audit at %s found {%s}".formatted(Verdict.time(call.received()), audit));
    reachableAtLastAudit = audit.getReachable();
  }

  void finish() {
    int reachable = history.lives().size() - windowEnds.length;
    verdict.test(Promise.COUNTED_ONCE, lookedAtLast, () -> "the last look got no status");
    verdict.test(
        Promise.AUDITS_CLEAN,
        reachableAtLastAudit == reachable,
        () ->
            "the last audit reached %d objects, not %d".formatted(reachableAtLastAudit, reachable));
    verdict.figure(
        "objects: %,d reachable in the end, %,d orphaned".formatted(reachable, windowEnds.length));
    long liveBytes =
        history.lives().stream()
            .filter(life -> life.protectedAt == Life.NEVER)
            .mapToLong(life -> Digest.bodyLength(life.last().digest()))
            .sum();
    verdict.test(
        Promise.SPACE_RETURNED,
        space.holdsOnly(reachable, liveBytes),
        () ->
            "%d objects and %d bytes are live, but the copies add up to %s"
                .formatted(reachable, liveBytes, space));
    verdict.figure(
        "stores, all copies: %,d bytes on disk in the end for %,d of bodies; one copy of the orphans had %,d"
            .formatted(space.disk(), space.bodies(), orphanBytes));
  }

  private void neverBack(Entry.Call call, HighWater mark, long value, String name) {
    long before = mark.before(call.sent());
    verdict.test(
        Promise.NEVER_BACK,
        value >= before,
        () ->
            "at %s %s went back from %d to %d"
                .formatted(Verdict.time(call.received()), name, before, value));
    mark.saw(call.received(), value);
  }
}
