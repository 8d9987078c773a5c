# What happens after the window, and who pays for it

## The problem

[On 64 machines](where-the-time-goes.md#the-second-run) a burst of 50M was ready 360 s early and reclaimed in 0.9 s. Yet its space took 9.3 s, and stayed only from 17.8 s.
From 13 to 21 s, commits took about a second. Ordinary orphans were up to 68 s late while the collectors purged.

The limit is about 0.3 s: three log records, one save of each copy, and an unlink for each segment.

## What the logs showed

We read the machines' CPU and the nodes' counters second by second, where the earlier table had only phases.

| s after the window | what happened |
| --- | --- |
| 2 to 5 | Each store computed for about 1 s more than usual. For the rest of the "8 s" it was the collectors that kept the machines busy |
| 3 to 9 | The machines' own logs have half of the space back at 2 s and 90% at 4 s. The status showed it about 3 s later |
| 12 to 23 | All 256 partitions sent their releases, 7.4 million in all. **The relays went from 0.3 to 1.2 cores,** and the ledger's disks grew by 290 MB |

**So the stall and the space that did not stay had one cause,** as far as these logs can tell. Every store's share of the log passes through a relay, and the log's growth took the last 2% of the margin.
The removal of the stores' headers had no part in it, since that began at 42 s.

## The space

One store with 12 copies and 2.3M dead rows is one of those machines. On four crowded cores it took 8.1 s, though its maps took only 0.3 s of CPU. Its unlinks came in three waves.
Each copy's cleaner was in an everyday visit, as we read it. Such turns at the disk rest for up to 250 ms while commits are slow, and the plan waited behind them.

| change | why |
| --- | --- |
| A plan works out its regions' final maps in the last 10 s or more. Each holds only while its region's row has the same digest, and none of its members is spared | At the Execute a region costs a hash and a put |
| From 3 s before a set is due, everyday visits take on its urgency | They are in its way |
| A visit deletes its files first, 48 to an fsync | There was one for each, and a machine of 2.8 TB has 44,000 segments |
| A node measures its disk every 0.5 s, and rests by the CPU that this took | It rested for 2 s and 100 times the elapsed time, which on a busy core is mostly waiting. **This changes only the figure that a remote benchmark sees** |

| 2.3M dead, one copy, 300 commits/s, one run each | cores shared with builds: before | after | cores to themselves: before | after |
| --- | --- | --- | --- | --- |
| Time to space, s | 8.1 | 3.6 | 1.3 | 1.1 |
| It stays from, s | 21 | 26 | 12.5 | 6.1 |
| Commit p99 until the space is back, ms | | 319 | 237 | 74 |
| Commit p99 after the window, against paused | 6.0× | 3.6× | 6.8× | 1.4× |
| Purged, s | 37 | 62 | 27 | 18 |
| CPU for a dead object, µs | 16 | 31 | 50 | 35 |

**With cores to spare the old code was nearly as quick.** The gain is on a machine that is short of them, as the fleet's were. The machine's load was 60 to 115 throughout, and the CPU figures, which subtract the load's own, show only that noise.
The first pair had a window of 70 s and the second of 110 s. In the last run, 12 of about 750 regions had no final map.
The changes were not measured apart. These runs read the disks directly, so the last change has no part in them.

| not built | why |
| --- | --- |
| Unlink first, and note in one row that the areas are gone | It needs a new kind of row that every reader of maps must know. It would save only the puts |
| Make a final map again when its region changes | Over days of window that would double the cleaner's work. Making them late costs nothing |

## The releases

A released survivor was six objects, which each ledger member and relay decoded, kept in its tail, and so had to copy at every collection. Those that lose up to four referrers now travel as two arrays.

| a relay's work for 7.4M releases and 256 partitions, with 300,000 in its tail; two runs | objects | pairs |
| --- | --- | --- |
| CPU for each, ns | 355, 311 | 172, 161 |
| Pauses of Java's collector, ms | 555, 324 | 106, 84 |
| Bytes in the log for each | 10.0 | 6.6 |

That is a loop in one process, and the fleet's relays spent about 1.5 µs on each. The rest of the cure is to send them more slowly.

## The purge yields

The purge was assured of a quarter of its lane, and of half from 90 s on, whatever that did to the machine. Its compactions and the compiler took as much again. The machines with the hot partition had 19% to spare.
Reading a large set's references now gets only idle time for three minutes, and removing its rows for five. That is a tenth of the lane while commits are slow or the machine is full, and all of it otherwise. After that they are paced as before.
**So a purge takes longer on a busy machine, and less long on a quiet one.** Whether the fleet's commits and orphans are now on time has not been measured.

## CPU

| ms for 2.3M dead rows in one copy, before | |
| --- | --- |
| Reading the dead rows' references, on the leading copy | 2,000, now 1,400. It looked up each row's mark, which it does not need |
| Removing the index's rows; saving and compacting them | 2,800; 1,100 |
| Removing the store's headers | 3,200 |
| Each status, counting a large detach again: over 45 s of window | 1,700. It was 22% of a collector's samples on the fleet, and is now 380 in 60 s |
| The collector's compiler, in the 45 s after the window | 7,300 |

A store also decoded all its maps every 5 s to check its files' lengths, which was 18% of its samples on the fleet. It now decodes a segment's maps only when their digest has changed.

**The target of 10 µs is far off.** The purge proper is about 3 µs in each of three index copies and 1.5 in each store, and no frame stands out. Half of the reading is inside RocksDB.
On the fleet each of 128 processes compiles this code for 780,000 objects, so much of its 134 µs would not grow with the burst.

## Other shapes

One run each, with one copy, on shared cores. Real bodies were not timed again.

| | time to space | what else |
| --- | --- | --- |
| 600,000 aged, with cold caches | 0.9 s | Commits took 300 to 400 ms for 3 s while the set was walked. The cause was not traced |
| 500,000 hashed ids: before their headers yielded; after | 20 s; 17 s | The slowest commit took 1.7 s; 0.9 s |
| 1M dying referrers of a hub, with no commits | | Reclaimed 7 s after a window of 5 s, and purged after 20 s |

With hashed ids the bodies are back in 2 s. But the lists of the ids, in the log, the trash, the open set and the reclaimed ids, take about 45 bytes beside a body of 80. So the goal waits for the rows.
Those headers were removed at half of the store's lane, and now get idle time for 90 s.

## What lost

`39a37ce6` read the pages of 64 hashed ids by one scan. The removal of 500,000 headers went from 3.8 to 7.5 s of CPU. A scan passes four rows for each that it wants, and we think that the pages then pushed each other out of their cache.

## What stands in the way

- **Folding hashed ids is not paced.** Each copy folds 4,096 of them at every tick, and four times as many if no commit came. Commits stood for 0.9 s in the second after the Execute. The steps must be alike on all copies, so changing them needs a version in the log's ticks.
- With bodies of 80 bytes the maps, the parked releases and the log take about a tenth of what is freed, so "90% is back" still flickers until the index shrinks.
- A hub's partition applies all of its dying referrers' releases with the log. Their senders pay for one row.
