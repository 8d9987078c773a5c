/**
 * Carries the committed log to the replicas. A ledger member or a {@link Relay} serves it from a
 * {@link LogServer}, cut into {@link BatchSplitter} for each partition; a replica pulls it through
 * an {@link Upstream}.
 */
package winnow.replica.stream;
