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
