/**
 * The reference graph in both directions, a {@link Row} for each object, and the {@link
 * CandidateQueue} of possible orphans. Start at {@link Index}.
 *
 * <p>Every unreachable object can be reached from a queued candidate or from an unreleased
 * reference, and the audit checks that. A {@code Cursor} record says how far the due candidates are
 * settled, and the work after it is done again after a crash.
 *
 * <p>Every object has a referrer of lower rank, or is queued. A new object's rank is its commit's
 * TID, and then its depth in that commit. The judge keeps this rule among unmarked objects, and
 * sweeps keep it among marked ones. A wrong rank can only leak an orphan.
 */
package winnow.collector.index;
