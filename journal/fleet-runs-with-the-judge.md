# The judge on 64 machines, and 200 million objects on 1,000 nodes

## The questions

One machine cannot answer these: it holds 30 nodes at most, its nodes are equally fast, and its network costs nothing.

1. **64 one-core machines.** One judge now walks for the whole cluster, and each of its steps crosses a network. Does it keep up with 4,000 commits/s, and how soon is
   a 50M burst among 200M ready? Do parked releases and pacing by harm bring the space back sooner than the 263 s that the purge took?
2. **1,000 nodes.** Does the bootstrap end, which it did not on 749 machines? Do the hub, the race and a burst with kills pass their check, and does a rack that is cut off come back?
   Does the ledger's CPU for a commit stay within 1.5 times that of the first run?

## 64 machines: a run that did not reach its burst

64 one-core machines with 256 partitions, 3 ledger members with 8 cores, 3 gateways with 4, 4 relays with 2, and a client. The window was 180 s.
The import took 250 s and its bootstrap 384 s. The editorial load had a p50 of 24 ms and a p99 of 55, and the hub 1.19 times that. Then things broke, and we kept the cluster
to try repairs on its collectors, by replacing their jar. It is 75 machines for 42 minutes, and gave no figure for a burst.

| what we saw | cause | now |
| --- | --- | --- |
| The bootstrap's mark began again ten times | Every id that crosses partitions went through the coordinator, which was then too busy to report. Its deputy took over, and each one's mark wiped the other's at the stores. A failed mark's other partitions also went on | A store keeps the mark of the later coordinator. One failure ends a whole mark. Large shares go from store to store |
| No commits for 90 s in the race | The benchmark's fault: with a long window, all the library's documents were waiting to be linked again | The hub and the race have a window of 30 s |
| The judge managed about 2,000 commits/s, so commits were slowed to a tenth | Each of its rounds waited for the slowest of 64 machines, one of which was saturated. Hubs' dates were undone in every batch | Laggards are asked at a second copy. Sketches, below |
| After its collector restarted, the judge never gave another verdict | Its first batch had no bound but each partition's own, so it listed 256,000 events. A call timed out, and it began in the same way again | The stride outlives a failure, halves after one, and starts short on many partitions |
| With that mended, every batch still timed out | See below | |
| At the judge's first verdicts after that, commits stopped for 90 s, with four elections | The judge was behind its window, so stores kept versions for undo. At each verdict, and each reclaim, all 768 copies asked the leader again about all of those | A store asks once about each version |
| 17 of 21 explanations were `UNDECIDED` | They gave up on a verdict after 0.5 s, and did not look again after their walk | They look again |

**Undoing a hub's dates.** The judge reads a row as it was at its batch, by undoing all later changes. A shared asset had hundreds of thousands in a backlog of 3M commits.
Three guesses followed each other, and each was tried on the cluster:

1. The kept sum of those changes was thrown away if over one step's worth of new ones had come since its last use. That was true, and is mended, but changed nothing here.
2. The assets share a block of ids, so one partition needed more than its 4 MiB for sums. With 100 MiB, verdicts came after 45 s of filling. That only moves the limit, and was dropped.
3. The judge hardly ever needs those changes. Of an orphan's referents, and of a new parent, it wants the support, the rank and the mark, which no commit alters. So for a hub, or any row that is far ahead, a copy sends only
   that **sketch**. The row is fetched if the object turns out to matter. With the 4 MiB, batches of about 5,000 commits then took 1.5 to 5 s. Most of that was one round that still fetched whole rows of folders, which now takes sketches too.

The first version of sketches took a sketched row for a purged one, and stopped all three copies that could judge. The judge's own stories have no hub, and passed.

A batch still makes some 2,000 calls, since each round asks most partitions. One call for each node would cut that by four on this fleet. It was not built. Batches are twice as large on many partitions instead.

## 1,000 nodes: three starts

489 stores and 489 collectors, of 640 MiB and one lane each, on 62 machines with 4 cores; 16 relays on 8 more; 3 ledger members, 3 gateways and a client. That is 77 machines, 324 cores and 1,024 partitions.
The hosts took 30 to 60% of some machines' time.

| what we saw | cause | now |
| --- | --- | --- |
| A store stopped during the first bootstrap | Our new offers between stores changed a set that a step was using off the loop. The simulator has one thread, and could not show it | Offers wait for the next step |
| After 200 s the stores were far from having sent their objects, at 20,000 calls a second | A slice was 8,000 to 65,000 rows, and each cost a call to all 3,072 copies: up to 37M calls. A store that was slow to answer a probe also had its slice sent again by a second copy | Slices grow with the partitions, and the calls to one node go together. A source is changed only when it fails |
| The second import failed at 85% | The sender's machine was starved. Its window had grown to 1 GB, since most answers were prompt, and some connections got nothing through for a minute | One late answer shrinks the window by as much as 64 prompt ones grow it. **The sender's machine was replaced too, so the third import does not show that this is enough** |
| The mark failed twice on a timeout | Its steps waited for memory that slices held | A store answers that the step is under way |
| **Each finished build was followed by another** | The mark kept the coordinator so busy that beginning the copies took 60 to 90 s. After 50 s the leader took a partition for lost, and asked for a build | The leader counts only while no more copies begin. The auditor queues ids and sorts them once: four fifths of its time had gone to inserting them |
| 19 of 21 explanations were still `UNDECIDED` | The judge was 5 s behind, and a walk of 0.7 s is too short when each step must connect | Up to 3.5 s with many partitions |
| In the race the judge fell 18 s behind, and commits were slowed for four minutes | It made 4,700 calls a second in 6 rounds, at 68% of a core. A climb from a detached document takes its parts 1, 2, 4 and 8 at a time, and each round asked most partitions | A partition sends those neighbours with the event |

The last four repairs were written during the third start, and did not run there. **Its bootstrap ended only with help:** during its third build we froze the ledger's leader twice, for 4 s, because a new leader counts from zero.
The builds took 451 s with cold JVMs, and then about 200 s each.

### The burst, and the rack

That start, at about `315edcf3`, went on to pass its check and its audit. [Earlier figures](earlier-figures.md#1000-nodes) has its figures. It was right throughout, and slow:

- **The judge's walk took 32 and 40 s when it ran undisturbed, but the verdict came after 355 s.** The walk's first minutes went to opening up to 240,000 TLS connections, at four nodes a core. Up to 43 collectors then missed
  their heartbeats, and their shares were walked again. A walk that had just ended was thrown away when the leader was killed. A piece is now sent up to six times; that this was the call which failed is our reading.
- **A message of that walk carried about 10 ids**, at 230,000 messages a second. Each of some 400 workers sends to every other. Sending by way of a row and a column of workers would make that about 200 ids. It was not built, since production has 64 collectors.
- **One new leader lost 60% of its time to its host, and commits fell to under 1,000 a second.** Over a third of its loop's samples were the status, which the benchmark asked for several times a second. Callers now share one status.
  The editors fell two minutes behind, and had not caught up when the rack was cut off. So this run has no figure for commit p99 in a burst.
- **The benchmark counts from a window after the detach.** The elections had stopped the window's clock for 57 s, so that must be taken from its times.
- **The judge fell behind again when ordinary sweeps resumed**, at only 3 rounds a second and a third of a core. We read that as waiting for laggards: with hundreds of calls, the median is mostly the caller's own queue, so three times the median was 300 ms. It now hedges once the replies pause.
- **Slowed commits recover slowly.** The limit rises by 2% a second, so it bound for minutes after the judge had caught up. The waiting editors then overloaded the judge once more. This is unchanged.

None of these repairs has been run on 1,000 nodes.

## 64 machines again

**Question.** The first question is still open. With the repairs above, does the judge keep up, also in the race, and how soon is a 50M burst ready and its space back?

One run of `fleet --no-rebuild` at `9de8ec75`, laid out as the first, with a window of 240 s and no kills. One storage machine had 4% of idle time under the plain load, and the median one about half.
The audits after the build and under load were clean. **We stopped it 305 s after the window, before its last check,** with 2.4M dead index rows still to purge.

| | measured | target |
| --- | --- | --- |
| import; bootstrap, without load | 156 s; 308 s, from 250 s and 384 s | 90 s under load |
| commit p50, p99 | 27 ms, 127 ms | 25 ms |
| the judge's lag under the plain load | mostly 0.3 to 1 s; up to 9 s during the audit | |
| explanations that were `UNDECIDED` | 0 of 21 | |
| the burst's verdict | 179 s: a walk of 88 s, a second of 11 s, and 68 s after those | ready in 120 s |
| condemning; then until it was reclaimed | 7 s; 114 s | |
| reclaimed; 90% of its bytes back on all nodes, after the window | 62 s; 67 s, and they stayed back while we watched | 10 s |

The slowed commits also lowered disk use, by 0.9 GB of the 12 at that moment. With the default window the set would have been ready in time.

**Commits were slowed twice, and neither should have happened. Both are open.**

- *For the sweeps, under the plain load.* That stage's lag is the worst of any partition's leading copy, and the late partitions that the status named were few. So one saturated machine appears to have slowed everyone,
  to 2,300 commits/s for over two minutes. It spoiled the figures of the hub and the race. The analysis and purging go by a partition's middle copy. Sweeps need their lead to move away from a slow collector.
- *For the judge, after the burst's verdict.* It was 200 s behind, and lost more ground while witnesses and stores worked on the set. Its long walk is excused, but that time is not.
  Commits fell to about 600 a second for three minutes, and the editors 170 s behind. The judge should be excused while a large set is open or being purged, and the limit should end as soon as its stage has caught up.

During the walk the collectors used a fifth of their cores, and rested twice as long as they worked. So the pacer and the slowest machine set its time, and not the work. We did not find what the 68 s and the 114 s went to.
