/**
 * What stores and collectors have in common: each is a {@link ReplicaKind}, whose {@link
 * PartitionState} applies the log to one {@link Replica}. Read those three first. {@link
 * Membership} and {@link Cluster} are how any node finds the others.
 */
package winnow.replica;
