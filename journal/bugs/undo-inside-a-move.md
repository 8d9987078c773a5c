# An undo between a cut and its paste

**How we knew.** About one seed in some thousands refused an undo that the oracle expected a pause to keep, such as 42230 of `43b378f0` with many rebuilds.
The commit dropped an object that still hung from a pinned folder, so the judge found no orphan.

**There the oracle was wrong.** A pause keeps a commit's versions for the sake of its waiting orphans, and this one has none.
Keeping every commit under a pin was rejected: where editors cut and paste all the time, a pause would keep what nearly every move replaced.
The oracle now excuses a commit only if its first verdict gives it no orphans, a pin holds at it, and it is not itself a cut.

**The product was wrong next door.** A rebuild judges the window again, and sees pastes that the first judge did not. An orphan can so pass to a commit that the ledger had noted as harmless.
`preview` then names a commit whose undo is refused, in the middle of a pause (`aPauseKeepsBothCommitsIfARebuildGivesAnOrphanToAnother`).
My first fix let the new verdicts replace the old. That would lose the commit that `preview` had named before the rebuild. So no commit that is judged twice counts as harmless, and a pause keeps one window's moves for each rebuild.

**The excuse was taken out again.** The promise is about every detach, and this commit did cut an object off from the root. `VerdictHistory` now clears no commit between a cut and its paste.
A pause therefore also keeps what other moves replaced in that time. `LastingQuestionStoriesTest.aPauseKeepsADetachThatAMoveHides` fails with the old rule, which is the mutant `moves_clear_nothing`.
The rows have the same form, and a member of 0.3.0 that leads merely keeps less, so the change does not wait for the cluster version.

## The other failures among those 14,000 seeds

| seeds | what the oracle had wrong |
| --- | --- |
| 33172, 42597 | An undo of links left out a parent that had its link when it was read, and lost it just before the undo committed. The undo must not take back that later drop |
| 33441, 31889, 47080 | It noted what waits for approval after it had forgotten the verdicts, so it knew neither the sizes nor the questions of an earlier build's old garbage |
| 30561 | A commit of 2 objects passed under the default limit. The limit became 40% while the index was being built, and the commit's window ended before the last attempt. Old garbage counts as its own size, here 2 of 10, as the manual says |

The last is a real limit: a lower limit cannot be held against a size that a rebuild has forgotten. The ledger would have to keep sizes, or ask about all old garbage after any change of the limit.

One of 2,500 later seeds said that no candidate led to an orphan. The index had queued another suspect twice, under a mark newer than its last use, and the oracle only once.
With three entries a tick, the oracle's queue so ran one entry ahead. The orphan went a tick later.

## Since then

Moves [no longer get pins](cut-folder-freed-waiting-orphans.md#the-fix-a-cut-is-a-detach), so this cannot arise, and the judge's part of the fix is gone.
