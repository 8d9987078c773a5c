/**
 * A partition's data on disk. Each generation is a folder, with marks that say how far it has got.
 */
package winnow.replica.partition.generation;
