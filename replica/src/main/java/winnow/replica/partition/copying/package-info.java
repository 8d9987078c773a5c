/** Both ends of copying a partition's rows from a peer, whole or to catch up. */
package winnow.replica.partition.copying;
