/** Makes the cluster's status from what the leader has heard. */
package winnow.ledger.leader.status;
