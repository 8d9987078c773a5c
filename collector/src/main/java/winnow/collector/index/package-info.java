/**
 * The reference graph in both directions, a {@link Row} for each object, and the {@link
 * CandidateQueue} of possible orphans. Start at {@link Index}.
 */
package winnow.collector.index;
