/**
 * Slows commits while they come steadily faster than the collectors can analyse them. The ledger
 * must keep its log for the analysis, and gives the index up once its disks have no room for that.
 *
 * <p>No later stage slows commits. The judge, a sweep and a release each wait for single machines,
 * and share them with large detaches, so their lag proves no overload. It is only reported.
 *
 * <p>The limit is in the log, so a new leader goes on with it. Start at {@link Throttle}.
 */
package winnow.ledger.overload;
