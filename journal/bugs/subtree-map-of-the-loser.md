# Three faults of the check that links a subtree once

**Found by** an independent tester (a model), in the [fix for a second copy](restore-subtree-linked-twice.md).

| how it showed | cause | fix |
| --- | --- | --- |
| Of two runs at once with one `--map`, the one that linked exited 0 with the other's map, whose ids were then reclaimed | Both wrote `FILE.partial` | Each run writes `FILE.TOP.partial`. A later run renames the one whose top the parent has. A lock would not cover a killed run's late commit |
| By reading: a parent with a million children would refuse about 6% of runs | The mark has 24 bits | The 16 ids on each side of a copy's top are never used, and the check reads them. Each further bit of the mark would double the calls for ids |
| Under a parent that is rewritten back to back, 3 of 8 runs ended with a bare conflict, and lost their copy | The command's read and commit must both fit between two saves. `relink` does both in the gateway | **Only eased.** The command names the new top and holds it for 10 minutes, for a `relink` |

To fall back on `relink` unasked would let two runs link two copies. The whole fix is for the gateway's relink to check the mark; that changes the API, and was not tried.

**Cost.** A run that links nothing leaves its draft. A child with no used id near it still passes for a copy once in 17 million times.

**Tests.** `ContinuousBackupTest`: `aRunLeavesTheDraftOfAnotherRunsMapAlone` and `aChildThatHasTheMarkByChanceIsNotTakenForACopy`. The busy parent is a race, and has no test.
