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

## Commits that depend on each other

Half of those 19 s was the real pass, in 12,560 rounds that nothing shared. Where commits depend on each other, their rehearsals fetch the wrong rows. Two thirds of those rounds were in the first two batches,
which were so long that their rehearsals ended early.

**Fix.** After every eight round trips of the real pass, the next 256 commits are rehearsed again. Each sees what the real pass has decided, and what the commits in between changed when they were last rehearsed.
The real pass sees none of those guesses, so a wrong one can only waste reads or send a commit to be judged by itself. The new rehearsals have the memory of 2,048 rows, which also bounds their time.

**Tests.** `BacklogCostTest.commitsThatDependOnEachOtherShareTheirRoundTripsToo` failed before, and passes with its bound unchanged. In `aTangleThatIsRehearsedAgainIsJudgedExactly`, the oracle checks the verdicts.

**What we counted.** One backlog of 20,000 commits of `RandomTangle`, with a size of 20,000, in the simulator. Work is in the units of `SearchMemory`, for the rehearsals and the real pass together.

| round trips before it rehearses again | commits | their memory, in rows | rounds | work, in thousands |
| --- | --- | --- | --- | --- |
| never, as before | | | 621 | 460 |
| 8 | 256 | 1,024 | 380 | 588 |
| **8** | **256** | **2,048** | **348** | **620** |
| 4 | 256 | 2,048 | 312 | 699 |
| 8 | 256 | a quarter of the batch's room | 290 | 738 |
| 8 | 1,024 | the same | 200 | 1,085 |
| 4 | 512 | the same | 169 | 883 |

**Cost.** It saves 44% of the rounds for 35% more serial work. A batch whose real pass seldom waits pays only for keeping the guesses.

| option | built | verdict |
| --- | --- | --- |
| Rehearse again from the real pass's decisions alone | no | This was the plan. It cannot pass the test, where each pair of commits depends on nothing that is decided |
| Keep rows from one batch to the next | no | Each row comes with its batch's changes, and sweeps change ranks in between |
| Begin the real pass while the deepest rehearsals still run | no | It helps only where those are wrong |

## Why the fix stays

We counted two more backlogs of `RandomTangle`, once each, with the small batches of `BacklogCostTest`. A third, of 20,000 commits, was cut off and gave no figures. We did not count the serial work again.

| size | commits | rounds without the new rehearsals | with them | index rows read without | with |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 2,000 | 45 | 33 | 5,040 | 5,049 |
| 5,000 | 5,000 | 257 | 257 | 25,067 | 26,109 |

So on three backlogs it saved 44%, 27% and none of the rounds. It stays because unshared rounds were half of the real backlog's time. We did not trace why one backlog gained nothing.

## Still open

`BacklogCostTest.theCommitsOfALargerTangleShareTheirRoundTripsAsWell` is that backlog, and is expected to fail. It wants under 100 rounds, which is about the smaller tangle's rate.

The fix has not been timed on a backlog, nor run under the tester's load. Where round trips are very short, the added work may cancel the gain.

A steady load showed no gain. We ran `bench tangle --rate 4000 --warm-up 10s --duration 35s --no-audit` on 12 idle cores, before and after the fix in turn. The first run before it was cut off at 110 s, and gave no figures.

| in the last quarter | before | after |
| --- | --- | --- |
| The highest reclaim lag, in seconds | 1.3, 1.1 | 1.5, 1.3, 1.6 |
| The collectors' CPU for a commit, in µs | 711, 604 | 763, 644, 657 |

The judge is serial, so some rate of tangled commits will always outrun it. It then reports its lag.
