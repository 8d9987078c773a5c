/**
 * What commits that are not yet judged did to references, so that the graph can be read as it was.
 * Start at {@link Past}.
 */
package winnow.collector.index.past;
