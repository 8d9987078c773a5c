# A small orphan waited for the walk of a long live list

**Found by** an independent tester (a model). One commit dropped a folder, and a document that also hung from a list of 90,000. The folder went a minute late.

**Cause.** A thorough job takes its candidates one after another and condemns at the end. Due candidates also waited for an early job that had any of them.

**Fix.** Once a candidate's walk has taken a second, the others get a job of their own, and an early job keeps only that one from its due sweep. The long walk goes on, so no work is lost, as it would be if the job were stopped and split.
A thorough set also waited for the walk from a live object that it refers to. That walk is now given up after 256 round trips for a [sift](../sifts.md), which jumps along the list and lowers nothing.
And a job stops trying after three candidates that meet an older walk, so an orphan behind those waited for the whole walk. Every 64th attempt now tries them all, so it waits two to three minutes.
Trying all at every attempt would cost a climb for each candidate of a large dead set, every few seconds. Splitting the job would fill the partition's list of jobs.

Candidates that are counted for the sweep limit [needed another fix](count-walked-a-live-list.md), since the count needs them all.

**Tests.** `ProgressTest.aSmallOrphanDoesNotWaitForTheWalkOfALiveList`, `aSmallSetDoesNotWaitForTheWalkFromALiveObjectThatItHolds` and `aSmallOrphanDoesNotWaitBehindCandidatesThatWaitForAWalk`.
