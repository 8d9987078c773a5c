/**
 * What the ledger does about a member that is slow without being dead. {@link LeaderPace} has a
 * slow leader hand over, once a {@link Rehearsal} shows that a follower would do far better. Both
 * go by real work, which a {@link WorkQueue} times.
 */
package winnow.consensus.pace;
