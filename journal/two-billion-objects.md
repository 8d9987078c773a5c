# Two billion objects on 64 machines

## The question

Nothing has run on data that is much larger than memory, and one machine cannot hold two billion objects in three copies. Do the import, the bootstrap and the audit
take ten times as long as with 200 million, or does something grow faster? Does a 50M burst cost the same in a graph ten times as large, as "work follows the garbage" says?
What do a reboot and a lost machine cost the editors when each machine holds 94 million objects?

## The run did not get past its bootstrap

`burst --size 50000000 --live 39 --outages 2` on `d5280bcd` with a more patient benchmark, laid out as [before](fleet-runs-with-the-judge.md): 64 one-core machines with 4 GiB, and 256 partitions.

| after the start | what happened |
| --- | --- |
| 903 s | Two billion objects were imported, at 2.2M a second: 550 GB, or 8.6 GB on each machine |
| 22 min | The stores had sent their objects to the index, in 367 s |
| 23 min | A second collector began a new build, which cancelled the first while its rows were being written |
| 33 min | The stores had sent everything again, in 542 s. As the collectors began to write rows, stores began to die: 22 within three minutes, and 31 by the end |
| 38 min | The index was written, at 1.2 GB a machine. It was thrown away, since some partitions had lost every store and so their checkpoints |

The one death that we looked at was the kernel's: a store that was given 1,394 MiB had 2,107 MiB resident. `fleet-run` does not restart a node, as a service manager would.
We lost the machines before we had fetched their logs, so **why the build began again is not known**. For that we suspect the leader's watch for lost index partitions,
since the deputy would have gone on with the old marker. There was no load, burst, reboot or audit.

## An eighth of it

**Question.** Does a store outgrow its memory because of the 94 million objects that it holds, or because of its 63 peers? Eight such machines with 250 million objects hold as much each.

**It is the data.** Ten minutes into the build, six of the eight stores had 1,940 to 2,350 MiB resident. The other two had been left behind by the import, and held far less.
The Java heap was within its 906 MiB. We asked the C library's allocator on three stores:

| resident, MiB | the allocator held | of which free | resident after `malloc_trim` |
| --- | --- | --- | --- |
| 1,989 | 1,198 | 794 | 1,446 |
| 2,348 | 1,418 | 1,013 | 1,622 |
| 2,315 | 1,415 | 1,012 | 1,603 |

So about 400 MiB were in use, which is RocksDB's 348 and the JVM's own. Our reading is that a cache which turns over is filled by many threads, and each thread's arena grows to hold much of it.
Data that fits the cache never shows this. Nodes now run with `-XX:TrimNativeHeapInterval=30000`, which makes that same call twice a minute.
We made it by hand at that rate for two minutes, and stores peaked at 1,804 MiB, which is 29% over their share.
Collectors, which we did not trim, reached 1,761 MiB in the audit. Fewer arenas or another allocator might close that, and were not tried.
**The option has no test, and the published figures were taken without it.** Its cost to commit p99 is not measured.

On these eight machines the import took 748 s, sending the objects 398 s, and writing the rows 338 s. No node died, and the build did not begin again.
We stopped eight minutes into its audit, before any load.

## The second attempt

The questions are those at the top. Since then audits survive restarts, a new index no longer lists every id, and a busy owner keeps its build. One machine has shown that nodes survive [as many objects for each MiB](audits-that-go-on.md#memory).

This is one run of `984f986c`, with [the same machines and method](where-the-time-goes.md#method) as for 200 million, and `--live 39`. So one object in forty died, in every part of every partition. Each machine held 8.9 GB of objects and 1.3 GB of index, with about 1.4 GB of page cache.
One machine had shown only that nodes survive this size, and that a burst of 100,000 in this layout is reclaimed. Nothing had shown slow machines at this size, and they decided the run.

**The import and the build passed, with one owner, a clean audit and no node lost. The burst failed.** It was not reclaimed 600 s after its window, when the benchmark gave up. The ten minutes were broken 994 s after the detach, and the status said so.
Commits went on at their rate throughout. The final check did not run, and no machine was lost for good.

| phase | took, s | with 200M, s | limit, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import, 570 GB with copies | 1,102 | 163 | 456 | 785 | 787 | 788 | 32% | 24% | 2% | 2% | 38% | The one sender |
| Build: sending | 422 | 96 | 63 with the next | 302 | 308 | 362 | 36% | 27% | 0% | 7% | 25% | The last was the owner, with 1.5 times the work |
| Build: writing | 309 | 34 | | 145 | 188 | 294 | 51% | 25% | 0% | 4% | 16% | The owner again: never idle, and its host took 12% |
| Build: audit | 167 | 40 | 22 | 83 | 92 | 143 | 64% | 20% | 0% | 4% | 10% | The same |
| Build: supports | 339 | 68 | 22 | 282 | 311 | 315 | 44% | 25% | 0% | 8% | 20% | Each of 20 levels waits for all |
| Everyday reclaiming | | | | | | | 29% | 16% | 1% | 2% | 50% | As with 200M: 28 cores in all |
| The judge's walk | 113 | 61 | 1.3 with the next | 88 | 100 | 107 | 37% | 21% | 0% | 4% | 33% | The judge's own machine |
| From there to the verdict | 269 | 96 | | | | | 31% | 20% | 1% | 2% | 43% | Calls that failed on copies which were behind the log |
| The judge catches up, and the set is condemned | over 818 | 246 | | | | | 37% | 27% | 0% | 5% | 26% | Seven machines had no idle time. Shares are of the last 590 s |

| commits, with their read | typical, ms | slowest 1%, ms |
| --- | --- | --- |
| Everyday reclaiming | 66 | 179 |
| The window, median second | 31 | 83 |
| The ten minutes after it, median second | 40 | 100 |
| The worst second | | 1,376 |

The build took 1,237 s, which is 5.2 times that of 200 million. Nothing in it grew faster than the graph.

### Why the burst failed

The cluster as a whole had CPU to spare. A few machines had none, and each step needed every one of them.

1. **Work did not follow the garbage.** With one dead row in forty, a step over the set reads nearly every block of the index, and none stays cached. The check of the border was half or more of the Java samples on the machines that we profiled.
2. **That reading shares a thread with applying the log.** On slow machines it put the copies behind the log, and those then refused the judge's next calls: 109 failures in 95 s.
3. **The verdict came after 382 s, and left as long a backlog.** Entering it put all three copies of the hot partition up to 120 s behind. Small sweeps then waited minutes for a witness there, and ordinary orphans nearly stopped.
4. **The judge stayed on a copy that was behind,** for seven minutes, since only a later copy ever asked whether an earlier one could lead. It judged 75 s of commits in the 818 s after its verdict.
5. **Failures made load.** Each leading copy that was behind opened and lost up to 12 sweeps a second.
6. **The set was condemned twice.** The first attempt ended after 37 million, and we do not know why. The second was whole 678 s after the detach, and was never sealed. By our reading it lacked a current witness of the hot partition.

[Later changes](bugs/searches-starved-the-log.md) address 2, 4 and 5, and most of the cost in 1. They have not run on many machines.

With the load stopped, the judge needed about 0.4 s for each second of its backlog. We then killed every node and emptied the page caches. All were up after 83 s, and stores served after 34 s.
**After 198 s every collector was still catching up, and nothing had been reclaimed.** We gave the machines back then, and did not profile that.

### Our wrong guesses

- We expected the stores to be the limit, since they must rewrite 570 GB to free 12. The run never got that far.
- We took the second run with 200 million as proof that the judge catches up. It did so at 1.0 to 2.3 times the commit rate, so it had no margin, and a verdict that was 225 s later used that up.

## The third attempt

The question: do [the changes since then](bugs/all-copies-behind.md) keep the ten minutes? This is one run of `2dc74058`, with the same layout on other machines, and `--live 39 --patience 10m --outages 2`.

**The set was reclaimed 1.6 s after it was due, but only 54% of its space was back after ten minutes, so time to space has no figure.** No node died. The status never called the promise broken when we looked, which was about once a minute from the detach until the outages. Its highest reclaim lag then was 210 s.
**The run ended with `check=passed`, and with no help.** At this size the check reads one in 50 of the imported objects. An audit of all of them, begun under load, was clean after 9 minutes.

| phase | took, s | second attempt, s | limit, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import | 1,078 | 1,102 | 456 | 839 | 839 | 848 | 23% | 19% | 2% | 8% | 46% | The one sender |
| Build: sending | 423 | 422 | 63 with the next | 375 | 388 | 392 | 39% | 26% | 0% | 11% | 20% | No tail |
| Build: writing | 222 | 309 | | 123 | 186 | 209 | 52% | 21% | 0% | 6% | 18% | A slower machine, which was never idle |
| Build: audit and supports | 472 | 506 | 44 | 393 | 426 | 442 | 46% | 20% | 0% | 8% | 23% | Each of 20 levels waits for all. The last lost 23% to its host |
| The judge's walk | 124 | 113 | 1.3 with the next | 101 | 107 | 118 | 32% | 21% | 1% | 10% | 33% | The judge's own machine |
| From there to the verdict | 84 | 269 | | 72 | 74 | 79 | 42% | 25% | 1% | 8% | 21% | No tail |
| Condemning, and the stores' preparation | 333 | not ended | | 283 | 288 | 293 | 43% | 27% | 3% | 8% | 15% | No tail |
| Stores free it | 4 | | 0.2 | 2 | 3 | 12 | 60% | 25% | 1% | 7% | 3% | The last was never idle |
| Collectors purge it | 512 | | | 357 | 433 | 472 | 41% | 24% | 1% | 8% | 23% | The last had 1.4 times the work, and no idle time |

| commits, with their read | typical, ms | slowest 1%, ms |
| --- | --- | --- |
| Everyday reclaiming | 21 | 89 |
| During the window. The slowest took 6.8 s | 48 | 6,316 |
| While the set is purged | 35 | 229 |
| One machine is away | 26 | 90 |

The slow commits came while the leader's host took 59% of its time. It handed the lead over by itself.
Ordinary orphans went 6 s after their window in the median, and 40 s at worst. The judge was up to 357 s behind, and had caught up 13 minutes after its verdict. Up to 34 collectors were behind the log while the stores beside them prepared.

### Why the space did not come back

The dead bodies took 12.0 GB, so the goal is 10.8 GB below the level before the detach.

| GB against that level | as the window ends | 8 s later | 10 minutes later |
| --- | --- | --- | --- |
| Stores | +2.6 | −8.4 | −9.0 |
| Collectors | +0.6 | +0.8 | +2.4 |
| Ledger | +0.2 | +0.2 | +0.2 |

The stores gave back 11.0 GB within 5 s. But **a sparse burst leaves overhead that follows the graph, and not the garbage.** It is under 1% of the 689 GB, and nearly half of the dead bodies.
We read the stores' part as partly filled pages and the maps of every region, since they rewrote nearly all of their files. We read the collectors' as blocks that the purge wrote again, and whose old versions no compaction has reached. Neither was confirmed.
The set was ready only 532 s after the detach, and the stores counted 1.2 GB as still waiting at the end. A dead object cost 440 µs of CPU, five times as much as among 200 million.

### A reboot, and a lost machine

One machine's nodes were killed, its page cache was emptied, and they were started 25 s later. Both were up 63 s after the kill, and the cluster was healthy 30 s after that. The slowest commit took 0.44 s.

Another machine was then replaced by an empty one. Commits kept their rate, with a p99 of 116 ms while it was away. Its store fetched 2.8 GB in the first 213 s, which is 13 MB/s, and had all 9.2 GB when we looked after 11 minutes.
It then checked its bodies, and the cluster was healthy 16 minutes after the loss. The slowest commit meanwhile, with the audit's start, took 1.3 s.
**The ten minutes were probably not kept then.** A store's erasure lag counts for as long as it is copying. We saw 252 s, and did not look again for eight minutes. At that rate of copying it reached about 690 s.

### Our wrong guess

We expected the judge to decide the run again. It had little margin, but was in time. We had not thought about the space at all.
