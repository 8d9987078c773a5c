/** Sorts more references than fit in memory, through a scratch file, for a build of the index. */
package winnow.collector.index.sort;
