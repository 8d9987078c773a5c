/**
 * Answers applications, and holds nothing that matters. {@link Database} is the interface. A commit
 * goes from {@link Commits} through {@link Validation} to the ledger's leader; a read goes through
 * {@link SnapshotReads} to the {@link ObjectCache} or the stores.
 */
package winnow.gateway;

import winnow.gateway.commit.Commits;
import winnow.gateway.commit.Validation;
import winnow.gateway.read.SnapshotReads;
