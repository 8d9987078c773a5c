# A restored ledger took a commit that was validated in the lost history

**Found by.** An independent tester (a model).

**How it showed.** A commit that referred to an object of the lost history was repeated across the restore. It was acknowledged, and the reference dangled.

**Cause.** The new leader's memory of changes claimed to reach back to the restored log's end, so it trusted a validation from inside the gap.

**Fix.** That memory starts at the term's first record. A proposal and a sighting name the term in which they were made, and no other leader trusts them.

**Options and costs.** Moving the memory's start is not enough when TIDs repeat. A commit that is under way at an election is validated once more.

**Test.** `HistoryStoriesTest.aCommitThatWasValidatedInTheLostHistoryStoresNoDanglingReference`.
