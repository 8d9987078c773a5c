/**
 * Runs a long flood on all collectors at once. Start at {@link DistributedWalk}, the coordinator's
 * part. Each {@link Worker} walks some partitions of its own node, keeps their marks, and sends the
 * edges that leave them straight to the other workers.
 */
package winnow.collector.search.spread;
