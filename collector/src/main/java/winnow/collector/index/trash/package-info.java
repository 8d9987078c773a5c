/** One partition's marks: which objects are detached, by which commit, and from which top. */
package winnow.collector.index.trash;
