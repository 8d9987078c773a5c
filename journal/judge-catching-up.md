# A judge that is far behind

**The problem.** Nobody had timed the judge on a backlog. A rebuild gives it one: the whole window. After two minutes of the editorial load (about 300,000 commits on 200,000 objects), it judged
**about 100 commits a second**. At 4,000 a second it would never have caught up, after a rebuild, an upgrade or a long stop of the collectors. Every test had a backlog of one or two batches.

## Causes

1. **A batch was read as of the newest commit,** so that it could see pastes. Each row came with all its changes up to there. Those alone outweighed what a batch may hold, so it ended after its first commit, and the next read them all again.
2. **Each partition listed until it had enough.** The one that creates objects ended the batch after 1,024 commits, while the others had read much further for nothing.
3. **A row's past is its present with the later changes undone.** For a busy folder that is the whole backlog, in every batch, so the cost is quadratic.

## Options

| option | built | result |
| --- | --- | --- |
| Stop the index from running far ahead of the judge | no | Verdicts arrive at the log's end, behind the commits that it would not have applied |
| Keep a row's references in every sixteenth change | no | Does nothing for wide rows, which are the busy ones |
| A second key for each change, by object | no | Reads faster, and is still quadratic. It also doubles the writes |
| Only double or cut the span by what the last batch covered (`BatchSpan`, in `3b53f7cd`) | yes | Found separately, under overload. A batch that overshoots still ends after one commit. `BatchSpan` replaced it; they were not timed against each other |
| List a batch again as of its own end, and learn the span that fits (`BatchSpan`) | yes | Ends causes 1 and 2 |
| Keep the sum of a busy object's later changes, and move it along with the judge (`LaterChanges`) | yes | Ends cause 3, while the busy objects fit 4 MiB a partition |

## Figures

The same saved cluster, on a crowded machine, one run each. The two changes were timed only together; the tests count each by itself.

| | before | after |
| --- | --- | --- |
| seconds of the log judged in a second, at about 2,400 commits each | 0.05 | 11, and 13 to 16 once compiled |
| so, commits a second | about 110 | about 27,000, and 31,000 to 38,000 |
| the judge's own fibers, for each commit, from a cold start | | 14 µs |
| rounds of reads for 12,000 moves (`BacklogCostTest`) | 7,259 | 143 |
| dates read for each of 20,000 changes in 100 batches (`LaterChangesTest`) | 50, by arithmetic | under 3 |

The audit was clean afterwards. The judge's fibers were 38% of its node's CPU, and that node's one loop also answered a third of the reads and applied every verdict.
So the serial part would fill a core at about 70,000 commits a second. That is an estimate: no live load has been that high.

## What it costs, and what is left

- In a backlog, a small cut whose paste lies beyond its batch is marked and then unmarked. A large one still looks for its paste, however far.
- Beyond about 10,000 busy objects in a partition, some sums are made again for each batch. An hour's backlog has not been run.

That limit later stopped a fleet run, and [epochs and entries](epochs-and-entries.md) replaced the sums.

## On 64 machines

After a detach of 50 million, the judge went at 1.0 to 1.3 times the commit rate, against a target of 5. A round took 0.7 s, and a pass of seven rounds covered 6 s of commits. The judge's collector used 0.4 of a core, so it mostly waited.
Every round needs the slowest machine, and most need the hot partition. There the overtakers' reads of hubs were 27% of the samples.

| change | what it gains by itself |
| --- | --- |
| An object that is linked only to its support is a **leaf**. A partition names those in a set, and the pass counts them with the support. An object with one referrer falls without a search | The pass's samples: 5,630 to 2,585 for 4.5 million objects in trees, and 1,331 to 671 for about 185,000 editorial commits. One run each, and the first of each had busier cores |
| After a large verdict, only members of large detaches need a look at their rows. Before, every change in the backlog did | Not timed alone. With the others, 4.2 rows a commit where there were 4.9 |
| With many partitions a pass aims at 1.6 times its size, gets there in two steps, and keeps that span. It is still halved at 2 | A pass covers 14 to 16 s of 4,000 commits a second, from 10 s with leaves alone |
| The scan of a hub's changes tests each id in a tight loop | Not timed |

On one machine, a patch held the judge for 45 s of the editorial load behind a detach, with 256 partitions and six collectors. Then the load was stopped. These are three alternating runs of about 200,000 commits, on five cores at a load average of over 100.

| | before | after |
| --- | --- | --- |
| passes | 10, 10, 11 | 6, 6, 7 |
| rounds | 65, 73, 79 | 44, 41, 49 |
| index rows for a commit | 4.6, 5.3, 4.9 | 4.9, 3.9, 4.2 |
| CPU of the judge's collector for a commit, µs | 47, 58, 49 | 48, 44, 53 |
| commits a second | 18,300, 12,100, 12,400 | 14,900, 15,000, 14,000 |

**So the rounds fell by two fifths, and CPU and time showed no clear gain here.** In the last pair the pass's samples fell by only 17%. That collector also applied the verdicts to 128 copies, where one of 64 machines has 12.

**The target is probably still missed.** At 0.7 s a round, a pass of 15 s gives about three times the commit rate. That is arithmetic. A pass that takes over a second now logs where its time went.
The bottleneck is seven or eight rounds in turn, then the verdict, and then the hot partition's applying of it. Two cures were not built:

- Begin the next pass before the last verdict is applied. Its rows' marks and supports are as of that verdict, so the judge would have to lay its own over them.
- Contract a whole document in its partition. Parts that show a shared asset can be that asset's support, so they would need their rows back in mid-pass.
