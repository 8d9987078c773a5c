# After an edit of the trash and a rebuild, another approval took a question's orphans

- **Found by** the simulator. An independent tester (a model) saw that the oracle excused it with no failing test.
- **How it showed.** A detach awaited approval, a later commit dropped an object from inside it, and the index was rebuilt. The object was counted for another question, and went with that approval.
- **Cause.** The ledger kept only a question's tops and its count. The object hung from none of those tops, and the edit was older than the build's base.
- **Fix.** [The ledger keeps what each commit orphaned](../marks-in-the-ledger.md), and a build gives old garbage those marks again. That entry has the options and the costs.
- **Tests.** `RebuiltQuestionStories.whatHasLeftTheTopsWaitsForTheApprovalOfItsOwnDetach`, which runs at both versions, and `LastingQuestionStoriesTest.soDoesWhatHasLeftItsTops`. Both failed before.
  The oracle's `Protections` has lost its excuse, so an object of a standing question may go only with that question's own approval.

## History 439 was this bug

It was not known whether the product or the oracle was wrong in history 439 of `ProtectionHistoriesTest`. The oracle was right.
A commit detached ten objects under a limit of three. After edits of the trash, a rebuild gave one of them to its made-up commit, and the operator approved that. The history is kept as a test.

## Questions from before cluster version 5

The ledger has no record of their orphans. A build guessed them from tops and counts, and the leader made the approvals of guessed questions wait for each other. That left four ways to lose an orphan:

- A question that was asked inside a cut and paste lost to the cut what had left its tops.
- A question with no known tops was given nothing, and ended.
- A relink of only the top ended the question, which freed another approval. An independent tester (a model) showed this and the next on real processes.
- A leader of 0.3.0 deferred no approval.

**Cause.** A guess decided when a question ended, and what it kept.

**Fix.** One fact is certain: after a build, such a question's orphans have marks no later than its commit or the build's base. `InheritedQuestions` counts every orphan with such a mark as the question's.
None of them goes while it stands, and it ends only when none is left. The collectors apply the rule, and they are upgraded first, so it needs nothing of the leader. It does not matter who began the build.
The build's rules about counts and the leader's deferring are deleted. What hangs from a question's tops is still listed under its commit, but no protection rests on that.

| option | built | result |
| --- | --- | --- |
| Make every doubtful orphan a top | no | All old garbage would be in each ledger member's heap |
| Replace the questions by one about all old garbage | no | The detach loses its undo, and a question inside the window is not covered |
| Let the question lapse once its tops are back and the doubtful rest is within the limit | yes | The oracle wants whatever waited before a rebuild to go on waiting, and failed 6 of 1,000 histories. The oracle stayed as it was |

**What it costs.** Older orphans wait for the answer too, and the status says so. An undone detach that was due at the build still needs an approval while any of them is left.
A collector that runs 0.3.0 does not know the rule. An independent tester (a model) lost 30 orphans by going back to it. The leader ran 0.3.0 too, so no new program could have refused; the manual says to pause first. [That is still open](#going-back-to-030).

**Tests.** In `QuestionsInAnUpgradeStoriesTest`, `aQuestionThatWasAskedInsideAMoveKeepsWhatHasLeftItsTops` and `aQuestionWhoseTopsAreBackKeepsItsOwnCommit` were expected to fail, and `aRelinkOfOnlyTheTopFreesNoOtherApproval` is new.
`ProtectionHistoriesTest` now always runs histories that begin at version 4. Before the fix, 7 of the first 1,000 failed. With it, none of 2,500 did. The relink of only the top also passed on real processes, under a leader of 0.3.0.

At version 5, 2 of the first 1,200 histories failed, each for a real bug that is fixed: [a later share](share-counted-a-cut-folder.md), and a question that a higher limit had put aside. The next 2,000 passed.

## Going back to 0.3.0

This is open. The ledger has the approval of the build's made-up commit, and the index has marks of that commit. Once every node runs 0.3.0 again, only what the build left in the marks or the ledger can keep those orphans.

| option | built | result |
| --- | --- | --- |
| If one inherited question stands, mark all unknown garbage with its commit | yes | The tester's script passed. But unrelated orphans are then blamed on that commit, and its approval takes more than the count that it shows: 21 for 20, in `olderGarbageThatRefersIntoADetachDoesNotTakeItInLaterRebuilds`. Three of 22 stories failed. A mark has one commit, so it cannot cover two questions |
| Make the doubtful orphans tops of the question | no | Each second, the review of 0.3.0 withdraws every top that its marks do not give to that commit |
| The build pauses reclaiming | no | Nothing would be reclaimed after any such rebuild, whether or not anybody goes back |

`OlderReleasesTest.goingBackAfterARebuildKeepsWhatAwaitsApproval` runs the real program of 0.3.0, and is expected to fail.

## Since 0.4.0

[Cluster version 4 no longer runs](../dropping-cluster-version-4.md), and nobody can go back to 0.3.0. A pause that names the question has replaced `InheritedQuestions`. `OldQuestionStoriesTest` and `OlderReleasesTest.aClusterThatWasNeverFinalizedNeedsAStopAndKeepsWhatAwaitsApproval` have replaced the tests of the last two sections.
