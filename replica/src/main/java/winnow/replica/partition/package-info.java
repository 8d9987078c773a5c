/**
 * Keeps a copy of a partition alive on this node. The {@link ReplicaLifecycle} opens, replaces and
 * deletes it. While it runs as a {@link LocalReplica}, a {@link Follower} pulls the log, the {@link
 * Applier} applies that, and the {@link Saver} makes it durable.
 */
package winnow.replica.partition;
