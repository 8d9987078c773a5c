# Partitions take turns, so that space stays back

## The problem

A burst of 5M had its space back after 2.9 s, but it stayed only [after 17 to 64 s](measured-after-0.4.0.md#the-same-burst-before-partitions-took-turns), where 0.4.0 took 6.7. The peak had doubled too.
We blamed the ledger's log, which seemed to swing by 130 MB, and the removal of the dead headers.

## What swung

We sampled each kind of file twice a second. The burst had 1.5M objects, four partitions, a 40 s window and 2,000 commits/s, on six crowded cores. It freed 360 MB.

| files | what they did | why |
| --- | --- | --- |
| The stores' segments | Spikes of 40 to 90 MB, every few seconds, with or without a burst | Every copy's cleaner moved its survivors at the same moment, and moved bytes are on the disk twice until the next save |
| The same, while the index was purged | Stayed 30 to 60 MB higher | We read it so: the purge slows commits, and the pacer then cuts everyday freeing to a tenth of a queue. It used 0.12 on average |
| The ledger's log | A sawtooth of 35 MB, every 5 s | The log is cut behind the oldest save, and the collectors' copies all saved within one second |
| The ledger's table | Grew by 70 bytes a commit on each member | Request ids, drops and authors are kept for ten minutes |
| The stores' tables | Fell while the headers went, with no rise at these samples | |

**Both guesses were partly wrong.** The largest swing was the everyday cleaner's. And the benchmark's "largest rise" includes the table's steady growth, which at 4,000 commits/s is about 70 MB over the longer watch.
Copies open together and follow one log, so they keep step for good.

## The changes

`Stagger` gives each partition its own moment in a period. The first three changes act on different files or at different times, so one pair of runs shows each.

| change | figure | before | after |
| --- | --- | --- | --- |
| Saves take turns | The ledger's range in the window's last 15 s, MB | 39 | 17 |
| | The collectors' range then | 15 | 8 |
| Everyday visits take turns | The stores' range from 25 to 50 s after the window | 40 | 16 |
| A visit prepares only what its plan's timetable has for the next 2 s, and not up to 32 MiB | Peak above the level before | 220 | 142 |
| All three | The stores' cores before the detach | 1.2 | 1.3 |
| | Commit p99 then, ms | 88 | 68 |

The last two rows are within the noise. That small burst's margin is only 36 MB, so its space still stayed only after 71 s, against 79.

Two more changes were measured only together with those, [at 5M](measured-after-0.4.0.md#a-burst-of-5-million):

- For two minutes after a large set is freed, everyday freeing is assured of half a queue at the disk.
- The passes over dead headers begin one after another, between half of their wait and all of it. The wait is now up to two minutes.

There the space stayed after 6.8 to 7.5 s. The stores' largest rise fell from 81–137 MB to 34–38, and the peak from 508–666 MB to 318–339.
Before the detach the servers took 8.7 to 11.2 cores, against 8.4 to 9.3. Commit p99 after the window was 1.9 to 2.1 times that of a pause, against 1.4 to 2.1. **So there may be a cost in both.** Those two sets of runs were on different machines, and did not alternate with each other.

| not built | why |
| --- | --- |
| Saving every second again | It writes each busy row five times as often. Turns leave the log as long, but keep its length even |
| Smaller files for the log | They are 4 MB, so they explain at most 12 MB on three members |
| A random moment for each copy | Some would still meet |
| Removing the headers at once | By arithmetic the pass first borrows about 70 MB, just when there is no margin, and it would slow commits together with the index's purge |

## What stands in the way

- **The target of 2 s needs 30 to 80 MB more at once.** At 3 s the stores are 1,150 MB down, the ledger is 65 up, and the collectors are 30 up. The index first shrinks at 7 s, after the set is folded and its references are released.
  Reading those references during the window would start it sooner. That was not tried.
- [At 20M](measured-after-0.4.0.md#a-burst-of-20-million) the collectors' rise decides, and commit p99 is ten times that of a pause during the window. We do not know whether the smaller visits add to that.
- The CPU for a dead object was not worked on, and is five times the target.
- The slow commits 15 s after the window [on 64 machines](where-the-time-goes.md#the-second-run) were not looked into again.
