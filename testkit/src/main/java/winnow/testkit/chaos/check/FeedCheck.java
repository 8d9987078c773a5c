package winnow.testkit.chaos.check;

import java.util.List;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.Failure;

/** Compares the change feed with the committed requests, which are in the order of their TIDs. */
record FeedCheck(List<Outcomes.Request> committed, History history, Verdict verdict) {
  /** A subscriber that hears of nothing for this long after a commit is stuck. */
  private static final long PATIENCE = 120 * Entry.SECOND;

  void changes(Entry.Call call, ChangesRequest request, ChangesReply reply) {
    int from = history.timeline.commitsThrough(request.getAfter());
    int to = history.timeline.commitsThrough(reply.getTid());
    verdict.test(
        Promise.FEED_EXACT,
        reply.getTid() >= request.getAfter()
            && committed.subList(from, to).stream()
                .map(FeedCheck::change)
                .toList()
                .equals(reply.getCommitsList().stream().map(FeedCheck::sorted).toList()),
        () ->
            "at %s the %d commits after TID %d and through %d are not the %d that committed"
                .formatted(
                    Verdict.time(call.received()),
                    reply.getCommitsCount(),
                    request.getAfter(),
                    reply.getTid(),
                    to - from));
    verdict.test(
        Promise.FEED_EXACT,
        to > from || history.timeline.latestAfter(reply.getTid()) >= call.sent() - PATIENCE,
        () ->
            "at %s the feed still had nothing after TID %d"
                .formatted(Verdict.time(call.received()), reply.getTid()));
  }

  void refused(Entry.Call call, ChangesRequest request, Failure failure) {
    long replaced = history.timeline.earliestAfter(request.getAfter());
    verdict.test(
        Promise.FEED_EXACT,
        failure.getError() == Failure.Error.SNAPSHOT_TOO_OLD
            && replaced <= call.received() - history.window,
        () ->
            "at %s the feed after TID %d got {%s}"
                .formatted(Verdict.time(call.received()), request.getAfter(), failure));
  }

  private static ChangesReply.Commit change(Outcomes.Request commit) {
    List<Long> ids = CommitCheck.written(commit.content()).sorted().toList();
    return ChangesReply.Commit.newBuilder().setTid(commit.tid).addAllWritten(ids).build();
  }

  private static ChangesReply.Commit sorted(ChangesReply.Commit commit) {
    List<Long> ids = commit.getWrittenList().stream().sorted().toList();
    return commit.toBuilder().clearWritten().addAllWritten(ids).build();
  }
}
