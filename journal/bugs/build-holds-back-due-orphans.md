# Open: orphans that fall due wait for the whole build

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Every index copy stops at a build's marker, and the ledger refuses sweeps until the new index has passed its audit.
- **Test.** `ReclaimingGoesOnStoriesTest.anOrphanGoesWithinTenMinutesThoughABuildTakesLonger` is expected to fail.

## With no sound index, there is no safe way

That covers the builds after an import or a restore, after the loss of a partition, and after a fault is found.

To reclaim X, one must know that no live object refers to it. Apart from the index, a reference is recorded only in the object that holds it. Suppose that some method reclaims X without having read the live object Y.
Take a second database that differs only in that Y has referred to X since before the oldest record of the log. The method sees the same in both, so in the second it deletes a reachable object.
So every live object must be read first, and that reading is what takes a build so long.

The partitions that survive a loss are [kept, which shortens the build](../partial-builds.md), but cannot reclaim meanwhile. A reference from a lost partition to X is still known, but not whether its holder is alive, and no orphan inside the lost partition can be judged. The sweep limit also needs each commit's whole count.
Only objects that were created during the build have all their referrers in the log. Reclaiming just those would need a second collector, and would leave every older orphan waiting.

## After an operator's order, a way exists, and we did not build it

`winnow rebuild` replaces an index in which no fault has been found. If that index is sound, it could go on reclaiming. These options were worked through on paper only.

| option | why not |
| --- | --- |
| The old copies go on beside the new | The new copies start from a snapshot, and would meet sweeps of objects that their judge has not marked, with ranks and marks of another index. Each collector would run two generations, and the ledger two judges |
| One new copy of each partition follows the old judge | [It would take all but its rows from the old index](../partial-builds.md#an-operators-rebuild-still-stops-reclaiming) |
| Reclaim what is due, and only then begin | It would pass the test. Whatever falls due a second later would still wait |
| Audit first, and build only if that finds a fault | That is `winnow audit`, during which reclaiming does go on |

No step of the manual asks for `winnow rebuild`. The reason to order one is a doubt about the index, and deleting by a doubted index cannot be undone. So the order stops reclaiming, and the status reports the lag.
