/**
 * Lets a search jump along a long chain. Walks start from sampled links all over the index, each
 * goes up to the next sample, and the pieces are joined.
 *
 * <p>Sampling scans the index, so a search first goes a link at a time until that has cost about as
 * much as a scan. Calculated for 14 billion objects, the longest chain that changes partition at
 * every link and still meets the ten minutes, with no help from its window, has about 1.5 million
 * links.
 */
package winnow.collector.search.chain;
