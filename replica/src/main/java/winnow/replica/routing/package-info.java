/**
 * Gets a request to the ledger's leader ({@link LedgerRoute}) or to a good copy of a partition
 * ({@link CopyRoute}), while nodes fail.
 */
package winnow.replica.routing;
