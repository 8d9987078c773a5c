/**
 * Builds the index from the stores. The collector whose {@link RebuildScheduler} it is runs the
 * {@link IndexRebuild}, and a {@link GraphSender} on each store sends its share to the new copies.
 *
 * <p>A build sends the graph as of the floor, replays the window's commits, audits the result, and
 * gives each row its support by a walk from the root. Each copy also compares a sum of what it
 * wrote with a sum of what was sent. Once two attempts have failed their audits, or found a
 * reference that dangled at the floor, the next starts from the present. So it does after a lasting
 * lack of room. A second collector takes over if the coordinator's reports stop, and {@link
 * BuildOwnership} says who may end a build.
 *
 * <p>Each copy makes sure that it has its supports ({@link SupportCensus}). If it missed that walk,
 * the {@link SupportMender} gives them to it once the index is in use.
 *
 * <p>A partial build makes only some partitions, beside the rest of the index, and is mended so.
 * The other partitions only forget their ranks. All are built after all if a commit has left its
 * window unjudged, or if the first attempt fails.
 *
 * <p>A collector that stops answering, or whose machine is slow, drops out and later copies a peer.
 * A build begins again when its work is lost: some partition has no new copy left, none of its
 * stores has kept the snapshot, or the owner is lost between two batches of older orphans' marks.
 */
package winnow.collector.rebuild;
