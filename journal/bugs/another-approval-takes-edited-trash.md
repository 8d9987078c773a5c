# After an edit of the trash and a rebuild, another approval took a question's orphans

- **Found by** the simulator. An independent tester (a model) saw that the oracle excused it with no failing test.
- **How it showed.** A detach awaited approval, a later commit dropped an object from inside it, and the index was rebuilt. The object was counted for another question, and went with that approval.
- **Cause.** The ledger kept only a question's tops and its count. The object hung from none of those tops, and the edit was older than the build's base.
- **Fix.** [The ledger keeps what each commit orphaned](../marks-in-the-ledger.md), and a build gives old garbage those marks again. That entry has the options and the costs.
  A question from before cluster version 5 has no such record. If it lacks orphans, the garbage of no known commit needs its approval too.
- **Tests.** `RebuiltQuestionStories.whatHasLeftTheTopsWaitsForTheApprovalOfItsOwnDetach`, which runs at both versions, and `LastingQuestionStoriesTest.soDoesWhatHasLeftItsTops`. Both failed before.
  The oracle's `Protections` has lost its excuse, so an object of a standing question may go only with that question's own approval.

## History 439 was this bug

It was not known whether the product or the oracle was wrong in history 439 of `ProtectionHistoriesTest`. The oracle was right.
A commit detached ten objects under a limit of three. After edits of the trash, a rebuild gave one of them to its made-up commit, and the operator approved that. The history is kept as a test.
