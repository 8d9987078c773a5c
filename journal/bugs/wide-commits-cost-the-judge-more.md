# A backlog of very wide commits costs more than in 0.4.0

**Found by** an independent tester (a model), with the script of [an earlier bug](wide-rows-time-out.md). 32 commits each write 8 lists of the same 150,000 files, 38 million references in all. Then the lists and an unrelated note are dropped. The script allows 90 s.

One run each, begun together on the same six crowded cores:

| | 0.4.0 | now |
| --- | --- | --- |
| CPU of a collector until the commits were analysed | 34 to 36 s | 101 to 106 s |
| The same, until the orphans had gone | 42 to 50 s | 189 to 211 s |
| The orphans went after their window by | 30 s | 129 s |

**Cause.** Each such commit fills an epoch, so the later ones get [entries](../epochs-and-entries.md). In a profile of a collector, nearly all of its lane's samples were in `Entries.apply`.
Each file of each commit costs a seek and the rewriting of a chunk, once when it is entered and once when it is retired. Every copy does that work, and later orphans wait for the judge.

**Open.** No fix was built, and there is no test. Retiring several commits at once, or keeping one scan open across a step, might help.
