/** Reads objects from the stores of several partitions, as one snapshot. */
package winnow.gateway.read;
