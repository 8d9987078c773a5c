/**
 * Both ends of copying a partition's rows from a peer, whole or to catch up.
 *
 * <p>A copy that was away catches up in place, and keeps the first value of each row that it
 * changes, so it can go back. A new copy is written beside the old data, follows the log meanwhile,
 * and counts only once it has read every body back. Nothing is deleted until its replacement is on
 * disk and has every body that the old data could give it.
 */
package winnow.replica.partition.copying;
