# Saves on a full disk used up the reserve, and stopped every store

**Found by** an independent tester (a model).

**How it showed.** On full disks, 26 saves of a 2 MB document, each with one more reference, were taken. All three disks reached zero,
and the stores could not start again.

**Cause.** A commit that looked like a re-link passed whatever its size, and so did one that dropped a reference. The versions that
they replace stay for a window.

**Fix.** `DiskRoom` charges every commit against the free space that each store and member reports, less all that was admitted since
that node's durable position. A commit must leave a half, a quarter or an eighth of the reserve, as it grows, links or does neither,
and may take only half of what is above that.

| option | why not |
| --- | --- |
| A second threshold alone | Heartbeats trail commits, by up to 15 s of writes |
| A budget for each window | A new leader would not know what was spent, and a hold makes the window endless |
| Stop the window's clock while re-links are refused | Nothing would be freed, so the disk would stay full |

**Cost.** Each node is charged for all commits, also those of other partitions, until it reports them durable. A long flood of small
saves that add a reference cannot be told from re-links, and used up their part while the window ran on. So `winnow relink`, known by its request id,
may go down to a sixteenth. An application's own re-link can still be refused.

**Test.** `SpaceStoriesTest.savesThatAddOrDropAReferenceCannotUseUpTheReserve` and `aFloodOfSmallSavesLeavesRoomForAnOperatorsRelink`.
