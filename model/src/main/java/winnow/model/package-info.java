/**
 * The words that every role shares: ids and how they map to partitions ({@link Ids}), sets of them
 * ({@link IdSet}), and the cluster's shape ({@link Topology}). A TID is a position in the log; a
 * commit's TID is also the version of what it wrote.
 */
package winnow.model;
