# What a commit waits for while a burst is prepared

## The problem

With 20M objects and a window of 90 s on one machine, commit p99 was 6.8 to 8.5 times that of a pause during the window, and 5 to 16 times after it. The target is 2.
The space stayed back only after 13.6 to 20.1 s, because the collectors grew as their purge began. The target is 4 s.
A review blamed the rate: a late plan ignored commits, and moved 450 MB/s.

## The trace

Beside the benchmark's timeline we sampled the disk's counters, the kernel stack of every node's waiting threads, the JVMs' logs of collections, and a probe that fsyncs one byte.
The machine had 32 cores and one virtual disk, with ext4, no journal and `discard`. Its host often withheld cores, so each run below says for how long.

**The rate alone does no harm.** At 8M with a window of 36 s, the old code wrote 600 to 735 MB/s for 12 s, and the seconds' p99 mostly averaged 16 to 30 ms, against 13 to 16 when paused.
The stores' lanes and the JVM's collector did not show among the waits. In the slow seconds the ledger's log writers were in `fdatasync`, beside the stores' fsyncs and punches, and after the window beside the collectors' compactions and unlinks too.

At 20M the probe's fsync rose to 70 ms after about 15 s of moving, while the disk's throughput fell. So we timed the disk with no Winnow on it: twelve writers of 1 MiB with an fsync each, for 48 s, one run each.

| writers | fast for | then, MB/s | the probe's fsync then, ms: median; worst |
| --- | --- | --- | --- |
| 500 MB/s, over the same 768 MiB | all of it | 500 | 0.2; 4 |
| 500 MB/s to new blocks | 17 s, or 8.5 GB | 375 to 445 for 16 s | 22 to 27; 54 |
| 900 MB/s, punching behind | 9 s, or 8 GB | 366 to 720, with a fast spell between | up to 25; 99 |
| 500 MB/s, punching 16 MiB at once | 17 s | 254 to 460 for 8 s | up to 31; 133 |
| 500 MB/s, punching 1 MiB at once | 31 s | about 500 | mostly 0.3, once 20; 69 |
| 350 MB/s, the same | 25 s | 350 | up to 4; 36 |

**The disk takes about 8 GB quickly, and then about 400 MB/s in one queue.** We suppose that the host's cache is then full. An fsync waits for all that is queued before it: 12 MiB at 400 MB/s are 30 ms, as the probe shows.
Twelve lanes with moves of 4 MiB queue 48 MiB, which is 120 ms. The p99 in the window had been 115 ms. So the harm is the bytes in flight on a saturated disk, and smaller bursts end before it shows.

## What changed

| step | before | now |
| --- | --- | --- |
| 1 | A late plan was assured of up to two queues on each node, whatever that did to commits | Work on the disk has a class, in place of an urgency. `ROUTINE` yields at 1.25 times the usual latency, `AWAITED` at 1.6, and `BRIEF` never. A late plan is awaited. Only the deletes after the Execute, and what is in their way, are brief |
| 1 | A plan gave the end of its timetable as its deadline | It gives the time when its set is due. A minute after that it begins to take the disk regardless, and after two it has all of it |
| 1 | Moves of 4 MiB | Of one region |
| 1 | Very slow commits raised the usual latency within seconds | While a lane works, a tick counts for at most twice the usual |
| 1 | Each lane rewrote one table at a time | Each node does, while commits come. A copy that has waited two minutes needs only its lane |
| 2 | A move was queued all at once | It goes in pieces of 128 KiB, each awaited with `sync_file_range`, and still has one fsync for each file |

## Measured

20M, a window of 90 s, 4,000 commits/s, each run on a fresh seed. The runs were stopped 35 or 50 s after the window, so **their final check did not run,** "after" covers only that time, and "paused" is from before the detach.
Step 1 also spread the moves over 85% of the time; step 2 went back to 70%. The last two runs of step 1 alternated with those of step 2.

| | `78fb30e2` | step 1 | step 1 | step 1 | steps 1 and 2 | steps 1 and 2 |
| --- | --- | --- | --- | --- | --- | --- |
| The host withheld cores, s | 6,254 | 147 | 2,223 | 3 | 522 | 4 |
| Paused p99, ms | 918 | 15 | 33 | 14 | 25 | 12 |
| In the window, ms | 233 | 33 | 77 | 29 | 37 | 19 |
| against paused | | 2.1× | 2.3× | 2.0× | **1.5×** | **1.5×** |
| After it, ms | 537 | 19 | 75 | 270 | 43 | 51 |
| against paused | | 1.2× | 2.3× | 19× | **1.7×** | **4.1×** |
| Time to space, s | 24 | 16 | over 35 | 24 | **20** | **25** |
| Collectors at most, over their level at the detach, MB | 279 | 132 | 128 | 143 | 134 | 96 |

The host spoiled the one run of the old code, so the comparison is with the earlier figures at the top. The parts of step 1 were not timed apart, except for the smaller moves, which at 8M made no difference that we could tell from noise.
`78fb30e2` already compacts the index in smaller ranges. At 1M on six full cores, step 1 made no clear difference either: 109 and 123 ms in the window, against 80 and 172. There the compilers were the busiest threads.

**The window's target is met, and time to space pays.** The stores used to be done 3 s after the window. Now about a fifth to two fifths of their moves are left for after it. The index's growth no longer decides.

## A wrong turn

As first built, moves were always small and gentle. An independent tester (a model) gave every sync a delay of 30 ms: 30 s after the window, 8% of a burst was erased, where 0.5.0 had 73%. Lateness lifted the rests, but not the number of waits.
So work that is a minute late, or on an idle cluster or a filling disk, moves 4 MiB at once as before. On such a disk a plan under load still does far less in its window than it did.
With syncs of 80 ms and 1 GB, the burst was then erased between 135 and 163 s after the window, in one run. 0.5.0 took 159 s, and the first build still had 74% of it after 424 s.
Brief turns also waited behind the rests of awaited ones, and now have their own queue. Both changes came after the runs above.

## What stands in the way

- **Time to space: the disk.** The moves are 19 GB, and they begin about 55 s before the window ends. The commits write 140 MB/s themselves, so by arithmetic 27 GB are needed where the disk gives about 25 when saturated. Both targets at once need an earlier start or fewer bytes.
  The verdict and the search for addresses take the first 35 s. Not setting the doomed aside would save a quarter, but [then no page empties](planning-space.md). By arithmetic a window of three minutes is enough; that was not run.
- **The p99 after the window** comes from a few slow seconds in which the probe's fsync takes 20 ms or more, while the leftover moves meet the index's purge. A table's saves, flushes and compactions still go to the disk in large pieces, and the ticks tell of harm a second late.
- Work on the lanes is still assured of half of what its deadline needs. `FreeingPlanner.findingDueMs`, `Purge` and `DeadHeaders` still name deadlines to get a share. None of them showed in the trace, so only the disk's entry was replaced.
- With several lanes, a node's dead rows now go more slowly under load. We did not time the end of the purge.
