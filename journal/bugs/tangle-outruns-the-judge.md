# A tangled load can outrun the judge, above all after a rebuild

**Found by** our own benchmarks, where eight busy cores could not follow 4,000 tangled commits a second, and by an independent tester (a model), whose five rebuilds took the lag [to 491 s](../promise-check-of-0.3.0.md#findings).

**What we measured.** A rebuild gives the judge a whole window to judge again. We rebuilt under 2,000 commits a second, on four crowded cores, once for each load.

| load | seconds of the backlog that are judged in a second |
| --- | --- |
| editorial, with the load over | about 7 |
| a tangle, with the load over and all of its orphans due | about 1.5 |
| a tangle, with nothing due | about 3 |

So plain small detaches were not slow. The tester's own load was not run again.

**One cause is fixed.** A rehearsal knows nothing of the batch's earlier commits. When one orphan was linked from another that had just been cut off, it linked the whole tangled trash again, and called the commit large.
That ended the batch, for a commit that did nothing. Only the real pass now calls a commit large. For one whose rehearsal failed, it may read a sixteenth of a share more.
A saved backlog of about 120,000 commits went from 15 large commits to none, and from 22 to 19 s. `BacklogCostTest.aCommitThatOnlySeemsLargeStaysInItsBatch` fails without it.

**The wrong guess** was that this was most of the time.

## Still open

Half of those 19 s is the real pass, in 12,560 rounds that nothing shares. Where commits depend on each other, their rehearsals fetch the wrong rows. Two thirds of those rounds were in the first two batches,
which were so long that their rehearsals ended early. `BacklogCostTest.commitsThatDependOnEachOtherShareTheirRoundTripsToo` is expected to fail.

| option | built | verdict |
| --- | --- | --- |
| Rehearse again from what the real pass has decided, whenever it has waited often | no | The likeliest fix. It multiplies the judge's serial processor time, which is the other limit |
| Keep rows from one batch to the next | no | Each row comes with its batch's changes, and sweeps change ranks in between |
| Begin the real pass while the deepest rehearsals still run | no | It helps only where those are wrong |

The judge is serial, so some rate of tangled commits will always outrun it. It then reports its lag.
