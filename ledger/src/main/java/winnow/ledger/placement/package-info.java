/**
 * The leader's decisions about nodes, made from the heartbeats in the {@link NodeReports}: who
 * holds each partition ({@link Planner}), and how much of the log they can do without ({@link
 * Truncation}).
 */
package winnow.ledger.placement;
