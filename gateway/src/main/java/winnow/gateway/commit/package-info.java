/** Validates a transaction against the stores, and takes it to the ledger. */
package winnow.gateway.commit;
