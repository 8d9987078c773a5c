package winnow.consensus.restart;

import winnow.runtime.Consensus.Place;

/**
 * The terms on which a restarted member takes part in Raft. They stand in for whatever it has
 * forgotten: its term is at least {@code term}, and it votes as though its log reached {@code bar}.
 */
public record RejoinTerms(long term, Place bar) {
  /** Whether the member may support a candidate whose log ends there, be it the member itself. */
  public boolean allows(Place candidatesLast) {
    return Places.reaches(candidatesLast, bar);
  }
}
