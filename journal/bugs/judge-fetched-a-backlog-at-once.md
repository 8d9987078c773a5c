# The judge fetched a whole backlog at once, and scanned a wide commit into memory

**Found by** an independent tester (a model), in 0.5.0, on real processes.
A job deleted 3,000 folders of 2,000 objects, one in each commit. Every collector ran out of heap in turn, and again after each restart, also with 4 GiB.
One commit with four million references did the same to a lone collector, if it followed a large detach or a restart.

**Cause.** Each folder was just small enough for a pass. A round asked for the next level of all the commits, and the pass weighed rows only once they had arrived. A new judge takes the whole backlog for its first pass, so each died like the last.
The scan for a pass's events kept every row that it had read, and could end only between two commits. After a large verdict or a restart it must read the row of every change.
[An earlier fix](batch-held-every-hubs-changes.md) had mended the first mistake for changes, and not for rows.

**Fix.**

- A row is charged when a task wants it, and so is the waiting task. The pass gives up its later half at that moment, before anything is asked for.
- Each request says what its reply may weigh. A copy leaves the rest unread, and the pass asks again if their commits are still in it. The rows that come with the events share an allowance too.
- A scan keeps only that many rows. It ends after 65,536 rows, and a commit that alone takes more is judged by itself, which holds only bitmaps.
- Before a pass takes half of its size, the copy saves that size among its rows (`PassSize`). A copy that starts and finds it takes half, until it has judged what was waiting then. 0.5.0 ignores the row.

| option | why not |
| --- | --- |
| A short first span for every new judge | The span is in time, and one second can hold any number of folders |
| Fetch a round in portions of a fixed count | Light rows would pay several round trips for a limit that only heavy ones need |
| Every new judge starts small and doubles | It comes back to the fatal size within a few passes |
| Save each pass's size before it begins | A save takes about a fifth of a second, and an ordinary pass a few milliseconds |

**Cost.** The first large pass after ten quiet seconds waits for one save. A collector that is stopped in a backlog for any other reason also halves its passes until it has caught up. Another copy that takes over does not know of the halving.

**Tests.** All four of `JudgeMemoryTest` failed before. With passes of 1,000 rows, one verdict read 12,737 rows of a backlog, and 61,440 of a wide commit.

## Larger backlogs

Single runs on four crowded cores, with collectors of 1,024 MiB that were frozen while the commits were made. No node died in either.

- 30,000 folders of 1,000 objects were all reclaimed 308 s after the first deletion, with a window of 60 s.
- Ten commits that each replace four lists of a million references were judged at one in about 100 s, and the run ended after three. [Wide commits are slow](wide-commits-cost-the-judge-more.md), and this fix bounds only their memory.
