# Three faults of the check that links a subtree once

**Found by** an independent tester (a model), in the [fix for a second copy](restore-subtree-linked-twice.md).

| how it showed | cause | fix |
| --- | --- | --- |
| Of two runs at once with one `--map`, the one that linked exited 0 with the other's map, whose ids were then reclaimed | Both wrote `FILE.partial` | Each run writes `FILE.TOP.partial`. A later run renames the one whose top the parent has. A lock would not cover a killed run's late commit |
| By reading: a parent with a million children would refuse about 6% of runs | The mark has 24 bits | The 16 ids on each side of a copy's top are never used, and the check reads them. Each further bit of the mark would double the calls for ids |
| Under a parent that is rewritten back to back, 3 of 8 runs ended with a bare conflict, and lost their copy | The command's read and commit must both fit between two saves. `relink` does both in the gateway | The command links with a `relink` that names the original, and the gateway checks the mark in the version that it replaces. The client repeats a `relink` until its timeout |

To fall back on a plain `relink` would let two runs link two copies. With the tester's script, 2 of 3 runs failed before the gateway checked the mark, and 0 of 8 after.
It is still a race, which the gateway runs 20 times a call. Against a Java writer that never reads between its saves, ten links took 0.3 to 2.9 s, on two busy cores.
Only an append that the ledger itself applies would always win. If the timeout does pass, the command names the new top and holds it for 10 minutes.

**Cost.** A run that links nothing leaves its draft. A child with no used id near it still passes for a copy once in 17 million times.

**Tests.** `SubtreeRestoreTest`: `aRunLeavesTheDraftOfAnotherRunsMapAlone` and `aChildThatHasTheMarkByChanceIsNotTakenForACopy`. `aSubtreeIsLinkedUnderAParentThatIsSavedBetweenAnyTwoCalls` has the busy parent, and `aSubtreeThatIsRestoredAgainWithoutAMapIsLinkedOnce` the gateway's check.
