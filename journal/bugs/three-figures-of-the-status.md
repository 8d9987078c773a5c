# Three figures of the status were wrong

| figure | how it showed | cause | fix |
| --- | --- | --- | --- |
| The note that windows have started again | A partial build dropped it while orphans still waited, and raised it after an import that had no orphans | It followed the last attempt's base, though a partial build keeps every window | The ledger carries the earlier restart through a partial build |
| The erasure lag after an import | 30.9 s after an import of 30 s | The empty root that an import replaces was kept for an undo, and dated from the import's start | That version is plain |
| Live bytes | 110,016 for 210,016, while reports came 0.9 s late | They are the stores' bytes less the trash, and the stores had freed what the collectors still counted | The leader says how much was reclaimed since the oldest of those reports, and that much is not taken off |

Live bytes now err upward for a few seconds after a reclaim. While there is trash, they are left out until a new leader has had two reports. Leaving them out after every reclaim would hide them for good under a steady load.

The oracle also took a partial build for one that gives windows back their true ends.

**Tests.** `WindowReplayStoriesTest.aPartialBuildLeavesTheNoteThatWindowsHaveStartedAgain`, two in `TransferStoriesTest`, and `LiveBytesStoriesTest`. Each failed first.

## Kept versions shared one date

An independent tester (a model) then saw an erasure lag of 335 s for a true one of about 180 s. A store saved only the date of its oldest kept version, so after a restart or a copy every later one had that date too.
It now saves its whole history of the floor every 10 s while it keeps versions, and a new copy takes each version's date from its peer. Dating a version by its TID would be too low after the time of day jumps back.
`HiddenErasureStoriesTest.keptVersionsKeepTheirOwnDatesThroughRestartsAndCopies` showed 448 s for 148 s before.
