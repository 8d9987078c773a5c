/**
 * Decides when a lane's background work may use the processor and the disk.
 *
 * <p>Work gets the lesser of what its deadline needs and what can be spared. Less can be spared
 * while the machine is busy, commits are slow or the lane is behind the log. There is no limit
 * while the disk is nearly full or the cluster is idle.
 */
package winnow.replica.pacing;
