# A forced recovery relied on a store that had missed an import

- **Found by** reading the code, during [an earlier fix](recovery-trusted-a-damaged-store.md).
- **How it showed.** The survey counted an empty store as able to go on, although the kept log held a finished import. That store stops at the import's end, and the stores that have the objects are given up. We had thought that this needed an import which the kept member had not applied. It only needed a log that had not been cut yet.
- **Cause.** The survey asked only whether the log reached back to the store.
- **Fix.** A finished import leaves its first TID in the topology's `ambiguousBelow`. The survey treats that as a cut, whether the member has applied it or not. No message changed.
- **Cost.** A restored ledger sets that field too, so a store that has been away since before such a restore is not relied on either.
- **Limit.** A member that runs 0.3.0 does not report an import that it has yet to apply.
- **Test.** Both cases of `UnappliedCutTest.norIsAStoreThatWasAwayForAWholeImport` failed before.
