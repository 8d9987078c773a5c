/** The permanent record of the ids that a partition has reclaimed. */
package winnow.replica.partition.reclaimed;
