# After an edit of the trash and a rebuild, another approval took a question's orphans

- **Found by** the simulator. An independent tester (a model) saw that the oracle excused it with no failing test.
- **How it showed.** A detach awaited approval, a later commit dropped an object from inside it, and the index was rebuilt. The object was counted for another question, and went with that approval.
- **Cause.** The ledger kept only a question's tops and its count. The object hung from none of those tops, and the edit was older than the build's base.
- **Fix.** [The ledger keeps what each commit orphaned](../marks-in-the-ledger.md), and a build gives old garbage those marks again. That entry has the options and the costs.
  A build before the upgrade is finalized has no such record, so the approvals of its questions wait for each other. `QuestionsInAnUpgradeStoriesTest` has those cases, which failed before.
- **Tests.** `RebuiltQuestionStories.whatHasLeftTheTopsWaitsForTheApprovalOfItsOwnDetach`, which runs at both versions, and `LastingQuestionStoriesTest.soDoesWhatHasLeftItsTops`. Both failed before.
  The oracle's `Protections` has lost its excuse, so an object of a standing question may go only with that question's own approval.

## History 439 was this bug

It was not known whether the product or the oracle was wrong in history 439 of `ProtectionHistoriesTest`. The oracle was right.
A commit detached ten objects under a limit of three. After edits of the trash, a rebuild gave one of them to its made-up commit, and the operator approved that. The history is kept as a test.

## Open

Below cluster version 5, a detach inside a cut and paste can be asked about under a lowered limit. A replay gives its orphans to the cut, and only its known tops protect them. What has left those can go unasked, or with the cut's approval.
`QuestionsInAnUpgradeStoriesTest.aQuestionThatWasAskedInsideAMoveKeepsWhatHasLeftItsTops` is expected to fail.

A build that has to guess also finds nothing for a question with no known tops, because they are back or not yet logged. That question ends, and its orphans wait for the approval of the made-up commit instead.
`aQuestionWhoseTopsAreBackKeepsItsOwnCommit` is expected to fail.

Of 1,000 histories that begin at version 4 and are finalized halfway, 7 fail. Five were traced: one is the first case, and four are the second. Histories 826 and 983 were not traced.
At version 5, 2 of the first 1,200 failed, each for a real bug that is fixed: [a later share](share-counted-a-cut-folder.md), and a question that a higher limit had put aside. The next 2,000 passed.

An independent tester (a model) showed two more ways on real processes, both after a rebuild before finalizing. A relink of only the top ends the guessed question, which frees a deferred approval of the rest. Under a leader of 0.3.0 no approval is deferred. Each time 60 orphans went unapproved. Neither has a test of its own.
