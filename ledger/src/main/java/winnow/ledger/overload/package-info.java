/**
 * Slows commits while they come steadily faster than their garbage can be collected.
 *
 * <p>A stage's front is the time at which its oldest ordinary work arrived. The stage is overloaded
 * once its front has lost as much as its patience against the clock, while commits write faster
 * than it gets through them. Long searches, pauses, holds, rebuilds and nodes that are down do not
 * count. The limit is in the log, so a new leader goes on with it.
 */
package winnow.ledger.overload;
