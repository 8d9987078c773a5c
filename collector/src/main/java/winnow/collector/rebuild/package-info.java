/**
 * Builds the index from the stores. The collector whose {@link RebuildScheduler} it is runs the
 * {@link IndexRebuild}, and a {@link GraphSender} on each store sends its share to the new copies.
 */
package winnow.collector.rebuild;
