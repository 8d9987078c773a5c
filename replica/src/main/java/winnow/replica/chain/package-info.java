/**
 * Lets a flood over the graph skip along a chain that changes partition at every link, where it
 * would otherwise take a round trip for each.
 */
package winnow.replica.chain;
