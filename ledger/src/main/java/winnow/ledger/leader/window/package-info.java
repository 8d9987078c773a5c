/**
 * The leader's part in the grace window: when its clock ticks, and where the pruning floor stands.
 *
 * <p>A window ends only once a gateway has reached the leader and a store of every partition, in a
 * try that began after that end. When the leader notices an outage, it takes back all the time
 * since the last good try began.
 */
package winnow.ledger.leader.window;
