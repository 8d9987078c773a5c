/**
 * The ledger's log on Apache Ratis. Start at {@link RatisConsensus}. Most other classes make up for
 * one thing that Ratis does not do, and say which.
 */
package winnow.consensus;
