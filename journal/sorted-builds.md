# A build sorts its references, and a slow copy slows it

**Problem.** A copy wrote each part straight into its rows. With scattered ids every reference in a part belongs to another page, so each cost a
read and a write of a page. Ten million shuffled objects took 481 s on six cores, against 33 s for young ones. Parts waited in their handlers
until the calls timed out, copies were dropped as lost, and the build started again with no fault.

| option | verdict, by reasoning |
| --- | --- |
| Write each reference as a key, and let RocksDB sort them | A key for each reference through the write-ahead log and compaction, and then its deletion |
| Gather references in memory | 16 bytes each, or gigabytes for a partition of production's size |
| **Sorted runs in a scratch file, merged once** | Chosen. A run is 2 MiB in memory, and the merge holds one frame of each run |

The partition's own objects come from one store partition in ascending order, so they are only spooled. Each row is then written once.
Frames carry checksums, and the sum that proves a build is now taken over what is written, so it covers the sort too.

**Flow control.** A copy holds 2 MiB of parts. A part that finds no room in 4 s is refused as busy, and sent again without counting as a failure.
A copy leaves the build by itself if one step takes a minute. `Finish` is repeated in the same way until the rows are written. It is answered by the
partition and not by the attempt: before, a lost reply to it counted a finished copy as lost.

**Measured** by `bench burst --size 2000000 --rate 0`: 8M aged objects on six cores. The machine was shared, with a load average of about 15 before
and of 50 to 90 after, when compilers also used those cores.

| | before, one run | after, five runs |
| --- | --- | --- |
| until the copies are written | 78 s | 14 to 27 s in the four that were noted |
| with the audit | 87 s | 39 to 52 s, four of them with [hints](build-hints.md) |

Ten million shuffled objects took 71 s in one such run, with no restart: 25 s until the copies were written, 40 s for the audit, and 7 s more for
the hints. The audit is now the larger part of a build, and was not changed.

## Writing blocks directly

A row went through the table that serves commits, which packed it as a change, merged that into the last block and split the block again. That was half of the writing. Rows now go straight into full blocks.
For 12M aged objects on seven busy cores, writing took 13 s of CPU in place of 40 s, and 7 to 8 s of time in place of 20 s. The audit and the hints are now over half of a build.

## A coordinator that dies

| option | why, or why not |
| --- | --- |
| Ask the copies how far they are | They do not know the sums that the stores sent, and those are the proof |
| Put the progress in the log | A new record, every second, for what only one successor needs |
| **Report to a deputy, which takes over after 5 s of silence** | Chosen. Slices could already be repeated, so a report that is a little old costs only that |

The flood of hints may run only once for a marker. So the coordinator starts it only after the deputy has heard of that, and a deputy that has heard skips it (the mutant `hints_once`).
A collector that comes back and is the first again used to replace the running build after 20 s. It now asks the others first. A failed audit, or the loss of both collectors, still means a new build.

**Wrong guess: that a silent coordinator is dead, or soon learns that it was replaced.** On 64 one-core machines the audit saturated the coordinator, which missed its reports for 5 s and did not answer in 2 s. The deputy took over,
and chose the old coordinator as its own deputy. Each then told the other that the build was taken over. Both stopped after clean audits, and the next build did the same, so an import never ended (`c7b685f`).
The simulator had not found it in 10,000 seeds. Reports now count takeovers, and the later coordinator wins (the mutant `build_successor`). Once the copies are written no lease is at stake, so the deputy then waits 30 s.

## Catching up

On 64 machines commits stalled while the new copies [caught up with the log](fleet-runs.md#the-same-run-without-the-futile-sweeps). By reading, the cause is that each lane comes in its own time, and a ledger member kept a stretch of
old log for only 5 s. So it read and split the same minutes once for each lane, on as many threads as were asked for. Stretches for the index are now kept for a minute, within the same bound on memory, and are read one at a time on half
as many threads. **This was not measured**, since three collectors on one machine do not show the stall.
