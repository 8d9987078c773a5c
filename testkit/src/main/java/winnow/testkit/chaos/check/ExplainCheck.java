package winnow.testkit.chaos.check;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.PreviewReply;

/**
 * Compares explanations and previews with the history. They name no TID, so each is judged by the
 * states that the database can have had during the call.
 */
final class ExplainCheck {
  private final History history;
  private final ReadCheck reads;
  private final Verdict verdict;
  private final Map<ExplainReply.Fate, Long> fates = new EnumMap<>(ExplainReply.Fate.class);

  ExplainCheck(History history, ReadCheck reads, Verdict verdict) {
    this.history = history;
    this.reads = reads;
    this.verdict = verdict;
  }

  void explain(Entry.Call call, ExplainRequest request, ExplainReply reply) {
    fates.merge(reply.getFate(), 1L, Long::sum);
    long from = history.timeline.newestCertainAt(call.sent());
    long through = history.timeline.newestPossibleAt(call.received());
    Life life = history.life(request.getId());
    List<Long> path = reply.getPathList();
    boolean truthful;
    if (life == null || life.created() > through) {
      truthful = reply.getFate() == ExplainReply.Fate.ABSENT;
    } else {
      boolean there = life.firstSeenReclaimed >= call.sent() && leadsTo(life, path, from, through);
      truthful =
          switch (reply.getFate()) {
            case ABSENT -> life.created() > from;
            case RECLAIMED -> true;
            case REACHABLE ->
                there
                    && (path.getFirst() == 0
                        || (reply.getOmittedSteps() > 0 && Reach.possibly(life, from, through)));
            case DETACHED -> there && !Reach.always(life, from, through);
            case UNDECIDED -> there;
            case FATE_UNSPECIFIED, UNRECOGNIZED -> false;
          };
      if (reply.getFate() == ExplainReply.Fate.RECLAIMED) {
        reads.seenReclaimed(life, call.received());
      }
    }
    verdict.test(
        Promise.EXPLAINS_TRULY,
        truthful,
        () ->
            "%s, object %d was explained as {%s}"
                .formatted(when(call, from, through), request.getId(), reply));
  }

  /**
   * A preview may miscount what moves meanwhile, so only paths that stood still count against it.
   * Its rows are as of the last judged commit.
   */
  void preview(Entry.Call call, PreviewReply reply) {
    long sent = history.timeline.newestCertainAt(call.sent());
    long from = oldestShown(reply, sent);
    long through = history.timeline.newestPossibleAt(call.received());
    verdict.test(
        Promise.PREVIEWS_TRULY,
        !reply.getComplete() || from == sent,
        () ->
            "%s, a preview was complete as of TID %d"
                .formatted(when(call, sent, through), reply.getJudgedTid()));
    var reach = new Reach(from, through);
    for (PreviewReply.Subtree subtree : reply.getSubtreesList()) {
      Life top = history.life(subtree.getTop());
      verdict.test(
          Promise.PREVIEWS_TRULY,
          top != null
              && top.firstSeenReclaimed >= call.sent()
              && (!subtree.getCounted() || isCountedTruly(subtree, top, reach, through)),
          () -> "%s, a preview listed {%s}".formatted(when(call, from, through), subtree));
    }
  }

  /** The oldest TID whose state a preview may show, given the newest one when it was asked for. */
  static long oldestShown(PreviewReply reply, long sent) {
    return reply.getJudgedTid() == 0 ? sent : Math.min(sent, reply.getJudgedTid());
  }

  void finish() {
    verdict.figure("explanations: " + fates);
  }

  private boolean leadsTo(Life life, List<Long> path, long from, long through) {
    return !path.isEmpty()
        && path.getLast() == life.id
        && IntStream.range(1, path.size())
            .allMatch(
                i -> {
                  Life source = history.life(path.get(i - 1));
                  return source != null
                      && source.during(from, through).stream()
                          .anyMatch(version -> version.refersTo(path.get(i)));
                });
  }

  /** What has since been deleted inside a subtree stays in its row. A row may have several tops. */
  private boolean isCountedTruly(
      PreviewReply.Subtree subtree, Life top, Reach reach, long through) {
    long commit = subtree.getDetachedBy();
    if (!reach.path(top).isEmpty()) {
      return false;
    }
    if (subtree.getTops() == 1) {
      return subtree.getObjects() <= orphansBelow(List.of(top), reach, commit, through);
    }
    // What is older than the index has no commit.
    return commit == 0
        || subtree.getObjects()
            <= orphansBelow(history.possibleTops(commit), reach, commit, through);
  }

  /**
   * The tops included. Below an orphan that is linked again, only what the root has not reached
   * since the commit counts: anything else is a later commit's.
   */
  private long orphansBelow(List<Life> tops, Reach reach, long commit, long through) {
    Predicate<Life> isOrphan = life -> reach.path(life).isEmpty();
    var atCommit = new Reach(commit, commit);
    Predicate<Life> wasOrphan = life -> life.created() <= commit && atCommit.path(life).isEmpty();
    Predicate<Life> stayedOrphan =
        wasOrphan.and(life -> !Reach.ever(life, commit, Math.max(commit, reach.from())));
    Set<Life> belowOrphans = below(tops, isOrphan, commit, through);
    return below(tops, isOrphan.or(wasOrphan), commit, through).stream()
        .filter(isOrphan)
        .filter(life -> belowOrphans.contains(life) || stayedOrphan.test(life))
        .count();
  }

  /** The tops, and all that they referred to during the span by way of such objects. */
  private Set<Life> below(List<Life> tops, Predicate<Life> leadsOn, long from, long through) {
    Set<Life> seen = new HashSet<>(tops);
    for (var queue = new ArrayDeque<>(seen); !queue.isEmpty(); ) {
      Life life = queue.remove();
      if (leadsOn.test(life)) {
        life.during(from, through).stream()
            .flatMapToLong(version -> LongStream.of(version.refs()))
            .mapToObj(history::life)
            .filter(Objects::nonNull)
            .filter(seen::add)
            .forEach(queue::add);
      }
    }
    return seen;
  }

  private static String when(Entry.Call call, long from, long through) {
    return "from %s to %s, between TIDs %d and %d"
        .formatted(Verdict.time(call.sent()), Verdict.time(call.received()), from, through);
  }
}
