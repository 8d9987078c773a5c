# A backlog of very wide commits costs more than in 0.4.0

**Found by** an independent tester (a model), with the script of [an earlier bug](wide-rows-time-out.md). 32 commits each write 8 lists of the same 150,000 files, 38 million references in all. Then the lists and an unrelated note are dropped. The script allows 90 s.

One run each, begun together on the same six crowded cores:

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| CPU of a collector until the commits were analysed | 34 to 36 s | 101 to 106 s |
| The same, until the orphans had gone | 42 to 50 s | 189 to 211 s |
| The orphans went after their window by | 30 s | 129 s |

**Cause.** Each such commit fills an epoch, so the later ones get [entries](../epochs-and-entries.md). In a profile of a collector, nearly all of its lane's samples were in `Entries.apply`.
Each file of each commit costs a seek and the rewriting of a chunk, once when it is entered and once when it is retired. Every copy does that work, and later orphans wait for the judge.

**Fix.** An epoch now takes up to 64 large commits, which stay in their pages. The same load enters no page. A collector uses 36 to 38 s of CPU, where 0.4.0 uses 33 to 39 s and the old code 173 to 178 s, and the orphans go after 9 to 11 s.
[The decision](../large-commits-in-an-epoch.md) has the options, the wrong guesses, and the cost: random reads of rows that many large commits have changed are slower.

**Tests.** In `PastTest`, `aBacklogOfWideCommitsCostsNoWriteBeyondTheirPages` counted 44,703 writes before and 672 now, and `beyondTheEpochTheyAreEnteredWithoutASeekForEachObject` 1,002 seeks before.
