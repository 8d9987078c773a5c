/**
 * What commits that are not yet judged did to references, so that the graph can be read as it was.
 */
package winnow.collector.index.past;
