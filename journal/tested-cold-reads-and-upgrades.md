# A trial of cold reads, upgrades and migration

An independent tester (a model) read the new mechanisms for races and losses, and then tried them. The machine was crowded, so no run says anything about speed.

| trial | outcome |
| --- | --- |
| `chaos` on a scratch build with tables nearly always cold, random misses, tiny caches, edit rows for narrow lists, and no wait before early erasure | 26,108 commits, with one wipe and one rollback of each role. No promise was broken |
| A sketch in place of every unmarked row that the judge only glances at | 400 seeds and the judge's stories were clean |
| 120,000 ids, mostly reclaimed by 0.2.0, then upgraded, reclaimed further, and restored in three shares with a store down | Every id kept its state. `upgrade` refused the running 0.2.0, and `--finish` refused two shares of three |
| 514 edits of three lists of 999,000, while a store was wiped and the index rebuilt | The new copy alone gave exact old snapshots and an exact undo. `restore --at` was exact too |
| A migration of 37,588 objects, with eight rounds of kills, two of them of every node | Every record and blob was equal, also after reclaiming |

It found [forgotten reclaimed ids](bugs/reclaimed-ids-forgotten.md), [a race in the audit](bugs/audit-read-marks-while-they-grew.md) and [two failures of upgrades](bugs/upgrade-met-a-failure.md).
The first two came from reading, and no run showed them.

Only read: rival witnesses, moved searches, leaving a slow store out of an import, and `backup --assist`. Not tried: edits on a full disk, kills while the version rises, and a count of elections.
