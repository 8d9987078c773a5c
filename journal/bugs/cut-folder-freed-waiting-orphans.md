# Orphans left their question by passing through a folder that was cut

- **Found by** an independent tester (a model), on real processes. Release 0.3.0 has it too.
- **How it showed.** A detach of 41 objects awaited approval. A folder was cut, the documents were moved into it and deleted there, five at a time, and the folder was pasted. If the judge saw all that at once, 40 went unapproved.
- **Cause.** The judge pinned the folder, so it counted as reachable. The links revived the orphans, and each delete was a small detach. The oracle excused exactly this.
- **Fix.** While a question is unapproved, `Moves` rejects a pin whose verdict revives anything, or that outlasts its verdict. It also rejects one that follows a commit past the limit in the same verdict.
  Pinning nothing while a question stands was rejected, since every large move would then be walked twice.
- **What it costs.** During a question, a move that shares its batch with a relink is judged as a detach and a relink.
- **Test.** `RebuiltQuestionStories.whatPassesThroughAFolderThatIsCutGoesOnWaiting`, which failed before. `Protections` has lost its excuse.

## What is left

A second independent tester (a model) then showed three more cases on real processes. In each, 40 objects went unapproved under a limit of 10.

| case | fault needed | cause, by reading |
| --- | --- | --- |
| The cut itself is past the limit. Documents are dropped from the folder five at a time, and it is linked again | None, for a folder of 60,000 | The pin makes the cut orphan nothing. `Moves.distorts` looks at each commit inside, and not at their sum |
| The first history, with the limit set after the paste | The same | `mayReviveWhatWaits` knows only the limit of that moment |
| A large detach is first asked about inside the move | A frozen collector | The batch ends before that detach, with a pin that cannot be taken back |

The tester suggests rejecting every pin under which something is revived, whatever the limit is. That would not cover the first case.
`LimitInAMoveStoriesTest.andAlsoIfTheJudgeSeesAllThatAtOnce` shows the first, and is expected to fail. The other two have no test. The oracle takes sizes from the judge's own marks, so it cannot see the first two.

A live subtree that is moved into the cut folder, and deleted there in pieces, counts as those small deletes. It would without the cut too.

## A fix that was taken back

In `2d633874` a pin stands only if its own verdict reaches the paste, and nothing is orphaned in between. All three cases then passed, in stories and on real processes. Under load a cut folder would be walked twice, which was not timed.
That commit removed four mutants. The whole suite then failed on two more that survived, `pin_ends_later` and `tops_by_their_rows`, and on nothing else.
The fix was reverted, since no time was left to give those checks new stories. A judge of 0.3.0 can still leave such pins during an upgrade, so they are needed.
