/** Returns the space of the rows that a store or an index has removed from its table. */
package winnow.replica.compacting;
