/**
 * The leader's part in reclaiming: open sweeps, pauses, approvals, and whether the index can be
 * trusted.
 */
package winnow.ledger.leader.reclaim;
