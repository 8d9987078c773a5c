/**
 * What searching, checking and purging share: how to reach the index's other partitions, and how to
 * read rows from one {@link Viewpoint} without holding up the loop.
 */
package winnow.collector.reading;
