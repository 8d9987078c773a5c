# The real shape

**The problem.** The benchmark's burst was the judge's easiest case: one commit, one component, and hardly a live object whose support lies in the set. An independent tester (a model) showed that [three ordinary shapes](bugs/judge-goes-one-at-a-time.md) take paths that the benchmark never ran.

## The shape

`bench burst --documents` keeps the old burst's trunk, ids, bodies and load, and changes its branches.

| part | for 50 million | why |
| --- | --- | --- |
| Documents of 30 objects, with parent pointers only inside them | 1.65 million components | No climb from one of them decides another |
| A picture in each, which a live page also has, in the oldest of 20 revisions | 1.67 million pictures, under 33 million revisions | The document is nearer to the root, so it holds the picture's support |
| One object in ten refers to a random live object, as before | 5 million references | Nearly a quarter hit a revision or a picture, so parts of the chains rest on the set too |

We kept the old shape as the default, since older releases' benchmarks do not know the new one. Every reference is still computed from an object's number, so the model needs no memory.
The benchmark now prints `verdict_s` and `caught_up_s`, which earlier runs had to take from the nodes' logs.

**Before any change,** 300,000 objects of this shape had their verdict after 33.8 s, with 226,000 ranks lowered. That was one run, with 32 partitions and three collectors on four crowded cores. At that rate 50 million would take an hour and a half.

## The questions for 64 machines

One machine cannot answer these, since its round trips cost next to nothing and it cannot hold 200 million objects beside the load.

1. With 256 partitions and one core for each collector, how long does the verdict on 50 million of this shape take, and what binds it?
2. How fast does the judge then catch up under 4,000 commits a second?
3. Do the changes to pacing and to the removal of dead rows keep the time to space, and what do commits pay?

The [method, the columns and the limits](where-the-time-goes.md#method) are those of the earlier runs, with `--documents`. Each run had other machines, whose speeds differ by up to twice.

## On one quiet machine

The old judge (`bd14c3b2`) and the new (`26a9f5ce`) ran alternately on 32 cores, with 32 partitions, no editors and a fresh seed each time. The two cases ran side by side. Every burst passed its check.

| | old | new |
| --- | --- | --- |
| The verdict on 600,000 of the real shape, s | 86.5, 87.4, 81.4 | 4.6, 4.0, 4.6 |
| Ranks lowered for it | 453,000 | 11,600 to 12,700 |
| 450,000 orphans in 150 commits, s | 16.9, 15.9, 15.1 | 3.1, 2.8, 3.1 |
| The judge's calls for them | 60,600 to 60,900 | 2,865 to 2,986 |
| The same orphans in one commit, s | 1.7, 1.6, 1.6 | 1.4, 1.1, 1.6 |

The tester's three scripts then ran side by side at ten times their sizes, six times, on `26a9f5ce` and `bb4de681`. The host was contended, and the calls are those of all collectors.
120,000 shared pictures took 2.0 to 7.2 s and 7,900 to 9,900 calls, and 120,000 documents 1.5 to 4.5 s and 2,300 to 3,100 calls. Both passed each time.
**4.5 million orphans in 1,500 commits did not end within our 115 s in any run.** In the quietest, the script's 30 s passed with no verdict. [On crowded cores](runs-of-commits.md) it had failed too, with 53 s: a pass runs on one core.

## The first run

It ran `0be1980d` with a window of 180 s, to see the verdict sooner. **The verdict took 253 s,** and [reseating was half of that](falls-and-raises.md#on-64-machines-the-second-version-took-253-s). We stopped the run before its check.

The set was then overdue, which showed what a late verdict costs. The stores moved its bodies at full speed and starved the collectors beside them, so witnesses timed out, and ordinary orphans stood for a minute. The set went 160 s after its window.
The judge gained nothing on the commits for the next two minutes, and then ran at three times their rate. The index grew for 75 s, because [the set's rows waited behind small sets](bugs/purge-waited-for-overtakers.md).

## The second run

It ran `67542d89` with the default window. As the load began, all collectors were restarted with `184c3a66`, eleven minutes before the detach.

**It passed its check. The verdict took 122 s, where the target is 60. Time to space was 24.5 s, where it is 3:** 90% was back after 4.5 s, but that dipped to 88%. The verdict's limit is about 6 s, the sum of its phases' below, and that of the space 0.3 s.

| phase | took, s | limit, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import | 124 | 49 | 101 | 103 | 105 | 30% | 20% | 1% | 2% | 44% | The one sender |
| Build | 180 | 10 | 168 | 171 | 173 | 44% | 18% | 0% | 6% | 29% | Each level of the supports waits for all |
| Everyday reclaiming | | | | | | 23% | 14% | 1% | 1% | 59% | No work |
| The pass, and a climb over 519,000 folders | 20 | 0.1 | 17 | 19 | 19 | 37% | 21% | 0% | 7% | 30% | Small batches between all workers |
| The fall, over 50 million † | 36 | 3 | 17 | 17 | 34 | 31% | 20% | 1% | 3% | 42% | **One machine.** Only 53 collectors were given a worker, and one of them read 2.5 times the median's rows |
| Pieces, and a sample | 15 | 0.5 | | | | 34% | 21% | 1% | 2% | 40% | The judge's machine, which was 2% idle |
| Reseating 2.5 million | 34 | 2 | 30 | 32 | 32 | 39% | 18% | 0% | 3% | 36% | Rounds, one after another. The last had 1.6 times the work, and was 9% idle |
| The 84,000 that were left | 17 | 0.2 | 15 | 16 | 17 | 25% | 16% | 1% | 2% | 54% | A check and further reseatings, in turn |
| Marking the set, and witnesses | 59 | 3 | 49 | 52 | 55 | 48% | 19% | 1% | 3% | 26% | No tail. The set was ready 419 s early |
| The judge catches up, from the verdict | 86 | | | | | | | | | | Its own machine, which was 3% idle |
| From the window's end until reclaimed | 1.3 | 0.1 | | | | | | | | | |
| Stores free it | 3 | 0.2 | 1 | 3 | 3 | 65% | 21% | 0% | 8% | 1% | All are busy |
| Collectors purge it | 102 | | 60 | 87 | 124 | 49% | 22% | 1% | 4% | 20% | It is paced, and a table's space follows its rows |

† From the collectors' counts of rows, every 5 s. The judge's phases are estimates from its log, to a second or two. Their limits are the rows that each must read, at 2 µs a row and 100 µs a block on 64 cores, and a few round trips.

| commits, with their read | typical, ms | slowest 1%, ms |
| --- | --- | --- |
| Everyday reclaiming | 21 | 55 |
| During the window. The slowest took 0.38 s | 26 | 86 |
| Until the set is reclaimed | 33 | 109 |
| While it is purged. The slowest took 0.12 s | 26 | 67 |
| Paused, afterwards | 32 | 78 |

With the old shape, [0.5.0 had 619 ms in the window and 274 in the purge](fleets-for-0.5.0.md#64-machines), on machines whose hosts took more. Ordinary orphans went 3.5 s after their window in the median, and 16 s at worst.
The reclaim lag reached 46 s, while the set's references were released. The only warnings after the detach were five of witnesses that answered late.

## What stands in the way

The machines were idle for 30 to 54% of the verdict's time, and the load itself takes about 40%. So most of what is left is coordination.

1. **The fall's tail, 19 s.** 52 workers had done nine tenths of their rows after 17 s, and one took until 34. Slow collectors are avoided when workers are chosen, and their partitions pile onto a neighbour. The shares should be evened out, or moved while it runs.
2. **The climb before it, 20 s,** finds a hundredth of the set. A fall from the top would find that too, but the climb is what keeps a move of a huge live subtree cheap.
3. **Reseating, 51 s in all.** It read 22 million rows and 2.9 million blocks in 30 s for 2.5 million objects, mostly to follow chains of supports a level at a time. The last 3% took a third of the time.
4. **The judge's one core,** shared with a store, takes 15 s for the pieces. It then caught up at **2.4 times** the commit rate, where the target is 5. Each pass over 15 s of commits took 3 to 13 s: six to eight rounds, with nothing overlapped. [Longer passes](judge-catching-up.md) were the attempt.
5. **Time to space** is first reached after 1.3 s of witnesses and records, and 3 s of the stores' CPU for the deletes. Over the next 20 s the ledger's files grew by 270 MB and the collectors' by 110 MB, as the set's references were released, and that made the dip.
   The index's growth [was cut](one-rule-for-compacting.md), but not the log's, which as we read it is kept for collectors that are behind. With the old shape, 0.5.0 had 3.1 s and no dip. We did not run that shape again.

**Our wrong guesses.** From one machine we expected 90 to 110 s for the second run, and three times the commit rate. No run on one machine showed a slow worker or a long round, since its collectors are equally fast.
