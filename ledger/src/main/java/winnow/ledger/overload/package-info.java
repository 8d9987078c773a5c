/** Slows commits while they come steadily faster than their garbage can be collected. */
package winnow.ledger.overload;
