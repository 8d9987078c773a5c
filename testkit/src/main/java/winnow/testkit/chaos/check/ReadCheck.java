package winnow.testkit.chaos.check;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.StoredObject;

/** Compares reads and pages of referrers with the history. */
final class ReadCheck {
  private final History history;
  private final Lateness lateness;
  private final Controls controls;
  private final Verdict verdict;
  private final HighWater snapshots = new HighWater();
  private long closestCall = Life.NEVER;

  ReadCheck(History history, Lateness lateness, Controls controls, Verdict verdict) {
    this.controls = controls;
    this.history = history;
    this.lateness = lateness;
    this.verdict = verdict;
  }

  void read(Entry.Call call, ReadRequest request, ReadReply reply, boolean lastLook) {
    boolean newest = request.getAt() == 0;
    List<StoredObject> objects = reply.getObjectsList();
    if (!objects.stream().map(StoredObject::getId).toList().equals(request.getIdsList())
        || (!newest && reply.getTid() != request.getAt())) {
      verdict.test(
          Promise.READS_EXACT,
          false,
          () -> "%s answers another question than {%s}".formatted(describe(call, reply), request));
    }
    if (newest) {
      long replaced = history.timeline.latestAfter(reply.getTid());
      long readBefore = snapshots.before(call.sent());
      verdict.test(
          Promise.READS_FRESH,
          replaced >= call.sent()
              && history.timeline.commitsThrough(readBefore)
                  <= history.timeline.commitsThrough(reply.getTid()),
          () ->
              "%s lacks a commit that was answered at %s, or read at TID %d"
                  .formatted(describe(call, reply), Verdict.time(replaced), readBefore));
      snapshots.saw(call.received(), reply.getTid());
    } else {
      verdict.test(Promise.SNAPSHOT_READABLE, true, String::new);
    }
    var reclaimed = new LongOpenHashSet();
    objects.stream()
        .filter(object -> object.getState() == StoredObject.State.RECLAIMED)
        .forEach(object -> reclaimed.add(object.getId()));
    for (StoredObject object : objects) {
      Life life = history.life(object.getId());
      if (life != null && newest) {
        follow(call, reply, object, life, lastLook);
      }
      if (life != null && object.getState() == StoredObject.State.RECLAIMED) {
        seenReclaimed(life, call.received());
      } else {
        compare(call, reply, object);
      }
      if (object.getRefsCount() > 0 && objects.size() > 1) {
        verdict.test(
            Promise.WHOLE_BELOW,
            object.getRefsList().stream().noneMatch(ref -> reclaimed.contains((long) ref)),
            () ->
                "%s shows object %d, which refers to one of the reclaimed %s"
                    .formatted(
                        describe(call, reply),
                        object.getId(),
                        reclaimed.longStream().limit(8).boxed().toList()));
      }
    }
  }

  void refusedRead(Entry.Call call, ReadRequest request, Failure failure) {
    long replaced = history.timeline.earliestAfter(request.getAt());
    boolean expired = request.getAt() != 0 && replaced <= call.received() - history.window;
    verdict.test(
        Promise.SNAPSHOT_READABLE,
        expired && failure.getError() == Failure.Error.SNAPSHOT_TOO_OLD,
        () ->
            "at %s a read at TID %d, replaced no sooner than %s, got {%s}"
                .formatted(
                    Verdict.time(call.received()),
                    request.getAt(),
                    Verdict.time(replaced),
                    failure));
    if (expired) {
      controls.expired(request.getAt(), replaced + history.window, call.received());
    }
  }

  /** An answer has said that the object is reclaimed. */
  void seenReclaimed(Life life, long seen) {
    long end = history.earliestEnd(life);
    verdict.test(
        Promise.KEPT_IN_WINDOW,
        end <= seen,
        () ->
            "at %s object %d was reclaimed, but %s"
                .formatted(
                    Verdict.time(seen),
                    life.id,
                    end == Life.NEVER
                        ? "the root reaches it"
                        : "commit %d protects it until %s"
                            .formatted(life.protectedAt, Verdict.time(end))));
    controls.reclaimed(life.id, end, seen);
    life.firstSeenReclaimed = Math.min(life.firstSeenReclaimed, seen);
    closestCall = end == Life.NEVER ? closestCall : Math.min(closestCall, seen - end);
  }

  /** The page must have each referrer that cannot have been purged, and nothing but referrers. */
  void referrers(Entry.Call call, ReferrersRequest request, ReferrersReply reply) {
    History.Referrers candidates = history.everReferrers(request.getId());
    long[] ever = candidates.ids();
    long[] page = Longs.toArray(reply.getReferrersList());
    long last = page.length == 0 ? Long.MAX_VALUE : page[page.length - 1];
    var expected = new LongArrayList();
    for (int i = request.hasAfter() ? Timeline.countThrough(ever, request.getAfter()) : 0;
        i < ever.length && ever[i] <= last;
        i++) {
      if (candidates.created()[i] > reply.getAnalysedTid()) {
        continue;
      }
      Life source = Objects.requireNonNull(history.life(ever[i]));
      Life.Version version = source.at(reply.getAnalysedTid());
      if (version != null
          && version.refersTo(request.getId())
          && (Longs.contains(page, source.id) || history.earliestEnd(source) > call.received())) {
        expected.add(source.id);
      }
    }
    verdict.test(
        Promise.ANALYSED_ONCE,
        Arrays.equals(page, expected.toLongArray()),
        () ->
            "at %s {%s} gave %s at TID %d, not %s"
                .formatted(
                    Verdict.time(call.received()),
                    request,
                    reply.getReferrersList(),
                    reply.getAnalysedTid(),
                    expected));
  }

  void finish() {
    long unseen = history.lives().stream().filter(life -> !life.lookedAtLast).count();
    verdict.test(
        Promise.NOTHING_SKIPPED,
        unseen == 0,
        () -> "the last look could not read %d objects".formatted(unseen));
    if (closestCall != Life.NEVER) {
      verdict.figure(
          "soonest sight of a reclaimed object: %s after its window"
              .formatted(Verdict.time(closestCall)));
    }
  }

  private void follow(
      Entry.Call call, ReadReply reply, StoredObject object, Life life, boolean lastLook) {
    boolean gone = object.getState() == StoredObject.State.RECLAIMED;
    if (life.firstSeenReclaimed < call.sent()) {
      verdict.test(
          Promise.STAYS_RECLAIMED,
          gone,
          () ->
              "%s shows object %d as %s, though it was reclaimed at %s"
                  .formatted(
                      describe(call, reply),
                      life.id,
                      object.getState(),
                      Verdict.time(life.firstSeenReclaimed)));
    }
    if (!gone && life.protectedAt != Life.NEVER) {
      lateness.stillThere(life, call.sent());
    }
    if (lastLook) {
      life.lookedAtLast = true;
      verdict.test(
          Promise.NOTHING_SKIPPED,
          gone == (life.protectedAt != Life.NEVER),
          () ->
              "in the end object %d is %s, and it is %s"
                  .formatted(
                      life.id,
                      object.getState(),
                      gone ? "reachable" : "an orphan since commit " + life.protectedAt));
    }
  }

  private void compare(Entry.Call call, ReadReply reply, StoredObject object) {
    Life.Version version = history.version(object.getId(), reply.getTid());
    boolean exact =
        version == null
            ? object.getState() == StoredObject.State.ABSENT
            : object.getState() == StoredObject.State.PRESENT
                && object.getVersion() == version.tid()
                && Digest.value(object.getData()) == version.digest()
                && Arrays.equals(Longs.toArray(object.getRefsList()), version.refs());
    verdict.test(
        Promise.READS_EXACT,
        exact,
        () ->
            "%s shows {%s}, not %s"
                .formatted(
                    describe(call, reply),
                    object,
                    version == null ? "an absent object" : "version " + version.tid()));
    if (version != null) {
      verdict.test(
          Promise.KEPT_IN_WINDOW,
          object.getState() == StoredObject.State.PRESENT,
          () -> "%s has lost object %d".formatted(describe(call, reply), object.getId()));
    }
  }

  private static String describe(Entry.Call call, ReadReply reply) {
    return "the read of TID %d through gateway %d, from %s to %s,"
        .formatted(
            reply.getTid(),
            call.gateway(),
            Verdict.time(call.sent()),
            Verdict.time(call.received()));
  }
}
