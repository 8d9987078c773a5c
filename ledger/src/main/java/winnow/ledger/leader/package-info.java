/**
 * What the leader decides in one term. Nothing here outlives the term. {@link Leader} lists the
 * requests and the duties. A commit passes {@link Admission} and gets its TID from the {@link
 * Sequencer}; a sweep's steps pass {@link OpenSweeps}.
 */
package winnow.ledger.leader;

import winnow.ledger.leader.commit.Admission;
import winnow.ledger.leader.reclaim.OpenSweeps;
