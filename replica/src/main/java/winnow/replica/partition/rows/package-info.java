/** A copy's rows in memory: its unsaved changes on top of its table, and a cache. */
package winnow.replica.partition.rows;
