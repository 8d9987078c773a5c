package winnow.consensus.restart;

import winnow.runtime.Consensus.Place;

/**
 * The Raft member that the restart rule guards. Methods run in fibers on the rule's loop, may wait,
 * and throw {@link Unavailable} while the log is not open.
 */
public interface Participant {
  /** Its standing, with the rule's own verdict filled in. */
  MemberStatus standing(boolean proven);

  /** The end of what it has fsynced. */
  Place durable();

  /** From now on it refuses the members of every other database. */
  void join(long database);

  /** Durably raises its term and its epoch to at least these. */
  void fence(long term, long epochAbove);

  /** As leader, appends an entry that means nothing and waits until it has committed. */
  Place commitFresh();

  /** Durably sets its condition to {@link Condition#WHOLE}. */
  void markWhole();

  /** Durably takes over another member's {@link MemberStatus#restored}. */
  void markRestored();

  /** Durably takes another seat, and begins to open its log anew. */
  void takeSeat(Seat seat);

  /** Stops the node, whose settings contradict its folder. */
  void refuseSettings();

  /** It has been shut. Returns once it can promise nothing more, even as a candidate or leader. */
  void withdraw();
}
