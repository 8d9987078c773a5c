/**
 * The leader's decisions about nodes, made from the heartbeats in the {@link NodeReports}: who
 * holds each partition ({@link Planner}), and how much of the log they can do without ({@link
 * Truncation}).
 *
 * <p>No copy is given up until three that will stay have caught up. Among stores, room comes before
 * evenness, and a move for evenness never lowers a partition's number of racks. The log is cut only
 * below what two stores of every partition have fsynced. What the index still needs is kept without
 * bodies.
 */
package winnow.ledger.placement;
