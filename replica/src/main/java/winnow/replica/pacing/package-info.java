/** Decides when a lane's background work may use the processor and the disk. */
package winnow.replica.pacing;
