package winnow.consensus.restart;

import winnow.database.ledger.Consensus.Place;

/**
 * The terms on which a restarted member takes part in Raft. They stand in for whatever it has
 * forgotten: it acts as though it had voted in {@code term}, and as though its log reached {@code
 * bar}.
 */
public record Admission(long term, Place bar) {
  public boolean allowsVote(long electionTerm, Place candidatesLast) {
    return electionTerm > term && Places.reaches(candidatesLast, bar);
  }
}
