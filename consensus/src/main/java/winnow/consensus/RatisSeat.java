package winnow.consensus;

import java.util.OptionalInt;
import java.util.Set;
import winnow.consensus.pace.LeaderPace;
import winnow.consensus.pace.WorkQueue;
import winnow.runtime.Gauge;

/**
 * The open log, as the {@link LeaderPace} sees it.
 *
 * @param blamed shows a member's position, counted from 1
 */
record RatisSeat(RatisConsensus consensus, Gauge blamed) implements LeaderPace.Seat {
  @Override
  public long leadsInTerm() {
    OpenLog open = consensus.log();
    long term = open.term();
    return open.leads(term) ? term : 0;
  }

  @Override
  public boolean hasCommittedInTerm() {
    return consensus.log().hasCommittedInTerm();
  }

  @Override
  public boolean mayVote() {
    return consensus.proven();
  }

  @Override
  public WorkQueue saves() {
    return consensus.log().saves();
  }

  @Override
  public void handOver(Set<String> quick) {
    consensus.handOver(quick);
  }

  @Override
  public void blame(OptionalInt position) {
    blamed.show(position.orElse(-1) + 1);
  }
}
