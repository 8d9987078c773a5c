package winnow.ledger.leader;

import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.ledger.CommitCalls;
import winnow.ledger.leader.commit.Admission;
import winnow.ledger.leader.commit.RecentChanges;
import winnow.ledger.state.LedgerState;
import winnow.model.message.LedgerCalls;

/** What a reader must know from the leader before it can trust a copy's answer. In a fiber. */
final class ReadAnswers {
  private final Sequencer sequencer;
  private final LedgerState state;
  private final RecentChanges recent;
  private final Admission admission;
  private final LeadershipCheck leadership;
  private final NewsRing news;

  ReadAnswers(
      Sequencer sequencer,
      LedgerState state,
      RecentChanges recent,
      Admission admission,
      LeadershipCheck leadership,
      NewsRing news) {
    this.news = news;
    this.sequencer = sequencer;
    this.state = state;
    this.recent = recent;
    this.admission = admission;
    this.leadership = leadership;
  }

  LedgerCalls.Newest newest() {
    return confirmed(state.newest());
  }

  CommitCalls.Changes changes(long[] ids) {
    return confirmed(lookUp(ids));
  }

  CommitCalls.Unproven unproven(CommitCalls.GetUnproven request) {
    leadership.confirmOwnVote();
    return new CommitCalls.Unproven(
        lookUp(request.ids()),
        sequencer.term(),
        leadership.followers(),
        news.after(request.heard(), request.listener()));
  }

  private CommitCalls.Changes lookUp(long[] ids) {
    long end = state.position();
    long least = admission.importedBy(end);
    long[] settled = new long[ids.length];
    Arrays.setAll(settled, i -> Math.max(least, recent.settled(ids[i], end, sequencer.newest())));
    return new CommitCalls.Changes(state.newest(), settled, sequencer.newest(), state.lastImport());
  }

  /** The memory includes what is only appended, so it waits for that to commit. */
  CommitCalls.Reclaimed reclaimed(CommitCalls.GetReclaimed request) {
    long[] ids = request.ids();
    boolean known = recent.reachesBackTo(request.since());
    int[] which = IntStream.range(0, ids.length).filter(i -> recent.wasReclaimed(ids[i])).toArray();
    sequencer.confirm();
    return new CommitCalls.Reclaimed(known, which, state.newest().oldestSnapshot());
  }

  /** The state at the question is new enough, and stores have had longer to reach it. */
  private <T> T confirmed(T answer) {
    leadership.confirm();
    return answer;
  }
}
