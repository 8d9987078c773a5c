package winnow.testkit.chaos.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;

/**
 * Bounds what a preview counts in all, from both sides. This is the only bound on a row of old
 * garbage, which names neither its commit nor all its tops.
 */
final class PreviewTotalsCheck {
  /** The upper bound walks the whole graph, so the larger that is, the fewer previews get it. */
  private static final long MICROS_FOR_EACH_WALKED = 5;

  private final History history;
  private final StatusCheck statuses;
  private final Verdict verdict;

  // For each object, the TID of its creation and that at which its last window began. Both ascend.
  private final long[] creations;
  private final long[] windowStarts;

  private long nextWalk;

  PreviewTotalsCheck(History history, StatusCheck statuses, Verdict verdict) {
    this.history = history;
    this.statuses = statuses;
    this.verdict = verdict;
    creations = history.lives().stream().mapToLong(Life::created).sorted().toArray();
    windowStarts = history.lives().stream().mapToLong(life -> life.protectedAt).sorted().toArray();
  }

  void preview(Entry.Call call, PreviewRequest request, PreviewReply reply) {
    long sent = history.timeline.newestCertainAt(call.sent());
    if (reply.getComplete() && request.getSince() == 0 && request.getLastMs() == 0) {
      long inWindow = Timeline.countThrough(windowStarts, sent) - statuses.dueBy(call.received());
      verdict.test(
          Promise.PREVIEWS_TRULY,
          reply.getTotalObjects() >= inWindow,
          () ->
              "at %s a complete preview counted %d objects, but %d orphans were inside their windows"
                  .formatted(Verdict.time(call.received()), reply.getTotalObjects(), inWindow));
    }
    if (call.received() >= nextWalk) {
      requireOnlyOrphans(call, reply, ExplainCheck.oldestShown(reply, sent));
    }
  }

  private void requireOnlyOrphans(Entry.Call call, PreviewReply reply, long from) {
    long through = history.timeline.newestPossibleAt(call.received());
    long held = countHeld(from, through);
    nextWalk = call.received() + held * MICROS_FOR_EACH_WALKED;
    long most =
        Timeline.countThrough(creations, through) - held - statuses.reclaimedBefore(call.sent());
    long inRows =
        reply.getSubtreesList().stream()
            .filter(PreviewReply.Subtree::getCounted)
            .mapToLong(PreviewReply.Subtree::getObjects)
            .sum();
    long counted = reply.getComplete() ? Math.max(inRows, reply.getTotalObjects()) : inRows;
    verdict.test(
        Promise.PREVIEWS_TRULY,
        counted <= most,
        () ->
            "at %s a preview counted %d objects, but at most %d orphans were left"
                .formatted(Verdict.time(call.received()), counted, most));
  }

  /** The objects that the root reached by references that stood throughout the span. */
  private long countHeld(long from, long through) {
    var held = new LongOpenHashSet();
    for (var stack = LongArrayList.of(0); !stack.isEmpty(); ) {
      Life life = history.life(stack.popLong());
      if (life != null && life.created() <= from && held.add(life.id)) {
        List<Life.Version> versions = life.during(from, through);
        var steady = new LongArrayList(versions.getFirst().refs());
        versions.stream()
            .skip(1)
            .forEach(later -> steady.retainAll(new LongOpenHashSet(later.refs())));
        stack.addAll(steady);
      }
    }
    return held.size();
  }
}
