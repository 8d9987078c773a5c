/**
 * How the leader admits commits and prepared transactions: conflicts, locks, and the room that they
 * need.
 */
package winnow.ledger.leader.commit;
