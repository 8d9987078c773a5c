/**
 * Lets a search jump along a long chain. Walks start from sampled links all over the index, each
 * goes up to the next sample, and the pieces are joined.
 */
package winnow.collector.search.chain;
