/**
 * The replicated log, which orders everything. Every {@link LedgerMember} replays it into the
 * classes of {@code state}; the one that leads also runs those of {@code leader}, which decide what
 * is appended. {@link Consensus} is all that they know of Raft.
 */
package winnow.ledger;

import winnow.runtime.Consensus;
